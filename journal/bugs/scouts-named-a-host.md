# After a short drop, scouts named a host to other relays

Status: fixed

K53. A tester, a model, found it by reading. It has no script.

**How it showed.** In simulation, among 16 relays, two of seven drops of 3 to 30 s had a host send signed transactions to three or more relays that were not its doors.

**Cause.** Its scouts could link before its doors were dialled again, and a follower sent transactions on any link.

**Fix.** A scout's link gets none for its first 10 s. By then the doors are back, and the scouts closed. Answering through a second relay would have needed a new message.

**Test.** `tests/overlay/test_scouts.py::test_a_short_drop_of_a_hosts_connection_names_it_only_to_its_doors`.

**Cost.** A host that can reach none of its doors answers a call 10 s later, and then still names itself. Scouts still see that some node has that address.
