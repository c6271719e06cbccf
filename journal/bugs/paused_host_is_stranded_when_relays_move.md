# A paused host was stranded when relays moved

Status: fixed

Script `paused_host_is_stranded_when_relays_move`. Found by an independent tester, a model. The script now holds, and so does its control.

**How it showed.** After the relays had moved, a paused host could neither vote nor resume. In a case with no script, four hosts of six were paused, resumed, and paused again after the moves. They dialled the old addresses, so a restart of the relays halted the ledger.

**Cause.** A host had one follower for serving and one for resting. Each stood still while the other ran, and `/relays`, `/verdicts` and `/status` always read the first.

**Fix.** A host has one follower. A rest makes the links to its doors anonymous, and cuts its own queries' links. Its presence, juror and admission see the ledger through `host/duty.py`, which has no lease and tells of no block meanwhile. `Vigil` is gone.
We weighed having each duty look at the roster to see whether its host has left. But a host that starts paused is still listed, with its model unloaded.

**Cost.** None that we measured. A paused host followed the ledger before too, and now holds one roster, not two.

**Tests.** `tests/gateway/test_paused_hosts.py`. They use `Host.rest`, which is new, so it was the script that failed on 0.5.0.
