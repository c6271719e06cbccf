# A stopping host dropped its audits

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `stopping_host_drops_its_audits`.

**How it showed.** A juror ended 0.1 s after SIGTERM, in mid-reading. The answer took 37.8 s instead of 31, and once missed its deadline.

**Cause.** `HostService.stop` waited only for answers.

**Fix.** After its last answer it declines new hearings, and finishes those that it has, all within `drain_seconds`. Waiting alone would take the whole of that time on a busy network.

**Cost.** A stop takes as long as the last audit.

**Test.** `test_a_stopping_host_finishes_its_hearings_and_takes_none_after_its_last_answer` fails without the fix. In the script, the juror stays for 4.3 s, and the answer completes after 31.5 s.
