# A colluding entry and reader link a query

Status: open

K30, known from the threat model. It has no script.

**By timing.** An entry sees the address and the times of a query's frames, and a reader knows those times. With 15% colluding they link 5.2% of queries. Nothing was built against this. Hiding it takes cover traffic, or delays
that are long beside the gaps between queries, and a reader can mark a stream with pauses of its own anyway. Text would no longer flow as from a local model. `entries` and `proxy` close it for a user who has a first hop to trust.

**In a small network,** until [one rule](../one-rule-for-paths.md) closed it in 0.5.0. Under 30 relays, an operator who runs one of a gateway's six entries may read those of its prompts that other entries carry: 5 of 14, among twelve people who each run a relay and a host.
We tried the rule of large networks there, with six plain queries and six tool calls at each size:

| People | Plain | Tool calls |
|---|---|---|
| 6 | All refused | All refused |
| 8 | Served | All refused |
| 12, 20 | Served | Served |

At twelve that leaves five jurors for the five passes that a held answer needs, so one absence would refuse it. The limit of 30 could probably come down to about 20. That was not tried under faults.

**Tests.** Expected to fail, in `tests/lab/test_known_leaks.py`: `test_an_entry_and_a_reader_cannot_link_a_query_by_its_timing`.

**Measured again for 0.7.0,** in simulation, once each with `--seed 8101` at commit `85cfde30`. In `hearthnet lab run linking`, an entry and a reader colluded on 5.3% of 4,040 queries, and their timing linked 4.4%. One path linked 0.09%.
There and in `drift`, 40% of users had a colluding entry. 62% had had one after a day, and 78% after a week. The manual had 37, 58 and 74%, from an earlier release and another seed.
