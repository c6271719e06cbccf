# A command reached another node than the one it named

Status: fixed

Found by an independent tester, a model, with the script `pause_stops_another_host`.

**How it showed.** While a second host loaded its model, `status --dir` showed the first host's state under the second's id, and `pause --dir` paused the first.

**Cause.** `--http` is saved once a node runs, so the folder still named the default port. Nothing checked who answered there.

**Fix.** `Folder.ask` names its node in the header `Hearthnet-Node`, and any other node answers 421 before it acts. Checking the reply's id would come too late for a POST. A folder whose lock is free
asks no one, so its key goes to no stranger at its old port. `hearthnet chat` names its gateway too, since another may have a less private `cache`.

The script still failed after that, because `status` said that the host did not answer at the first host's address. That sent its owner to the wrong place, so the message now says that another node
has the address in its settings.

**Test.** `test_a_command_reaches_no_other_node_at_its_folders_address`, which fails on 0.5.0. The script and its control hold.
