# A slow dial back hid that a relay can't be reached

Status: fixed

Script: `slow_dial_back_hides_an_unreachable_relay`. Found by an independent tester, a model. Our fix for [slow links](slow_links_stay_refused_after_a_pause.md) caused it.

**How it showed.** Connecting to a relay's address took 4 s, and then nothing answered. The relay said that no other had answered, started, and had its address listed.

**Cause.** A dial can now last 12 s, and the relay that asked for it still waited 9.

**Fix.** It waits 15 s, a figure that is derived from the link's own waits.

**Test.** `test_a_dial_that_connects_late_and_meets_silence_is_reported`.
