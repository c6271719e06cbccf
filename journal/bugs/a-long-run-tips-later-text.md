# After a long run, an honest host's ordinary text could count against it

Status: fixed

We found it in [a search against our own rule](../one-token-is-no-proof.md). It has no script, and was never released.

**How it showed.** After 1,900 repeats of one word in a plain chat, an honest engine's token in later prose had a margin of 6.6 and a spread of 2.3, and the juror took it for unsteered. One such token also ended the
excuse for runs. We did not reach a drift or a fail, but a schema can choose which tokens count, so it seemed within reach.

**Cause.** The rule looked for a run in the last eight tokens only. A long one leaves the model on an edge for the rest of the context.

**Fix.** No token is unsteered after 256 in which eight make up three quarters, unless the host had already written a wrong one. The test is
`test_logits_that_a_requester_could_have_tipped_do_not_count_and_others_do` in `tests/models/llama/test_crafted_requests.py`, for prose after a long run.

**Cost.** A cheat that spares probes is only doubted on such prompts, or after such a loop of the model's own. Of this project's 794 files of code and text, taken as prompts, three journal pages have one. So does a long list of numbers.
