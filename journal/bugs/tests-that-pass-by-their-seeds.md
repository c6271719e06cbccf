# Some tests pass by their seeds, or ask less than they did

Status: open

Found by models that read and reran the tests of 0.7.0. The [second reading](../tests-replaced-in-0-7-0.md) has the figures.

| Tests | Fault | What would mend it |
|---|---|---|
| `test_overload` | Its return after light users' overload failed on 10 of 24 other seeds, and is [fixed](../holding-back-at-the-source.md). Its tool calls must come to 74.07, and come to about 76 with a deviation of 3, so four seeds of twelve fail | Hosts are 98% busy, and could complete 80.5 at most. Only a longer window would narrow the spread |
| `test_checked_load` | It passes on its own seeds | Fix the product. It has an expected failure that demands more seeds |
| `test_hindrance` | It fails on seed 304 of 400, where no door finds a dead host for 15 s | Trace that seed |
| `test_branches` of real models | It was loosened after one failure that nobody could reproduce. A block that is wrongly shared with another salt need no longer fail it | Order its branches, and demand exactly one cold prompt again |
| Seven more, in the second reading | They ask less than before | Compare each with its old form |
| `test_partitions`, `test_processes`, and the short link's in `test_commands` | They fail at times on a crowded machine | [Stolen CPU is enough](../why-ci-fails-at-times.md) for the first two. The third is not traced |
