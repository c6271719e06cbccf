# An afresh recovery that was applied twice never committed

Status: fixed

Script: `afresh_recovery_applied_twice_never_commits`. A tester, which is a model, found it before 0.4.0 was released.

Two relays applied one draft with its signatures in different orders, and no block came. Recoveries were compared whole,
so each relay voided the other's certificates, and applying again erased votes. Both places now use `Recovery.same_draft`.

Test: `tests/ledger/test_given_up_blocks.py::test_one_afresh_recovery_commits_whatever_the_order_of_its_signatures`.
