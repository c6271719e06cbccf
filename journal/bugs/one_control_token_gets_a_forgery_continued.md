# One control token got a forgery continued

Status: partly fixed

A tester, which is a model, found it with `one_control_token_gets_a_forgery_continued`. It was never released.

**How it showed.** A host made up 39 words, put one token without text before the last, and withdrew. The next host continued them, though a juror fails the same tokens.

**Cause.** [The fix for tipped answers](honest_answer_is_disproved_when_continued.md) let a control token among the given ones excuse them all. That suits a juror, for whom the given tokens are not the accused's. But the next host weighs the given tokens themselves, so their writer could excuse itself.

**Fix.** The next host takes no control token for an excuse. The test is `test_a_control_token_of_its_own_gets_no_forgery_continued` in `tests/models/llama/test_crafted_requests.py`. Excusing only what follows one would not do, since a forger would write it first.

**Cost.** The next host can't see where each part began. If a control token in one part tips an honest second part, and that breaks off too, the query can end in `answer_disproved`, as in 0.3.0. Jurors' grades are unchanged, so no host is punished for it. We did not try to bring this about.

**What is left.** Under 12 forged tokens that are under half of the given ones can still be continued. That is [the known issue](gross_errors_are_only_doubted.md) of a host that finishes such an answer itself. With `--diluted`, the tester had 11 forged words after 24 right tokens completed, 3 times of 3. No fix was tried: rejecting on fewer tokens had rejected answers that a requester could have tipped.
The next host could instead flag a slip, so that jurors must pass that part. The test is `test_the_next_host_rejects_a_short_forgery_after_right_tokens`.
