# A ban was shown as this answer's failed audit

Status: fixed

This is P3, found in a browser by an independent tester, a model.

**How it showed.** A cheat was dropped for one tab's answer while another's streamed. The second read "Jurors found this
answer wrong", though none had seen it.

**Cause.** A ban marked the host's parts as having failed their audit, and shared its message with a true failure. The
page went by the error's code alone.

**Fix.** A ban leaves the part's audit as it is, and has its own message. The code is still `answer_disproved`, which
programs may rely on. The page shows the gateway's message, and speaks of jurors only if the audit has failed.

**Test.** `test_text_from_a_dropped_host_is_not_completed`.
