# A founder's returning relay was not told that its tree was full

Status: fixed

An independent tester, a model, read that `seating.is_full` can refuse a founding relay that returns. We confirmed that on a roster, and not on real processes.

**The refusal stays.** It takes a tree with about 84% of the relays. If those who return were let past, a founder could leave, give the place to a guest, and come back with a quorum.

**The fault.** Such a relay's report named no cause or remedy, since its tree was looked for only in its invitation, and a founding relay has none.

**Fix.** The report finds a founder's tree by its operator, as the ledger does, and names the vote that lets it in. That costs nothing.

**Test.** `test_a_founders_own_relay_is_told_if_its_tree_has_no_room_for_its_return`.
