# A gateway that slept called a right answer disproved

Status: fixed

Script: `sleep_disproves_honest_answer`. Found by an independent tester, a model, whose part was the query path.

**How it showed.** A gateway slept in mid-answer for longer than relays keep blocks, and its host went offline. The
answer ended as `answer_disproved`, with no verdict and no failed audit.

**Cause.** A snapshot skips verdicts, so the gateway took every host that wasn't serving for a banned one.

**Fix.** After a snapshot only a dropped host is banned. If verdicts were skipped, a host that is suspended, pending,
gone or newly verified is in doubt, and jurors must pass its part before the answer completes. We considered fetching
the skipped verdicts. A follower fills its history back to the first gap, so a query would have waited for a download of
any size.

**Tests.** `test_an_answer_is_continued_after_a_sleep_in_which_its_host_left_and_verdicts_were_skipped` and
`test_jurors_decide_on_a_host_that_skipped_verdicts_have_suspended`. The script holds.

**Cost.** If verdicts were skipped and the host has left the roster altogether, which takes four epochs, no jury can
hear it, and the answer ends as `answer_unchecked`.
