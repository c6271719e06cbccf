# A new node started itself for ever if the named program was overwritten

Status: fixed

Found by an independent tester, a model, who was given the fix of [a new node's release](new_node_starts_as_the_old_release.md), which had caused this. No release had it.

**How it showed.** After a switch, the later installation was overwritten by the old release. An owner with two nodes added a third. It printed nothing, and used 56 s of CPU in a minute.

**Cause.** `prepare` in `cli/setup.py` tried each neighbour's program. The first try used up the note that the process had been started as that release, so the second started it again.

**Fix.** It tries one neighbour's: the first in that network whose program can be run.

**Tests.** `test_a_new_node_starts_an_overwritten_program_once_however_many_nodes_name_it` in `tests/cli/test_old_commands.py`. The tester's script holds.
