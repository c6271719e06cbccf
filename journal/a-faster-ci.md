# A faster CI

Partly replaced: the tests on real processes [now run by themselves](bugs/a-stalled-disk-stops-a-node.md).

**Problem.** CI took 18 minutes on 32 cores. It ran lint, the main tests and the real model's tests in turn, on 12 workers
that each took whole files. It never checked the guards.

All figures are from a shared and often overloaded AMD EPYC, one run each. CPU times there vary by a tenth or more.

## Where the time went

Each test of 0.4.0 was run with a note of its CPU, and of whether it started a process or opened a socket.

| Stage | CPU seconds before | After | By the clock |
|---|---|---|---|
| Environment | 60 | About the same | 66 s before, and 56 s on busier cores after |
| llama.cpp's build | 640 | 640 | It now overlaps the environment and the system's packages |
| Lint | 14 | 14 | 13 s |
| Simulated tests | About 4,000, from a sample | 2,000 | The longest test takes 34 s |
| Real tests | Not measured without bytecode | 900 | The longest takes 300 to 330 s, mostly waiting |
| Real model's tests | Not measured without bytecode | 570 | 105 to 120 s on nine cores |
| Guards | Not run | 430 | 117 s on nine cores |

That is about 4,600 CPU seconds, or two and a half minutes of 32 cores. So CI now takes as long as its setup and
`test_partitions.py`, which cuts real machines off for fixed times. Shortening those would weaken it.

On a clean clone of `8c759ae5`, with other tests running on six of the 32 cores, the whole took 7 min 44 s, in one run. That is 6,900 tests and 188 guards. The real tests were
the longest stage, at 411 s. A guard's check earned its place at once: a new rule had made an older guard's test pass without it.

## What each change gains

| Change | Gain |
|---|---|
| Remember signatures, by all arguments | A sample of 462 simulated tests took 271 s of CPU before, and 128 s after |
| Write bytecode, though the environment sets `PYTHONDONTWRITEBYTECODE` | A gateway's imports take 0.37 s, not 0.67 s, in every process. Collecting the tests takes 7 s, not 17 s, in each worker |
| Start the longest files first | xdist starts those with most tests first, so the five-minute test began last, about 90 s late |
| Give llama.cpp its own environment | Its build needn't wait for the other packages. The main tests never see it half installed |

## Telling real tests from simulated ones

Simulated tests may have every core only if they can't starve the real ones, and can't be failed by starving.
They run under `SCHED_IDLE`, their time limit counts CPU, and property tests have no deadline.
On nine cores, with the machine's load near 100, they took ten minutes and none failed for it.

| Option | Judgement |
|---|---|
| By folder | Wrong for most folders |
| Stop a test at its first socket, and run it again later | It needs no marks, but the long real tests would start late. Tried as a census: four files swallowed the exception and failed in other ways |
| A mark, enforced | Chosen. The use is noted and the test fails afterwards. It caught a new test within minutes |

Audit hooks see processes and sockets. Python 3.11.7 raised no event for a thread or a sleep, which we had assumed,
so those two functions are wrapped. What a library does when it is imported is ignored, or the blame would depend on the order of the tests.
Reading the clock is not detected.

## What failed

- The first cache failed two tests of memory. One walks a node's closures, and reached the cache through them. The other
  counts all allocations. The cache is now a global, and is bypassed while `tracemalloc` runs.
- Freezing the collector after collection cut its share from 11% to 6% of a sample, but not the total, so it was left out.
  The rest of the profile is flat: new BLS signatures 9%, their first checks 9%, Ed25519 9%, and no other function over 4%.
- Compiling llama.cpp under `SCHED_IDLE` took five minutes beside other idle work. It is back at `nice`.
- Simulated tests are not ordered by length. They end minutes before the real ones.

## The guards had rotted

The check crashed on a guard that was no `if`, and over 20 were on a `return`, an assignment or a loop. Trying mutations
until the test fails would prove nothing, since most break everything. So such a guard now says what replaces it.
Five were on an `if` that must be made true, not false. One test paused a host after its one-token answer had ended, and so
tried nothing. Another passed through a second check of the same rule.

CI skips the unchanged runs, which the suite makes anyway. It keeps one, since a broken copy of the source would fail
every test and look like success. A real test that fails from load looks like a noticed guard, so load can hide a rotten guard there.

## Under load

`test_streams_that_fill_the_pool_make_way_for_an_audit` assumed that three equal prompts begin in order. The queue
goes by estimates, which move with load. It now takes the order in which they began.

With the real tests, the real model's and the guards all on nine cores, none failed for load. Those two sets of tests then took
1,950 s of CPU, not 1,470 s. Nearest to the limit of 300 s were the grammar of 600 keys (209 s) and the calibration (185 s).

**Cost.** None in the product. A new test that uses real time needs one line.
