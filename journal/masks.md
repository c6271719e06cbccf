*Its first design, which masked a pattern's characters, is replaced: patterns are only checked. And [a value that has begun is no longer held to JSON](what-the-model-meant.md).*

# Masks

**Problem.** A mask takes away the tokens that a schema forbids. A model that is denied its next token writes another value, which fits, passes its audit, and is wrong.
Under 0.6.0, 25 guests became 2, 1e6 steps became 1, and a tool with a Chinese name lost to its opposite. Testers, who were models, found a new case after each fix:
[exponents and slashes](bugs/grammars-changed-values.md), [the order of keys](keys-in-any-order.md), [a listed 1.0](bugs/listed_number_becomes_its_neighbour.md) and
[ranges](bugs/a_decimal_maximum_forbids_its_own_beginnings.md). The fixes had grown to 900 lines, and each fell back on llguidance's own rule for what it couldn't write.

**Rule.** A mask never forbids a spelling of a valid value. Where an exact mask isn't simple it allows more, and the gateway's check decides.

## What to mask

A first study asked 24 greedy cases: 9 known bugs, 10 usual requests, and 5 whose true value the schema forbids. Each cell is right / explicit misfit / **wrong in silence**.

| | 0.6.0 | Keys and types | Any JSON |
|---|---|---|---|
| SmolLM3-3B, tool call | 15 / 1 / **8** | 18 / 5 / **1** | 18 / 5 / **1** |
| SmolLM3-3B, `response_format` | 18 / 1 / **5** | 19 / 4 / **1** | 1 / 23 / **0** |
| SmolLM2-360M, `response_format` | 12 / 5 / **7** | 14 / 9 / **1** | |

With no mask of keys, both models copied the schema from the prompt. An alarm on the probability that a mask takes away failed too: on the 3B, all 18 right answers
lost about 90% at some token. Counted within values it worked on the 3B, but not on the 360M.

That left patterns, formats and counts. We built each, and asked Granite 3.3 2B the `tuning` cases of `experiments/real_models/masks.py`, once as JSON and once as a call.
A model wrote and labelled the cases. Most of them need the value rewritten, so they are harder than usual.

| Cases | Only checked | Masked whole | Masked in part |
|---|---|---|---|
| Patterns, 12 | 5 / 7 / **0** | 9 / 0 / **3** | 8 / 4 / **0** |
| Formats, 22 | 10 / 12 / **0** | 19 / 0 / **3** | 17 / 5 / **0** |
| A pattern or format that forbids the true value, 12 | 0 / 10 / **2** | 0 / 1 / **11** | 0 / 7 / **5** |
| Counts of items, 12 | 10 / 2 / **0** | 12 / 0 / **0** | |

- **Patterns are only checked.** Masked whole, they made Germany `CZ`, 9:30 pm `99:30`, and order 204179 order 20417, and an ambiguous one broke its grammar in mid-answer.
  That is `experiments/real_models/masked-patterns.patch`. Only checked, they change no value, but fail over a space or a small letter.
  Commit `06cc766c` masked only a pattern's characters, in any order and number. That [still changed values](bugs/a-pattern-changes-a-value-that-it-forbids.md), so it went.
- **Dates and times have their punctuation masked,** with any number of digits between. Unmasked, Granite left out the seconds or the zone of most times. Masked whole, 9 March became the year 9331,
  30 February the 28th, and an address `example.com:news`. One guess stays: a model that was told no zone must write one, and once chose `-07:00`. The labels count that as right, for 0.6.0 too.
- **Counts are only checked.** The two answers that the mask gained were the first four of six topics, with the others dropped unseen. That is 25 becoming 2 again. It is `masked-counts.patch`.
- **Listed strings stay masked,** since classifiers rely on that. So a model that means CHF, and may write only CNY, still writes CNY. Listed numbers are only checked.

## The design

`models/llama/shapes.py` reduces a schema to a shape, and `json_rules.py` writes every spelling of it. llguidance is given no schema, so nothing is left to fall back on.
To leave out a constraint is always safe. So whatever is malformed, too wide or past the budget allows any value, and `allOf`, references and unions need no exact algebra.

The check is now all that stands between a host and the user, and had to grow. It used to leave to the mask all tools that were not strict, all but the first characters of a format,
repeated keys, and whatever it couldn't finish. Now it covers those, and fails closed. A strict schema with a keyword that it can't check is refused, as llguidance used to do.

After a misfit the query starts over once on another host, unless text was shown. That host is told nothing of the first answer, or a cheat could write into its prompt.
Jurors see a held answer before the check does, so a cheat's junk is still convicted, and an honest misfit passes them and counts against no one.
With the same seed an honest host mostly writes the same misfit, so a seed that the user left to chance is drawn anew.

No grammar is ambiguous now, so the waiver of [a loose tool's schema](bugs/loose_tool_is_refused_for_its_schema.md) went, and with it the 400 in mid-stream.

This fixed `tool_names_outside_ascii_are_confused`, where the mask had a name only as escapes, and the comma that led nowhere beside the key pattern `^path$`.
Keys and listed strings had the opposite fault, and could not be escaped. Prompts were right.

## Fresh prompts

Granite, with Ollama's sampling and the same seeds on both sides. Each set has 68 ordinary requests, and 12 whose schema forbids the true value. No retry is counted, unless the row says so.

| Set | Design | Ordinary | Forbidden value |
|---|---|---|---|
| `first` | 0.6.0 | 63 / 0 / **5** | 0 / 0 / **12** |
| `first` | Patterns only checked | 59 / 5 / **4** | 0 / 12 / **0** |
| `fresh` | 0.6.0 | 62 / 0 / **6** | 0 / 0 / **12** |
| `fresh` | A pattern's characters masked | 61 / 0 / **7** | 0 / 10 / **2** |
| `fresh` | Patterns only checked, as today | 61 / 3 / **4** | 0 / 11 / **1** |
| `fresh` | The same, and one retry with a new seed | 63 / 1 / **4** | 0 / 11 / **1** |
| `fresh`, other seeds | 0.6.0 | 63 / 0 / **5** | Not asked |
| `fresh`, other seeds | A pattern's characters masked | 62 / 2 / **4** | Not asked |

The target was as many right ordinary answers as under 0.6.0. The first design missed it by four. It lost three to patterns and two to a timeout of 0 under a minimum of 1, and gained one for 2e-5.
So we built the mask of a pattern's characters, and wrote a new set. That missed by one in both runs, on the same case. The model began with an unlisted key, `"error"`, and then gave a wrong number, or never finished.
The rule demands that freedom, and `additionalProperties: false` ends it. The other wrong answers to ordinary requests are the model's own on both sides.

The two rows of today's design are from one later run, with `--retry`, and 0.6.0 was not run again beside it. The new seed mended two of the three ordinary misfits, and turned none of the 11 forbidden values into another.
One of the two, the case that begins with `"error"`, stayed a misfit when that seed ran again with other threads and batches. So it is 62 or 63, against 62 and 63: parity, within what so few cases can show.
A user who gives a seed gets no such gain, and nor does JSON that was streamed.

### The finished design

The design changed after both of those sets, so a model wrote a third, `last`, and nothing changed after it. Both versions answered it on the same two seeds, 500 and 600.

| Right / misfit / **wrong** | Ordinary | Forbidden value |
|---|---|---|
| 0.6.0 | 68 / 0 / 0, and 66 / 0 / **2** | 0 / 0 / **12**, and 0 / 1 / **11** |
| `46e39e62`, with its one retry | 68 / 0 / 0, and 66 / 0 / **2** | 0 / 12 / 0, both times |

So as many ordinary requests succeed, and no forbidden value became another. The set is easier than the other two: nothing in it tempted the model past a bound.

## Patterns that RE2 can't read

Agents' tools have them: Zod's address looks ahead, and its emoji names a property that RE2 lacks. At first they refused a strict schema, and a loose tool ignored them, which weakened its check.

Now the `regex` library takes whatever RE2 can't. It backtracks, so a match gets 0.1 s, its time is charged to the answer's budget, and past either the answer is a misfit. A pattern that neither reads refuses its request, strict or not.

- Its timeout doesn't cover compiling, which writes a repeat's least count out: `(?:a{1000}){1000}` took 0.6 s. So that size is paid for first, and what could hide it, such as `(?x)` or recursion, is unreadable.
- Its `$`, `\d`, `\w`, `\s` and `\b` are Python's, so they are spelt out. A property test compares both libraries, and found that POSIX's classes differ too.
- A tester, a model, found that it looks at its clock only between instructions. A literal of 3,000 letters, or a run of a set of 3,000, took over 5 s on a short text. Each character to match is now an atomic group, and the search for a start is paid for.
  The worst of 25 such patterns then took 0.15 s and 94 MB. A pattern that must run through 100 KB takes 14 ms, and not 5.
- On real processes, 32 tool calls with a pattern that ran out its time made other queries up to 0.17 and 0.46 s late, in two runs, since their checks shared turns of the loop. An answer that jurors pass now waits for a turn of its own.
  In four runs, none of 96 queries with a deadline of 1.5 s was late, though the slowest took 1.48 s, and seven were refused.
- It also takes patterns that are too large for RE2, which replaced our own opening of counts and narrowing of classes.
- A clock differs among machines, so only gateways use it. Real hosts no longer read patterns at all, and the stand-in keeps to RE2.

## What it costs

Each character of a key has several spellings. In CPU time on a busy machine, with Granite's vocabulary, once each:

| Schemas | Trial compile under 0.6.0, ms | Now | Each token under 0.6.0, µs | Now |
|---|---|---|---|---|
| 30 tools of 7 keys | 10 | 30 | 41 | 52 |
| 128 tools of 7 keys | 50 | 120 | 51 | 95 |
| 500 tools of 7 keys | 240 | 490 | 123 | 137 |
| 600 optional keys | | 20 | Broke | 304 |
| 5,000 listed words | 20 | 230 | 38 | 102 |

Two bounds remain on spellings: 64 blanks in a row, without which a small model fills its context, and no lone surrogate, which is no text.
The frame of a call, around its name and arguments, has one spacing.

## Wrong guesses

- Allowing every valid spelling is not enough. A model can begin one by accident, and [be forced to finish it](bugs/a-letter-after-an-integer-begins-an-exponent.md).
- The tuning cases suggested that unlisted keys could come first at no cost. One fresh case of 34 showed [the old trouble](keys-in-any-order.md) again.
- A limit on how deep a shape lies did not save llguidance's stack, since references can chain shallow parts. The limit is on the number of containers.
- The first budget charged for a part's keys after reading them, so 200 references to one wide part cost 200 readings.
- A model that is denied a token sometimes takes a backslash, and goes on in escapes. That costs tokens, and the check still decides.

## A tester's attempt

A tester, a model, put about 130 values with their schemas through the mask and the check of both 0.6.0 and this design: as JSON, a strict call and a loose one.
It found no well-formed schema of today's draft whose valid value the mask forbids, but for blanks before and after the whole JSON, which 0.6.0 forbade too.

The design had brought these, and each is fixed:

- **A shared list lost its mask.** Its strings were paid for at each reference, so three Pydantic fields of one enum of 20 Russian labels spent the budget. A text is now paid for once, as its rule is written once.
- **A pattern that RE2 can't read failed every answer,** even of a loose tool, after two hosts had written one. Zod's emoji and Python's `\Z` are such. A regular expression had picked out only look-arounds and back references.
  Now RE2 itself is asked, and all that it can't read is treated alike. The cost: 0.6.0's mask could follow a few of those, such as `\p{Letter}`, which a loose tool then ignored.
- **A malformed strict schema,** such as one with `"required": true`, got a 503 for every answer, where it had got a 400. In a loose tool, `"required": "path"` forced the keys `p`, `a`, `t` and `h`.
- `[\s-_]` couldn't be checked against a no-break space, and `not` around an overlapping `oneOf` refused a loose tool's valid value.

What held: on real processes with SmolLM2-135M, official clients sent 66 requests through four APIs, streamed and not, strict and not. All 22 misfits ended as errors. Every answer was audited, and all 109 audits passed.
Of 36 large or crafted schemas, none took a host 1.5 s to compile. On 25,256 random values of random schemas, the check agreed with `jsonschema`, and the mask allowed each valid one.
A first run disagreed on 95 of 45,704. The cases read were all Python's own meaning of `$` and `\W`, and the second run left those out.

What it left:

- **Agents' schemas succeed less often.** Granite got 16 modelled on MCP servers, coding agents and Pydantic, each as a call and as JSON, in one run. Under 0.6.0 all 32 answers fitted, though three had a changed value:
  an address `example.org:news`, a summary cut in mid-sentence, and one line of a file. Now those three are misfits, and so are three more, such as an `offset` of 0 under a `minimum` of 1.
- Where every honest answer misfits, only a cheat's can complete, and the retry gives it a second draw. Its risk of an audit stays the same.
- Two schemas that 0.6.0 served are now refused if strict: an unknown `format` in an unused definition, and a number's `format` beside an `anyOf` with no `type`.
