# A trusted juror decides, or no one does

## The problem

A user names `trusted_jurors` because they don't trust strangers with a tool call, and the known issues recommended that setting as a cure for forgeries.
But in 0.6.0, commit `25a1af8b`, strangers took over whenever that juror was off, slow or hard to reach, and nobody was told.

The setting did two jobs. It checked answers, and it hid the juror's address, often the user's own, from doors whose operators had read the conversation.
In a club everyone soon reads, so the second job made the juror unreachable, and the first was then dropped in silence. Each patch brought the next:

| Patch | What it broke |
|---|---|
| [No reader's relay is its door](bugs/a-trusted-jurors-doors-see-each-call.md) | [A later step's writer was a door](bugs/new_writer_is_the_trusted_jurors_door.md) |
| Doors write last, and samples ask them last | [Chats lost their juror, and ran out their deadlines](bugs/chat_loses_its_trusted_juror.md) |
| Use a reader's door if other jurors are too few | [That test ignored the model](bugs/only_host_is_trusted.md) |
| [Wait while it is at work](bugs/slow_trusted_juror_is_passed_over.md) | [Calls missed their deadlines](bugs/busy_trusted_juror_loses_calls.md) |
| Hand over before the deadline | [A backlog was handed over too late](bugs/trusted_juror_hands_over_too_late.md) |

That left one known wrong answer and three leaks, and rules about doors in three packages.

## The options

Of 40 simulated conversations among five to seven people, in 32 of which hosts or a door stop:

| Its door may be a reader's | Never | If other jurors are too few (0.6.0) | Whenever no other works |
|---|---|---|---|
| Refused | 7 | 0 | 0 |
| With a door that read | 4 | 8 | 9 |

So all of 0.6.0's rules kept the address from a reader in one conversation of 40.

| Option | Result |
|---|---|
| Keep the stand-ins, and warn | A program acts on the call, and reads no warning |
| A direct link to the juror | Doors saw 0 of 20 calls, but the juror had the text and the gateway's address in all 20, against promise 2 |
| Put its doors on the gateway's address side | The ledger picks and rotates doors, so that side would follow the ledger. Only argued |
| **No stand-in, any door, and a [proxy for hosts](proxies.md)** | Chosen. The proxy hides the address from every door, and not only from readers' |

## The rule

If any are named, a held answer's case is a `TrustedCase`, whose only jurors are those. One function, `lack_of_trusted`, says what the roster shows against them. Refusals and `status` both ask it.

One call among 14 simulated hosts, with a deadline of 200 s, on one seed:

| The trusted juror | 0.6.0: released after | By usual jurors | Now: `answer_unchecked` after | Usual jurors asked |
|---|---|---|---|---|
| Is off, misspelt, banned or without the model | 0.8 to 1.3 s | 5 to 7 | 0 s | 0 |
| Has just crashed | 1.6 s | 7 | 9.3 s | 0 |
| Is silent, or declines | 2.1 to 2.4 s | 7 | 31 to 32 s | 0 |
| Is full | 2.1 s | 7 | 200 s | 0 |
| Works for ever | 196 s | 7 | 200 s | 0 |

`test_no_usual_juror_stands_in_for_a_trusted_one` has these, and fails on 0.6.0 in each. `tests/audit/test_trusted_processes.py` freezes, kills and restarts a real one behind a proxy.

Taking the stand-in away was not enough by itself:

- **An undecided case blames its writer.** The host goes on probation, and the case is filed again with its jury. So a juror that is off would have shown each call to strangers
  after all, and put every host on probation. A trusted case with no finding now bears on no one.
- **An undecided answer starts over,** up to three times. Each new writer would read the prompt, and wait for the same juror. So silence has its own result, `UNHEARD`, which ends the query.
  A doubt still starts over, since another writer can cure it.
- **Plain answers are sometimes checked too,** as a young host's are. They are not held for their content, so they go to the usual jurors, and go on while the trusted one is off.
- **No juror checks its own operator's hosts,** and any answer can come to be held, by a link. So none of that operator's hosts writes, not even plain chats.

The special wait for a slow trusted juror proved needless. A late juror's hearing stays open anyway, so lateness now only has the next trusted juror asked beside it.

## What it costs

- Calls fail while no trusted juror is on, and wait behind its backlog until their deadlines. A second one cures both.
- A request with tools is refused at once though its answer might have been plain, as it is where usual jurors are too few.
- A model whose only host is trusted is refused, where 0.6.0 served its plain chats. The error says so.
- A plain answer that must be checked has two to six readers, where the trusted juror could be its only one.
- Samples go on, so a usual juror still reads a few steps. Without them, nothing would test the trusted juror's own passes.
- Without a proxy, a door that reads sees the juror's address more often. A gateway can't know whether a host has a proxy, so `status` always warns.

## What a tester tried

The tester, a model, did not write the rule, and found no way to release a held answer without the juror.

| Tried | Result |
|---|---|
| 3,600 simulated queries on 24 seeds, among 6 to 40 hosts, while trusted jurors, writers and a relay crashed or slept | All 1,592 held answers that completed had a trusted pass for each part, and 25 of them had several parts. Each query that was not cancelled ended once, by its deadline |
| On real processes, tool calls in four APIs, streamed and whole, with the juror frozen or paused | All 20 failed with the setting's name, and showed no call |
| The juror behind a proxy that added up to 1.5 s each way, and a burst of 30 calls | All passed, and no other juror read one |
| That proxy's tunnels went silent without closing | The next call passed after 16 s |
| Naming a juror whose operator is an entry already, in clubs of five to seven | Calls return after a week, or two if that was the only entry. The manual had not said how to avoid that |

Two places ask who runs a trusted juror. `Sides` remembers that of an unlisted juror, and `Auditor.may_write` does not, so another host of its operator may write meanwhile.
A held answer still needs a trusted pass, so that was left.
