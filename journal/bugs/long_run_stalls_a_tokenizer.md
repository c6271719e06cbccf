# A long run stalls four pre-tokenizers

Status: partly fixed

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

**What is left.** Shorter runs still take up to 5 s, and on `superbpe` or `deepseek-llm` a prompt of 8 KB, which a host reads on its loop, takes 2 to 4 s. On `tekken-num3` the pattern takes any Unicode numeral, and only ASCII digits are counted. Python's and RE2's classes of numerals change with their versions, and a juror fails an answer to a request that it would refuse, so using them could convict an honest host. That was reasoned, not tried. `test_a_run_of_other_numerals_that_would_take_minutes_is_refused` is expected to fail.
