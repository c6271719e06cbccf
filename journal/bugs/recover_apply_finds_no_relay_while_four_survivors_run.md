# `recover apply` found no relay while four survivors ran

Status: fixed

An independent tester, a model, found this on real processes, with the script `recover_apply_finds_no_relay_while_four_survivors_run`.

**How it showed.** Five relays had joined within the epoch, and the six founding ones died. At the first newcomer, `apply` said that no relay answers.

**Cause.** The relay is stopped for that step, and the command took addresses from its checkpoint, which is up to an epoch old.

**Fix.** If none of those answers, it asks the relays that the relay's own store lists. `sign` holds no lock on a store, so a signer whose
node is stopped and as far behind must start it first.

**Test.** `tests/cli/test_recover_survivors.py`.
