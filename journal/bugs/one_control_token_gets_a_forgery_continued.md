# One control token got a forgery continued

Status: fixed

A tester, which is a model, found it with `one_control_token_gets_a_forgery_continued`. It was never released.

**How it showed.** A host made up 39 words, put one token without text before the last, and withdrew. The next host continued them, though a juror fails the same tokens.

**Cause.** [The fix for tipped answers](honest_answer_is_disproved_when_continued.md) let a control token among the given ones excuse them all. That suits a juror, for whom the given tokens are not the accused's. But the next host weighs the given tokens themselves, so their writer could excuse itself.

**Fix.** The next host takes no control token for an excuse. The test is `test_a_control_token_of_its_own_gets_no_forgery_continued` in `tests/models/llama/test_crafted_requests.py`. Excusing only what follows one would not do, since a forger would write it first.

**Cost.** The next host can't see where each part began. If a control token in one part tips an honest second part, and that breaks off too, the query can end in `answer_disproved`, as in 0.3.0. Jurors' grades are unchanged, so no host is punished for it. We did not try to bring this about.

**The rest.** Under 12 forged tokens after right ones were still continued: with `--diluted`, 11 words after 24, 3 times of 3. So was any forgery in a raw completion, a lone control token, which left the next host's own part only doubtable,
and a forged end token, for which the next host signed a finish. We had thought that rejecting these must call tipped answers disproved. But refusing to continue and calling a text wrong are two things.

Now one gross margin among the given tokens, steered or not, stops the next host. Unless it would have rejected them anyway, it says only that it doubts them. After three such hosts the query starts over, or ends as `answer_unchecked`
if text was shown. A part that a host won't continue is now always audited. One that was withdrawn for want of room used to be left to the lottery.

The tests are `test_the_next_host_builds_on_no_grossly_wrong_token`, and `tests/gateway/test_rejected_parts.py`.

**Its cost.** An honest part with a tipped token is not continued. Jurors doubted it before, so it [mostly ended in the same way](honest_answer_is_disproved_when_continued.md). A colluder can have a withdrawn part audited, by one more reader.

**Not taken.** The next host could continue and raise a flag, so that jurors must pass the earlier part. They would doubt it too, six more would read it, and the user would see more text built on a forgery.
