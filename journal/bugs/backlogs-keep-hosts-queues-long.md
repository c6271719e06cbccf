# A few gateways' backlogs kept every host's queue long

Status: fixed

Found by a model that ran `test_overload` on further seeds. It has no script.

**How it showed.** After a minute's overload by twenty light users, queries sent 15 to 30 s later took over 5 s, or one was refused, on about two seeds in five.

**Cause.** At the end about five gateways each held 4 to 15 old queries. They had not been marked as starved, or had lost the mark by a moment with four answers under way.
Working those off takes 20 s. Meanwhile they kept 3 s of prompts at every host, so each new query was declined several times, and then waited as long.

**Fix.** A backlog [joins only short queues](../holding-back-at-the-source.md#a-backlog-at-hosts). It keeps hosts as busy that way. The queue's guess is unchanged.

**Test.** `tests/gateway/test_overload.py::test_it_returns_so_on_every_network`, on fifteen seeds.
