# A relay that was starting showed no verdicts

Status: fixed

It has no script. [The stricter checks](checks-excuse-too-much.md) found it in our own test of the kernel's partitions, on a loaded machine.

**How it showed.** Just after a restart, two relays' `/status` gave 0 verdicts, where they had shown 6. None was lost, and they said that they weren't ready.

**Cause.** The forwarder begins with the checkpoint's roster, and answered before its ledger process had read the blocks since.

**Fix.** A relay's `/status` waits for that, for up to 10 s. A later tester, a model, saw `/network` count an expelled host in that moment, so it
waits too, as do `/relays`, `/metrics` and the page. `/health` doesn't, since it says only that the relay isn't ready.

**Test.** `tests/relay/test_first_status.py`.
