# A new host took a retired model from its join file

Status: fixed

Found by an independent tester, a model, with the script `host_takes_a_retired_model_from_its_join_file`. 0.5.0 has it.

**How it showed.** After the founders had changed the only model, a host that joined with an older file loaded and saved the retired one. It was never listed, and then would not restart.

**Cause and fix.** The only model was taken from the file's roster. A host without a `model` now catches up first. In a halt it takes the newest roster that it can get, some seconds later than before.

**Test.** `test_the_only_model_is_the_networks_and_not_an_old_join_files`, which fails without the fix. The script holds.
