# A stale presence was taken for a running copy

Status: fixed

An independent tester, a model, saw a host that was restarted in a halt report `copied` for 100 s, once in five tries. It has no script. We did not repeat that run, but its likely cause gives the same in simulated time.

**Cause.** A presence that the earlier process had signed can commit after the new one's. Any sealing key that replaced ours was taken for a copy's.

**Fix.** It takes a second, different key. A copy that runs answers each displacement with a new one.

**Test.** `test_a_presence_that_an_earlier_process_left_on_its_way_is_taken_for_no_copy`.

**Cost.** A real copy is reported one displacement later.
