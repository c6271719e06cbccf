# An honest answer was called disproved when another host continued it

Status: partly fixed

A tester, which is a model, found it with `honest_answer_is_disproved_when_continued`.

**How it showed.** With a raw prompt that tips the model, the honest writer was killed in mid-answer. Three honest hosts rejected its tokens, and the query ended in `answer_disproved`, 6 times of 6. No host was banned.

**Cause.** [The rule for crafted requests](../crafted-requests.md) had reached jurors only. The next host still rejected on any gross error, steered or not.

**Fix.** It rejects what a juror would fail, a drift with a gross error in it, and tokens of which at least three, and half of all, are different, unsteered and wrong. The test is `test_the_next_host_rejects_no_tokens_that_a_requester_could_have_tipped` in `tests/models/llama/test_crafted_requests.py`.

**Why not on a fail or a drift only,** as the tester proposed? Ten forged tokens of a plain chat are only a slip, and would be continued. A rejection costs the first host nothing beyond that query, so it can take less than a conviction.

**What failed.** We first weighed the unsteered tokens alone. But a forced text or a run leaves a few of those, and the test rejected three such answers. Then we rejected a slip if no token was steered, but after one wrong token a run counts as unsteered.

**Cost.** Forged tokens that a requester could have steered are now continued. The forger gains nothing over finishing the answer itself: jurors judge its part in the same way, and must pass it if the answer is held. We were wrong to let [a control token](one_control_token_gets_a_forgery_continued.md) excuse them too,
and since then no token with a gross margin is continued: the host only says that it doubts it.

**What is left.** The script's three answers are now continued and none is called wrong, but none completes: they end in `answer_unchecked`. A part that broke off is always audited, jurors doubt this one, and a doubted host's part must be passed.
[No juror can tell it from a forgery](../one-token-is-no-proof.md), so completing it would complete those too. Only the requester who crafted the prompt loses an answer.
`tests/gateway/test_undecided.py::test_an_honest_part_that_jurors_doubt_is_continued_when_its_host_dies` is expected to fail.
