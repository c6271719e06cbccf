# A long run stalls four pre-tokenizers

Status: fixed

We found it while measuring for [the crash on long words](long_word_kills_every_host.md). It has no script, and was shown only within one process.

**How it showed.** Time grows with the square of a run, so 1 MiB would hold a host's or juror's workshop for up to 17 hours (computed).

| Pre-tokenizer | Run | Seconds | Refused beyond |
|---|---|---|---|
| `superbpe` | 6,000 digits | 2.2 | 10,000 |
| `tekken-num3` | 6,000 digits | 0.23 | 30,000 |
| `deepseek-llm` | 8,000 blanks before a digit | 2.3 | 12,000 |
| `jais-2` | 100,000 blanks | 2.8 | 130,000 |

**Cause.** Their patterns read to the end of the run from each place in it.

**Fix.** `Vocabulary.fault` adds up the squares of such runs, and a prompt that would take over about 5 s is refused by name. Other pre-tokenizers are untouched. The table is of llama-cpp-python 0.3.38.

**Test.** `test_only_runs_that_would_take_many_seconds_are_refused` in `tests/models/llama/test_long_runs.py`.

**Cost.** Such a prompt used to be answered after that stall, if it fitted and no run was over 52,000.

**The rest, K57.** On `tekken-num3` the pattern takes any Unicode numeral, and 0.5.0 counted only ASCII digits. A juror must refuse just what a host does, so the class can't come from a library's tables, which change.
It is now made from Unicode 3.2, which every Python has: its numerals, all that was unassigned in the first two planes, and one Gothic letter. A run of 30,000 emoji, or of letters of a newer script, is therefore refused too.

A prompt of 8 KB was also tokenized on the host's loop, for 2 to 4 s. One with a run of 128 digits or blanks now goes to the workshop, where it may still take up to 5 s.
The last three tests of that file show both.
