# Among six people, one relay's restart loses held answers

Status: open

Script: `one_relay_restart_loses_held_answers_among_six_people`. Found by an independent tester, a model.

**How it shows.** Six honest people each run a relay and a host. One relay is killed or stopped, and started 5 s later. In each of two runs, 6 of 18 streamed answers with `Hearthnet-Audit: always` showed all their text,
waited 16 s, and ended in `answer_unchecked` with 176 s of their deadline left. The relay had been back for about 9 s. Without the restart none was lost.
Restarting all six in turn lost 10 of 87 audited answers and 1 of 44 requests with tools. Among seven people, or twelve, it lost none.

`d63faac` has it too. In simulated time, on four seeds, it loses the same 9 of 24 answers, but without the wait.

**Cause**, by reading; the traces fit it. A prompt has two carriers, which leaves three readers, and a held answer needs them all. If a carrier is down when the hearings go out, `Paths.add` takes a third entry,
and `Exposure.record_path` bars its operator from that prompt for good. The case then waits for the ledger to withdraw the missing juror, which is alive.
[A drop of the user's connection](short_drop_of_the_users_connection_uses_up_a_querys_jurors.md) spends readers in the same way.

**No fix was tried yet.** The tester suggests waiting for the old carrier, within the grace, where a new one would leave too few readers.

**Test.** `tests/gateway/test_spent_readers.py::test_held_answers_outlast_one_relays_restart_among_six_people` is expected to fail with the restart, and passes without it.
