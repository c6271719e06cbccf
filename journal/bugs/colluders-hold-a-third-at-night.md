# Colluders could hold a third of the committee at night

Status: partly fixed

This is the shortfall behind X7 of [the documents that disagreed](documents-that-disagree.md). The threat model admitted it, but it was no known
issue and had no test. A model found that while settling the sentence.

**How it showed.** A network grows from 6 relays to 60, and all leave but the 15% who collude. They then had 9 of 27 seats. A test pinned that very
27 as the safe size. A third can halt the ledger, and is where its safety ends.

**Cause.** Usual can be two thirds of the peak, and the list may shrink to two thirds of usual. That is 44.4% of the peak, and 15% is a third of 45%.

**Fix.** The list also stays over three times 16% of the peak.

| Peak | Colluders' seats before | Now |
|---|---|---|
| 20 | 3 of 9 | 3 of 10 |
| 40 | 6 of 18 | 6 of 19 |
| 60 | 9 of 27 | 9 of 28 |

**What failed.** With 15% in the rule nothing changed, because the peak begins to fade at once, and 15% of 59.9 rounds down to 8. The extra point
lasts until it has faded by a sixteenth, which is over a night.

**Test.** `test_relays_that_leave_just_after_growth_do_not_hand_the_rest_a_third_of_the_committee`.

**Cost.** Where over half of the peak's relays go, and the averages are under three quarters of it, up to 4% of the peak more keep their seats while
absent. The ledger then halts a little sooner. A steady network's limit is as it was.

**Still open.** Where more relays are listed than there are seats, a lot can give a third to those who are just under it.
`test_colluders_never_draw_a_third_of_the_committee_at_night` shows that with 25 seats, and is expected to fail. To make it rare the list would have
to stay at about two thirds of the peak, and the absent who keep those seats would then halt the ledger whenever over half of the relays sleep.
