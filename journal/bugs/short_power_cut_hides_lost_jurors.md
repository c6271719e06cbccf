# A short power cut hid lost jurors

Status: fixed

Script `short_power_cut_hides_lost_jurors`. Found by an independent tester, a model.

**How it showed.** Four relays and three of six hosts were killed, and only the relays came back, so soon that blocks were under 20 s apart. Queries were served for up to 39 s with too few jurors.
In simulation, cuts that came every 15 s hid the loss for as long as they went on.

**Cause.** The ledger counts its jurors only after a halt of over a lease. A door that had restarted waited 12 s for its hosts, and then for a lease, before it called any.

**Fix.** [The doors' calls are in the first block after a restart](../thirty-seconds-without-jurors.md). The script's last answers were then sent 26.5 s and 0 s after the cut.

**Cost.** After a cut of under 24 s, a host that takes over 3.4 s to dial its doors again is called. Queries are refused until enough of those have answered, which takes a block or two.

**Test.** `tests/ledger/test_lost_jurors.py`.
