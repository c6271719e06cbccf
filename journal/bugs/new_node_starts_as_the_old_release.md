# After a switch, a new node starts as the old release

Status: open

Found by an independent tester, a model, whose part was the operator's tools.

**How it shows.** A volunteer's host has switched, and they add a gateway by the guide's two commands. The old `hearthnet` passes `network share` on to the new release, but not `gateway --join`. The gateway refuses queries, and says to install a release
that is installed and named already. That was so in two runs of two, and not in one where the gateway was added before the vote. If the release has changed the wire format, a short link would fail before the folder has joined, and `upgrade` skips such folders (read).

**Cause.** `prepare` in `cli/setup.py` asks only the node's own folder for its release, and that folder is new. Other commands look at the folders beside it.

**A fix to try.** Let a new folder take `release` and `programs` from a folder beside it in the same network.

**Test.** `tests/cli/test_old_commands.py::test_a_new_node_beside_one_that_has_switched_runs_its_release` is expected to fail.
