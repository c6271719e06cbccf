# After a switch, a new node started as the old release

Status: fixed

Found by an independent tester, a model, whose part was the operator's tools.

**How it shows.** A volunteer's host has switched, and they add a gateway by the guide's two commands. The old `hearthnet` passes `network share` on to the new release, but not `gateway --join`. The gateway refuses queries, and says to install a release
that is installed and named already. That was so in two runs of two, and not in one where the gateway was added before the vote. If the release has changed the wire format, a short link would fail before the folder has joined, and `upgrade` skips such folders (read).

**Cause.** `prepare` in `cli/setup.py` asks only the node's own folder for its release, and that folder is new. Other commands look at the folders beside it.

**Fix.** Before a new folder dials anyone, the old program hands its command to the release that a node beside it runs, unless `--join` names another network. A text that it can't parse counts as the same network.
On joining, the folder takes that node's `programs` and `release`. So the old command starts it again later, and a node that is added while a vote waits is ready for the switch.

**What is left.** The fix is in the old program, so it first helps after the upgrade from 0.8.0. The changelog tells those who come from 0.7.0 what to do.

**Tests.** `test_a_new_node_beside_one_that_has_switched_runs_its_release` and `test_a_new_node_follows_only_a_node_of_its_own_network`, in `tests/cli/test_old_commands.py`. The tester's script holds.
