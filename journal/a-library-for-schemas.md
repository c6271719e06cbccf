# A library for checking schemas

**Problem.** The gateway checks each finished call and JSON answer against its schema, with 210 lines of its own in `models/fitting.py`. A review suggested `jsonschema-rs`.
The check runs on the gateway's loop. The schema comes from a client, or from a tool server that it uses, and the value from a host. So the check must end soon on any pair.

**Trial.** `experiments/api/schema_library.py` gives both the same pairs. The library is 0.68.0, with its linear engine for patterns. Times are CPU time, of single runs.

| Pair | Size | `jsonschema-rs` | Ours |
|---|---|---|---|
| An ordinary tool | 83 B | 0.10 ms | 0.15 ms |
| `allOf` or `anyOf` that doubles 40 times | 2.7 kB | 1 ms | 2 to 3 ms |
| A union nested 20 deep | 650 B | 0.25 ms | 3.8 ms |
| `unevaluatedProperties` over 30 doublings | 2 kB | 1.4 ms | 2.1 ms, and unsure |
| 16 schemas that name each other | 7 kB | 1.8 ms | Gives up in 3 ms |
| A chain of 15,000 references | 713 kB | 1.1 s | Gives up in 0.14 s |
| 20,000 bounds on 50,000 items | 748 kB | **Stopped after 10 s** | Gives up in 0.76 s |
| 1,000 large patterns | 34 kB | **Stopped after 10 s** | Gives up in 0.06 s |

It has wheels for Windows and for both kinds of Mac, of 7 to 8 MB.

**Wrong guess.** We expected references or unions to take it exponential time, or a long chain to overflow its stack. None did. It is faster than ours on ordinary pairs, and knows more keywords.

**Choice.** Ours stays. The library has no budget, and a call can't be interrupted, so 34 kB would stop every stream of the gateway.

Two ways round that were not built. An estimate of the cost beforehand keeps our code for patterns, walks and formats, and rests on memoising that we saw but can't count on.
The library also says only yes or no, where a pattern that we can't read gives "perhaps", so right answers beside one would be refused. A child process with a timer bounds anything,
but whether an answer is finished would then depend on the machine's load.

**Cost.** None in time or availability, since nothing changed.
