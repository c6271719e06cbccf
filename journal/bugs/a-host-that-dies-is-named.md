# A host that dies in mid-answer is named to the entry

Status: no fix is possible

A tester, a model, found it by reading, and confirmed it on simulated nodes.

**How it shows.** An entry sees an answer break off. In five networks of 5 to 14 relays, its roster showed a call of that host, and of no other, 2.7 to 3.5 s later.
At the peak a host leaves every 12 s, so few others could be meant. If all left without warning, 1 answer in 4,800 would break so (computed). A turn that is sent to a host that has just died shows as much.

**Why it stays.** Everyone must learn promptly who is gone, or queries would be served without jurors. And the entry sees the frames stop and a new upload begin, unless there is cover traffic.

Promise 5 would let the call wait for up to 30 s, but only two or three other hosts leave in that time (computed). Nor would it help to leave the name out: anyone can run a gateway, and ask the hosts until one is silent.

**Test.** `tests/overlay/test_middles.py::test_the_ledger_does_not_tell_an_entry_whose_answer_broke_off`.
