# Idle connections took all of a gateway's files

Status: fixed

**How it showed.** A tester, a model, found it. With 1,024 files, 2,000 requests from a client that keeps its connections left 999 late, the last after 34 s of its 10. Another program got 504 after 31 s.

**Cause.** The gateway counted queries, and not sockets. Clients that had been answered or refused kept theirs, and the listener only rested when it ran out.

**Fix.** Connections are [counted](../counting-what-requests-cost.md), and may take 15/16 of the files. Past half of that, replies say `Connection: close`. When none is left, the longest idle are closed. Now none of the 2,000 is late, and the other program is answered after 1.5 s, on four cores that the whole network shares.

**Cost.** While files are short, a client whose large body was refused can have its connection reset before it has sent all. The reply has left by then, but a client that gives up at a failed write doesn't read it.

**Test.** `test_one_programs_connections_leave_files_for_another`.
