# Bursts of lists of prompts end late, or are refused whole

Status: fixed

An independent tester, a model, found these. 0.5.0 has both.

| Script | How it shows |
|---|---|
| `list_of_prompts_outlives_its_deadline` | On crowded cores, 40 lists of 128 prompts with a deadline of 2 s all end after about 6 s. Under 0.5.0 they take about 4. That breaks promise 1 |
| `burst_of_lists_is_refused_whole` | 100 lists of 100 prompts are all refused by an idle network, since each loses its tail when the gateway's 8,192 places run out |

**Cause.** The intake counted requests, and not their queries. So all lists were let in at once, and each made one query in each turn of the loop, heeding neither its deadline nor a failure.

**Fix.** Each query of a list counts against the intake's stretch. A list stays first in its line until it is whole, and stops at its first failure. So the places go to whole lists, and none need be reserved.
The head of the line was never refused, since 48 single requests take a moment. But 48 lists take seconds, so the head too now waits for only 60% of its deadline.

**Result.** Both scripts hold, with over 50 busy processes on 32 cores. The 40 lists end after 1.1 to 1.7 s, nearly all as refusals. Of the 100, the first completes after 7 s and the tenth after 27.

**Cost.** A single query waits behind its own program's lists until they are made. A list that is not whole after 60% of [the time that it had left](default_deadline_is_ignored_at_the_intake.md) is refused as `overloaded`.

**Tests.** `tests/gateway/api/test_long_lists.py` and `tests/gateway/api/test_prompt_lists.py`, which fail without the fix.
