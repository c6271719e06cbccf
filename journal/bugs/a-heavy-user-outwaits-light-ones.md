# One user's overload gets others' tool calls refused

Status: open

Seed 1500087 of `hearthnet lab run random` showed it on `540df6b0`: 50 of 473 queries failed beside another gateway's overload. On `ced62f8c` the seed passes with 12, and under 0.4.0 with 16.

**How it shows.** On eight simulated hosts, one gateway sends 15 tool calls a second for 40 s, and another sends one. In four seeds, 14 of the second's 160 calls are refused on `ced62f8c`. On `39dfa0c6` it is 19, and under 0.4.0 none.

**It has got worse since 0.5.0.** Of 40 calls on each of seeds 1, 3 and 8, that release refuses 4, 1 and 0. `5176f539` refuses 18, 21 and 20, or 0, 3 and 19 without its change to doors' limits.
`a0b32e3a`, which narrows that change, refuses 14, 16 and 15. These are the worst three seeds of eight, and no fix was tried.

**Cause.** Polls tell every gateway alike that jurors are full, whoever filled them. In that seed's trace the refusals come in waves of about 10 s.
The heavy user's calls wait behind its own, for up to half of their deadlines. The light user's are refused after 5 s.

**Why it stays.** That limit is what [ends an overload by many light users](tool_calls_stay_slow_after_overload.md#again-with-polls). We had a gateway with eight answers under way take two full replies of five as a full poll, and not three. The four seeds still refused 14 calls, so we didn't keep that.

**Test.** `tests/gateway/test_open_overloads.py::test_a_light_users_tool_calls_are_served_beside_one_users_overload` is expected to fail.
