# A relay could not get its genesis back

Status: fixed

Script: `relay_cannot_get_its_genesis_back`. A tester, which is a model, found it before 0.4.0 was released.

`--join` failed on a relay that had lost its genesis, because comparing its store with the link read the genesis before it
was written. A folder with a store now gets the genesis first. A new folder still gets it last, so that a join which is
cut short leaves no network without its checkpoint.

Test: `tests/node/test_checkpoint.py::test_a_relay_gets_its_genesis_back_from_a_lower_link`.
