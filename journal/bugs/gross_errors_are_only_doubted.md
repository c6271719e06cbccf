# Some gross errors in a user's answer are only doubted

Status: fixed

Found by an independent reviewer, a model, who saw that three tests had been weakened for [the rule on crafted requests](../crafted-requests.md).

**How it showed.** 0.3.0 dropped a host for one answer with a loop, an early end, blank fingerprints on 24 tokens, or one token against its own fingerprint. These only brought probes, so a host
that answers probes honestly stayed. So did one that wrote 40 true tokens and then 15 of its own, through 23 answers. 0.3.0 dropped it at the eighth.

**Cause.** A requester can make an honest host's answer look like that at a few tokens, so a fail needed three contradictions, or a median over 24 different tokens.

**Fix.** Fingerprints that no logits give now fail, whatever was asked: one that doesn't sum to nothing, or three blank ones. That catches only a careless cheat. And twelve different wrong tokens suspend, among any
number of right ones and whatever their fingerprints. That covers the forged ending, and a short answer that is wrong throughout.

**What failed.** One token with a margin over 9.6 would have caught 61 of 64 loops and early ends. [A search tipped honest models at just such tokens](../one-token-is-no-proof.md), so it was not kept. That page has the other options.

**What 0.4.0 left.** An early end, a raw completion, and under twelve wrong tokens. A loop fails in 3 of 16 answers on either model, so it is dropped later than in 0.3.0.

**A run of the cheat's own.** A cheat that runs the real model took a recent token again whenever its margin was short of gross. In 3 of 8 answers that led into a short run, where errors are excused. From there it padded to a long run,
and 39 forged words were only a slip. We tried counting gross margins inside short runs too:

| The cheat's padding | Gross margins before the run is long | Different tokens among them |
|---|---|---|
| Textless, between its words | 90 | 14 |
| Textless, before them | 23 | 2 |
| The run's own token, 100 times | 3 | 1 |

So a count stops only a careless cheat. Three errors in a run are what a tipped honest host makes, and the count was not kept. The careful cheat must show the user its run, and must run the real model until then.

**Tests.** `test_a_short_answer_with_blank_fingerprints_fails` in `tests/models/llama/test_engine.py`. In `tests/models/llama/test_crafted_requests.py`, `test_a_forged_ending_counts_though_its_fingerprints_are_spoilt`,
`test_a_short_answer_whose_tokens_are_all_wrong_suspends` and `test_fingerprints_that_no_logits_give_fail_whatever_was_asked`.

**Closed in 0.5.0.** A host [marks what a request could have distorted](../convictable-or-checked.md), and that is checked. Elsewhere one huge error suspends. The tests are
`test_a_gross_cheat_is_suspended_or_dropped_for_one_users_answer` and `test_a_host_cannot_excuse_its_forgery_with_a_run_that_it_enters_by_near_misses`. That such errors can't drop a host is a limit of the design.
