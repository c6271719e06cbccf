# A relay gains 0.8 MB an hour

Status: fixed

Half of K25, seen in our own 97-minute run. It has no script. There were two causes: a cache that has a limit, and holes in the forwarder's heap.

**In simulated time** we traced Python's allocations in four relays and six hosts for 480 blocks. All that they gained was what their disks keep, and
the cache of checked signatures. That one takes 3.9 MB when its 8,192 entries are full, and the ledger process of a real relay levelled off then.

**On real processes** the forwarder went on growing, outside Python's objects. We ran 4 relays and 14 hosts with ten blocks and one epoch a second and
no queries, and asked the C library and SQLite what they held. These are one forwarder's megabytes, and the other three were alike:

| Block | In use, C heap | ... of it SQLite's | Free, C heap | Private | Free, after the fix | Private, after the fix |
|---|---|---|---|---|---|---|
| 100 | 14.3 | 0.3 | 0.8 | 14.2 | 0.4 | 14.4 |
| 2,700 | 15.2 | 1.0 | 2.8 | 18.1 | 1.6 | 17.4 |
| 5,800 | 15.2 | 1.0 | 3.5 | 19.0 | 1.7 | 17.7 |
| 9,800 | 15.3 | 1.0 | 3.9 | 19.6 | 1.6 | 17.8 |
| 15,800 | 15.3 | 1.0 | 4.3 | 20.3 | Not run | Not run |

**Cause.** What grew was free space. Each read from the ledger process asked for 64 KiB, and gave back all but the few hundred bytes that came. We infer that
other allocations then settled in those gaps, so that later reads needed fresh space.

**Fix.** The pipe reads into one buffer that it keeps, which costs 64 KiB at each end. From block 5,800 to 9,800, two hours at the usual pace, the forwarder gained
0.13 MB where it had gained 0.59. The rest is about what the cache of juries took for those 400 epochs, and that has a limit of 8,192 entries.

**Wrong guesses.** First the epochs of the last three minutes, until we saw their limit. Then SQLite's page caches, which follow the file's size: both stopped at block 2,400.

**Not shown.** A run of days, one under load, or another C library than glibc.

**Tests.** In `tests/relay/test_memory.py`, one sees that a short read takes no long buffer, and fails without the fix. The other counts every byte of simulated relays over 200 blocks. It passed
before too, and fails if a relay keeps one number a block.

**That test once failed by 22 bytes,** after other tests in one process. No relay had gained more. Two things in Python moved its figure, which was 10,100 to 11,000 alone and 12,766 after 48 tests:

- Tuples that earlier tests had freed were reused without being traced, and those that later took their place counted as growth. That was about 1,500 bytes.
- In Python 3.11 a `match` makes a new `"__match_args__"` string, which the cache of types' attributes keeps at a place that depends on its address. That was some hundreds either way.

The test now empties both first. It gave 10,993 twice alone, and 11,073 after each of two sets of tests. About 7,800 of that comes only once: an idle relay's first probe falls
in the measured time and sets up its tables, and heights pass 256, above which Python allocates each number.
