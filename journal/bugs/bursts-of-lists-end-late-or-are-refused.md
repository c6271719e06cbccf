# Bursts of lists of prompts end late, or are refused whole

Status: open

An independent tester, a model, found these. 0.5.0 has both.

| Script | How it shows |
|---|---|
| `list_of_prompts_outlives_its_deadline` | On crowded cores, 40 lists of 128 prompts with a deadline of 2 s all end after about 6 s. Under 0.5.0 they take about 4. That breaks promise 1 |
| `burst_of_lists_is_refused_whole` | 100 lists of 100 prompts are all refused by an idle network, since each loses its tail when the gateway's 8,192 places run out |

**Cause,** by reading. The queries of a list are made one in each turn of the loop, which heeds neither the deadline nor a failure. The intake counts requests, and not their queries.

**Why they stay.** Nothing was tried. The tester proposed to leave that loop at the first failure, and to reserve a request's places together.

**Tests.** Both of `tests/gateway/api/test_open_lists.py` are expected to fail. They show the cause with one list, and not the whole burst.
`tests/gateway/api/test_prompt_lists.py` shows the refusal itself: with 12 places, two lists of 8 both get a 429. With 16 places it passes.
