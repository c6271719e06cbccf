# One user's overload gets others' tool calls refused

Status: open

Seed 1500087 of `hearthnet lab run random` showed it on `540df6b0`: 50 of 473 queries failed beside another gateway's overload. On `ced62f8c` the seed passes with 12, and under 0.4.0 with 16.

**How it shows.** On eight simulated hosts, one gateway sends 15 tool calls a second for 40 s, and another sends one. In four seeds, 14 of the second's 160 calls are refused on `ced62f8c`. On `39dfa0c6` it is 19, and under 0.4.0 none.

**A regression, now undone.** This is K82. [For bursts](a-burst-ends-late.md), `5176f539` had doors compare their hosts' present counts, and `b19e1b0c` narrowed that rule. It doubled the light user's losses, and the test's mark hid that.
Doors have 0.5.0's rule again. These are the refused calls, of 40 on each seed.

| | Seeds 1 to 8 | Seeds 9 to 16 | Of 640 |
|---|---|---|---|
| 0.5.0 | 4, 0, 1, 9, 0, 11, 4, 0 | 1, 4, 5, 4, 0, 12, 10, 8 | 73 |
| `1278606f` | 14, 6, 16, 17, 0, 7, 9, 15 | 14, 3, 12, 9, 0, 7, 6, 3 | 138 |
| The same with 0.5.0's doors | 0, 0, 3, 0, 4, 15, 1, 19 | 5, 1, 0, 0, 3, 8, 0, 0 | 59 |

Any change moves the losses between seeds, so compare the sums. We didn't trace how the doors' rule led to the refusals, and tried no third rule.

**Cause.** Polls tell every gateway alike that jurors are full, whoever filled them. In that seed's trace the refusals come in waves of about 10 s.
The heavy user's calls wait behind its own, for up to half of their deadlines. The light user's are refused after 5 s.

**Why it stays.** That limit is what [ends an overload by many light users](tool_calls_stay_slow_after_overload.md#again-with-polls). We had a gateway with eight answers under way take two full replies of five as a full poll, and not three. The four seeds still refused 14 calls, so we didn't keep that.

**A cure that is not in.** The waves are the heavy gateway's, since each clear poll lets its whole queue in. [Holding it back](../holding-back-at-the-source.md#a-heavy-flow-of-tool-calls) ended these refusals, but no form of that passed all other tests.

**Test.** `tests/gateway/test_open_overloads.py::test_a_light_users_tool_calls_are_served_beside_one_users_overload` is expected to fail. It fails outright if more than a fifth of its 160 calls are refused, as 53 are on `1278606f`.
