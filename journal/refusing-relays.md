# Refusing the relay that takes a tree over 70%

**Problem.** A tree with over 70% of the relays gets a third of the seats, since [colluders must not](single-seats.md). [A second reader](forks-and-lost-verdicts.md#a-second-reading), a model, noted that nothing demands such a roster:
the ledger could refuse that relay, unless the founders exempt the tree. It already does so at 84%, where a tree would get a quorum, if the founders have voted for nothing else. We tried two such rules. **Both lost.**

- **Always:** any relay that would take its tree over 70% is refused, unless the tree is exempt.
- **Without a vote:** the same, with today's exceptions. It doesn't apply beside under two other relays, after a grant of quota, or where `founder_quota` is set.

`experiments/committee/refusing_relays.py` runs them on the state machine. Each cell has the relays that are refused, and the tree's seats.

| Founding relays, and what one founder does | Today | Always | Without a vote |
|---|---|---|---|
| One. Invites 3 | 0; 4 of 4 | **3**; 1 of 1 | 0; 4 of 4 |
| Two, as in the guide's club of five. Invites 4 | 0; 3 of 4 | **3**; 2 of 3 | 0; 3 of 4 |
| Four, as in its club of six. Is granted 30, and invites them | 0; 13 of 16 | **24**; 1 of 4 | 0; 13 of 16 |
| Four, among 60 founders. Invites 14 | 0; 4 of 7 | 8; 1 of 4 | 8; 1 of 4 |
| The same, grown before the rule. Five are off for a night | 0; 4 of 7 | **5**; 4 of 7 | **5**; 4 of 7 |
| Four. Invites 6, and then another founder's relay leaves | 0; 2 of 4 | 0; **2 of 4** | 0; **2 of 4** |

**It breaks networks that follow the manual.** The first three rows are what the founder guide says to do. Under the first rule, a club with one relay can't add a second without a vote, and its founder keeps all the seats anyway.
Under either, an upgraded network loses each of a large tree's relays that is off for long enough to be unlisted, and gains nothing by it. Members who return can't be spared, or a tree would enrol its relays in turns and then start them all.
Stored ledgers are no obstacle, since blocks replay by their effects.

**It doesn't close the case.** A share also grows when others leave, which no refusal prevents. With under four trees, one always has a third. And a third can come below 70%: trees of 40, 20, 3 and 2 give each large one 13 of 31.

**Where it works, it hands that third to colluders.** The fourth row is the one gain. There 18 people want to run relays, and two of them may collude. In one world the large tree is one person, and refusing eight of its relays saves the ledger.
In the other it is fifteen honest people, and the two run other founders' relays. They have 2 of 7 seats today, and would have 2 of 4, which forks the ledger. The applications are the same in both. Only the second world is within
the assumption that 15% collude, so that is the one to protect. Counting colluders among the listed alone would hide this, since the ledger itself would have turned the honest ones away.

What is left is the choice of whom to trust, which founders make when they invite. `status` names a tree that has a third. The test is `test_one_founders_default_invitations_buy_no_third`, which is expected to fail.
