# A host with one door hid lost jurors

Status: fixed

Script `host_with_one_door_hides_lost_jurors`. Found by an independent tester, a model.

**How it showed.** Among five people with two relays, two hosts froze. Queries were served for 34 s with three hosts left.

**Cause.** A relay owner's host has only the other relay for a door. A call counted towards a refusal only once two doors had made it, so this host counted as present until it was withdrawn, ten blocks later.
Any host with only one working door was the same.

**Fix.** [Half of a host's doors are believed, and so is any call that stays open for five blocks](../thirty-seconds-without-jurors.md). The script's last answers were then sent 14 to 20 s after the fault.

**Cost.** A host with one door or two has three blocks to answer a door's call, where it had ten. It is also asked for a sign of life as often as a host with five.

**Tests.** `tests/ledger/test_lost_jurors.py`, and `test_a_call_by_one_door_of_many_refuses_queries_once_it_has_been_open_for_five_blocks` in `tests/ledger/test_stalls.py`.
