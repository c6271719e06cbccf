# With a piped join file, a new node ran another network's release

Status: fixed

Found by an independent tester, a model, who was given the fix of [a new node's release](new_node_starts_as_the_old_release.md), which had caused this. No release had it.

**How it showed.** Someone whose node was in a network of 0.9.0 added a gateway for one of 0.8.0, with `--join /dev/stdin`. It ran 0.9.0, and its next start would have been 0.8.0.

**Cause.** `network_of` in `cli/links.py` gave one answer for a text that it could not parse and for a source that it had not read, and `prepare` took both for the same network.
Also, a folder took its neighbour's `release` before it joined, so a failed join left that for whichever network came next.

**Fix.** A source that wasn't read leads to no hand-over. The node joins as the old release, takes its neighbour's programs if the network is the same, and switches once it sees that the network has. A folder takes nothing until it has that network's genesis.

**Cost.** A piped file that only the later release can parse is refused, and must be given by name. An https address is still fetched twice beside a node that has switched.

**Tests.** `test_a_new_node_that_joins_by_a_pipe_takes_only_its_own_networks_programs` and the two after it, in `tests/cli/test_old_commands.py`. The tester's script holds.
