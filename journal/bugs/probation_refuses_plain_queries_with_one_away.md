# One reboot among five people failed a tenth of plain queries

Status: fixed

Script: `probation_refuses_plain_queries_with_one_away`. Found by an independent tester of this release's fixes, a model. It came with
[probation](one_liar_takes_all_queries.md), and 0.3.0 doesn't have it.

**How it showed.** Five honest people each ran a relay and a host, and one machine at a time was off for 15 s. 19 and 27 of 216 plain queries were refused at once.

**Cause.** Tool calls that lacked the dead juror ended undecided, and put honest hosts on probation. A plain query chose such a host, and only then its entries, which
left one live reader and one dead. That ended the whole query, by a line that was written for tool calls.

**Fix.** The query drops that attempt and goes on to another host. If there is none, it waits 10 s and not 3, in which the ledger withdraws the dead juror.

| In simulated time: each person lost in turn, three seeds | Plain queries lost, of 2,100 |
|---|---|
| Before | 108 |
| Going on to another host | 19 |
| And the longer wait | 0 |

**What we turned down.** Not counting a reader who seems to be away would need no wait. But colluding relays can make an honest reader seem so, and leave a cheat's friend alone.

**Tests.** In `tests/gateway/test_undecided.py`: `test_a_plain_query_goes_on_to_another_host_if_one_on_probation_has_too_few_readers` and
`test_no_plain_query_is_refused_when_one_of_five_people_is_lost_and_the_rest_are_on_probation`.

**Cost.** Such a query can start several seconds late, and one more host may have been sent its prompt.

**Later.** The script lost one query of 216 in one of four reruns. In 25 simulated runs, three of 1,000 were lost, with [the stricter rule for ties](a-tie-completed-answers-on-probation.md) keeping text back or not, and before it.
One had waited only 3 s, since the longer wait began only when a host on probation had been asked. It now begins whenever one is passed over: `test_a_plain_query_waits_for_readers_though_it_has_asked_no_host_on_probation`.

The other two ended as `no_verified_host`, and had nothing to do with probation. The two hosts that they could ask were full. Each attempt had one share turned away by a door and the other lost at the dead relay,
and no retry budget for more. It took two doors to call a host busy, so the attempt ended as a lost path, and the query used up its grace on an outage that wasn't one.
Now a first round whose every path has failed ends as busy if a door said so, and none called the host absent. The query then waits in the queue. One door gains nothing by the lie, since the attempt had failed anyway.
The same 25 runs now lose none of 1,000: `test_no_plain_query_is_left_without_a_host_when_one_of_five_people_is_lost`.
