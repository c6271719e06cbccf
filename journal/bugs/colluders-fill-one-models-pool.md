# Colluders could fill one model's pool, and drop its hosts

*Divided pools were replaced by [one pool for every model](../one-pool.md).*

Status: fixed

A tester, a model, found this by reading, and showed it on the real state machine. Release 0.4.0 has it too.

**How it showed.** A network of 190 members and four models grew to 536 within an epoch. Colluders were 78 of those, or 14.6%. They dropped 178 of
the 190 first hosts, for good. Fifty who joined in the same way passed 1 forged tool call in 46.

**Cause.** Once most members had no seat, each newcomer that kept it so was seated in every pool. That is every second one, and the ledger shows whose turn
it is. So colluders could get all 78 seats, beside the 47 or so that a pool had by lot. Each drop raised their share.

**A second cause** needs no growth. The odds of a forgery took a pool to be a fair sample of all members, which it is only on average. A member keeps its
model, so one pool's luck lasts. Of 300 sets of 30 colluders among 200, 9% beat 1 in 25,000 with two models, and 5% with four. The worst passed 1 in 652.

**Fix.** When most members have no seat, all who are present sit at once. So each pool then holds at least half of the members, and timing gains nothing. The odds
take everyone who sits in all pools to be a colluder, as far as there are any. Of the other colluders they give the pool its share, and three standard
deviations more. A pool draws over that less than 1 time in 1,000.

**Not chosen.** Seating each newcomer in one pool lets colluders who come first keep the seats that a young network gives out in all pools. Seating the one who has
waited longest only moves their turn to the front. Taking all colluders to be in every pool makes them 45% of it at noon, with three models.

**Cost.** With two to four models and 200 to 400 hosts, eight or nine jurors read a held answer by day, not six. With 39% present it is 22 to 24, not 14 to 18.
One model costs nothing.

**A third cause.** Colluders with spare invitations can keep only the guests that one pool drew. The others never count in the peak, which is of those present at once. Among 400 hosts they then passed
1 forgery in 1,600 with two models, and 83% with four. Averaging over the pool's draw can't help, since they choose it.

The honest still fall to pools by lot, so such a pool is larger. The odds now also take everyone present in it to collude, beyond the fewest honest members that the lot gives it, by three standard deviations.
That covers those who sit in all pools, whose own rule is gone. Luck alone must now beat both bounds. The lead by day goes from 8 to 10 among 200 hosts with two models, and from 7 to 8 among about 1,000. With four it goes from 9 to 19, and from 8 to 15.
Such colluders still hold that pool's juries. Two models [no longer divide the members](../two-models-one-pool.md).

**Tests.** `test_colluders_who_keep_only_the_guests_that_one_pool_drew_pass_no_more_forgeries`, `test_colluders_who_join_a_growing_network_pass_no_more_forgeries_and_condemn_no_one` and
`test_a_pool_that_drew_more_than_its_share_of_colluders_passes_no_more_forgeries`.
