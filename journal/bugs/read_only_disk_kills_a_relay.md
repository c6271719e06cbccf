# A disk that turned read-only killed a relay without a word

Status: fixed

**Script:** `read_only_disk_kills_a_relay`. Found by an independent tester, a model, whose part was suspected losses of
verdicts.

**How it showed.** After `chattr -R +i state`, the relay died of SIGBUS within two seconds, with nothing in its log. No
verdict was lost.

**Cause.** SQLite maps the index of its log into memory, and the kernel can refuse a write to mapped memory only with a
signal.

**Fix.** Every node catches SIGBUS, says that its disk has failed or turned read-only, and exits with status 1. The handler
is set through `ctypes`: one set with `signal.signal` runs only between bytecodes, and the instruction that faults never
ends. It also covers a host's mapped weights.

| Considered, not built | Why not |
|---|---|
| The index on the heap | `doctor`, `verdicts` and backups could no longer read a running store |
| A rollback journal | Reads would wait for each sync, and with them the streams |
| Testing the file before each commit, and running on without a vote | The disk can turn during the commit, so the handler is needed anyway |

**Test.** `test_a_node_whose_mapped_file_fails_stops_with_an_error_and_says_why` in `tests/node/test_disk_faults.py` cuts
the index short, which faults in the same way and needs no root.

**Cost.** The node stops at once, as in a crash, where with a full disk it goes on forwarding. A real remount after an error
was not tried.
