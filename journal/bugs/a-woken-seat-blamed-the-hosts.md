# A seat that woke in a halt blamed the hosts

Status: fixed

Found by a tester, a model, in a record of real processes under overlapping faults.

**How it showed.** Five of 13 relays were killed, and a sixth was paused for 29 s. Every host was up. Once the sixth woke, a gateway refused 17 queries as `no_jury`, and it and six hosts
told their owners to start more hosts. Nothing was served.

**Cause.** A seat that wakes asks hosts whether it has lost a block, and tells its followers that it waits for them. Enough seats that stayed in touch settle that too. But then it
never counted the hosts' answers again, and so went on saying that it waited until the next block.

**Fix.** A seat stops saying so when its doubt ends, whoever ends it.

**Test.** `tests/ledger/test_halt_causes.py::test_a_seat_that_wakes_in_a_halt_blames_no_hosts_once_other_seats_have_vouched`
