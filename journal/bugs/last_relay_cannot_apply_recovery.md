# The last relay could not apply a recovery

Status: fixed

Script `last_relay_cannot_apply_recovery`. Found by an independent tester, a model.

**How it showed.** With one survivor, `recover apply` wanted that relay both stopped and answering.

**Cause.** It learned the halt's height only from other relays.

**Fix.** It also reads the relay's own store, and needs no other relay if this one is the only caretaker.

**Test.** `tests/cli/test_recover.py`.
