# One person had a founder banned through an uninvited host

Status: fixed

Script: `one_person_drops_a_founders_hosts_through_an_uninvited_one`. Found by an independent tester of this release's fixes, a model. 0.3.0 has it too.

**How it showed.** One person's four hosts were a whole jury, and failed a host that another founder had started without an invitation. It was dropped, and the founder's founding host with it.

**Cause.** [One person's word](../one-person-needs-a-second.md) may drop the uninvited. We had asked that of the accused alone, and a drop bans its operator.

**Fix.** It must hold of every member that the operator runs. Otherwise the host is suspended.

**Test.** `test_one_person_bans_no_other_founder_through_its_uninvited_host` in `tests/ledger/test_framing.py`.

**Cost.** Where one person is the whole jury, another's uninvited cheat is suspended, and not dropped.
