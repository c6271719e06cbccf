# A batch was refused beside other users' workers

Status: fixed

A tester, a model, found it on real processes with the script of this name, in commit 7449f264, which brought it.

**How it showed.** Five users each ran three workers on five hosts. A sixth sent 30 documents at once, and got 14 or 15 answers. Before, it had got all in 40 s.

**Cause.** Any query that had waited 5 s [joined only short queues](../holding-back-at-the-source.md#a-backlog-at-hosts), while the workers' new ones kept every queue long. So the batch had one stream.

**Fix.** Only a query that joined a slow and growing queue gives way, which is how the gateway already tells an overload's backlog. No query of a burst or of a pool of workers does.

**Again.** The next tester sent 36 documents at two a second, and got 24 and 26, since such a batch does grow a slow queue. So a flow also stops giving way once it has sent nothing for 15 s.

**Test.** `tests/gateway/test_overload.py::test_a_batch_keeps_its_share_beside_other_users_workers`. The overload's return still passes on its sixteen seeds.
