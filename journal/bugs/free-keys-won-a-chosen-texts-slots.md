# Free keys could win a chosen text's slots for good

Status: fixed

A tester, a model, found it in a simulation of the ring alone.

**How it showed.** A stranger joined as many uninvited hosts as an epoch admits, and kept those that led a slot of one text. Of its two slots they held 65% after an hour among 80 members, and 40% among 3,000.
After a day they held 90% or more (20 trials each). Those hosts would get that application's first turns.

**Cause.** A host can't choose its position, but a free key can be thrown away. A slot's key is public and lasting. The limit on uninvited hosts held over all slots, and not for a chosen one.

**Fix.** A slot's key first draws whether it goes to a member, by the same shares as before. Only hosts of that kind are ranked. Trying 200 keys among 40 members could win 80 of 100 slots, and now under a tenth.
A pool of members alone has the same slots as before.

**What is left.** A stranger can still win the tenth of slots that go to the uninvited, or more where members are under 30% of a pool.

**Test.** `tests/routing/test_slots.py::test_free_keys_cannot_be_tried_until_they_win_a_chosen_texts_slot`.
