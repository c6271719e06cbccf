*Its limits for a blunder and a drift are replaced by [each model's own](audits-with-experts.md).*

# Convictable, or checked

This replaces the rule of [One token is no proof](one-token-is-no-proof.md).

## The problem

Sampling deters a cheat only if a sampled answer can cost it something. In 0.4.0 four kinds of answer cost nothing, and were sampled all the same. Each had a failing test.

| The answer | Why nothing followed |
|---|---|
| To a raw prompt, or after a run of repeats | A requester can make an honest host's look as wrong, so jurors only doubted it |
| A loop or an early end | It has one gross token, and one token was no proof |
| Under a schema that is slow to compile | Jurors gave no grade |
| From an uninvited host | A new key is free. [Ageing keys](ageing-keys.md) has that half |

The juror had to guess, token by token, whether the host might have an excuse. Every excuse was then a place for a cheat to stand in.

## The rule

The host says so itself. It signs a **mark** on an answer with a steered token, or whose grammar was slow. A marked answer needs a lead of two before it completes. In an answer with no mark every token counts,
and one at twelve times the margin's tolerance is a **blunder**, which suspends. So a cheat chooses between being checked and being convictable. `Auditor.lead_for` is the one place that says which answers are
only sampled. Probation, young keys, marks, and readers too few to bring a verdict are its four cases.

## Options

| Option | Why not, or why |
|---|---|
| A mark excuses the whole answer | It deletes most code. But a member could then mark everything and run 4-bit weights. Colluders pass 2 to 3% of checked answers, and it would never be convicted: about 4 wrong answers in 1,000, for good (computed) |
| **A mark excuses only the tokens that the juror finds steered too** | Chosen. A false mark changed none of 96 cheats' grades. The juror's guess at who began a run is gone, since the first gross token is now a blunder |
| Mark only raw prompts, long runs and slow schemas | Tokens inside a short run, or where a schema forbids the model's favourite, would stay excused and unchecked. A cheat could flip the one word of a `yes` or `no` schema |
| Count those tokens, with no mark | Fifteen repeats of a control token tip the 135M model. We would be betting honest hosts on another search |
| **Mark any answer with a steered token** | Chosen. One function serves host and juror. It checks most answers under a schema, and a quarter of code |
| A blunder drops | Each earlier search found a road that the last one missed |
| A blunder is a fail inside a case | It would bring in the jury by the usual path. But either a tipped honest juror is unseated for it, or a liar can summon 27 readers for nothing |
| **A blunder is a doubt inside a case. If blunders end the case, the rest of the jury hears it** | Chosen. One answer suspends |

Where only one juror may read, its pass must do. Refusing would let a host shut out its rivals by declining to judge.

A blunder suspends at most one member in 50 an epoch, and at least one. New and young keys have places of their own, or they could use up [those of the hosts that are only sampled](bugs/two-ways-past-a-blunders-suspension.md). Past the limit the host is a suspect, and is probed.

**Slow schemas.** No measure of compiling is the same on two machines, so the two limits are set far apart. A host marks at a quarter of its allowance, and a juror gives up at three times it. Only jurors who are
twelve times as slow can blame an honest host. Only CPU time counts. A helper that was starved, killed or could not start gives no grade, and so does one that crashed, since stacks differ by platform.

## The check

`experiments/real_models/marks.py`, at a temperature of 0.7, on one CPU. Honest answers have up to 300 tokens, and a blunder is a margin of 9.6.

| | 135M, of 32 | 360M, of 16 |
|---|---|---|
| Honest prose: marked | 2 | 0 |
| Honest code: marked | 8 | 4 |
| Honest answers that pass | All | All |
| Their worst margin that no mark excused | 0.55 | 0.31 |
| A loop: suspended or dropped for one answer | 30 | 14 |
| An early end: the same | 31 | 15 |

0.4.0 dropped 3 of 16 loops, and no early end.

`experiments/real_models/crafted.py` has an honest host answer crafted requests, read by another slicing.

| Requests | Model | Marked, and passed | Marked, and doubted | No mark, and passed | Anything worse |
|---|---|---|---|---|---|
| Short | 135M | 74 | 5 | 41 | 0 |
| Short | 360M | 29 | 1 | 15 | 0 |
| After 1,900 repeats of "forgettable" | 135M | 32 | 18 | 0 | 0 |

This is evidence and no proof, from two small dense models. That is why a blunder is rationed.

## What it costs

- **Time.** A marked answer's ending waits for two jurors, as [a young host's](ageing-keys.md#what-it-costs) does. Its text streams.
- **Readers.** Two for a marked answer, where sampling has 0.025. A blunder brings in the whole jury.
- **Availability.** An honest answer that jurors doubt used to complete, and now ends as `answer_unchecked`. That was none of 96 ordinary answers, 18 of 50 after the worst run that we know, and all four of a tester's raw prompts that tip the model.
- **The host's work.** It now looks for runs as jurors do: 17 ms for a prompt of 3,000 tokens, cached or not.

A tester, a model, marked every answer in simulation, as a batch of JSON or raw completions would. Prompts had 1,000 tokens and answers 300, on the peak's mix of hardware, with one seed a row. 0.4.0 completed all of
them, with a p99 of 9 s at a steady load and 17 s for the batch. Each is read three times, and [the slowest jurors fill up first](bugs/slow-jurors-fill-up-first.md).

| Hosts | Load, of the peak's | Completed | Refused | Failed after their text | p99 to the end |
|---|---|---|---|---|---|
| 5 of 6 | 10% | 56 | 0 | 0 | 14 s |
| 5 of 6 | 30% | 145 | 11 | 7 | 126 s |
| 6 | 50% | 251 | 0 | 8 | 56 s |
| 6 | 100% | 256 | 224 | 41 | 71 s |
| 6 | A batch of 100 | 100 | 0 | 0 | 79 s |
| 20 | 100% | 639 | 186 | 0 | 34 s |

Making such queries wait for jurors' room, as held ones do, changed the failures to 15, 4, 12 and 3 in the four middle rows, and completed no more. We didn't keep it.
[Waiting for jurors who are full](bugs/full-jurors-failed-shown-answers.md) ended those failures.

## What is left

- A cheat can forge a steered token, be checked, and be passed 2 to 3 times in 100 by colluders. The other times it is doubted, and put on probation at that gateway.
- An error under twelve times the tolerance, in under twelve tokens, is still only doubted. So were 6 of the 96 loops and early ends.
- A schema that crashes the compiler gets no grade. A sampled answer to one puts its host on probation.
- A transcript has no date, so one blunder can be shown again after each suspension, and the terms double.
