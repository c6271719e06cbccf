# The grammar allowed what the gateway then rejected

Status: fixed

A tester, which is a model, found it with `grammar_allows_what_the_gateway_then_rejects`, by random walks of the grammar.

**How it showed.** Under `^[^"]*$` a real model could write a quote, and under `0 < x <= 0.5` a zero. The gateway's check caught it, so 9 of 9 such queries ended in `invalid_answer`. 0.3.0 showed them as complete.

**Cause.** Two faults of llguidance, which we know by trial and not from its source. A class that has all control characters also gets the escapes of a quote and a backslash.
And a whole number that is an exclusive bound is allowed if the other bound is under 1 away: in 18 of 420 ranges that we tried, at 1, 10 and -1 as well as 0.

**Fix.** A strict schema's negated classes also leave out U+0001, and such a bound moves inwards by at most a millionth of the range. None of the 420 then allowed any of 24 trial values that lay outside it.
That move [forbade right values](a_range_that_ends_below_one_forbids_point_nine.md), and has been replaced.
An integer constant such as `1e21` was written as 2^63 - 1, and is now refused like other huge ones. The tests are the last three in `tests/models/llama/test_grammar.py`.

**Cost.** A model can't write U+0001 in such a class. Patterns for keys are not rewritten, and nor is a class that lists all control characters, so there the gateway's check still refuses the answer.
