# A flooded gateway keeps hundreds of megabytes

Status: open

This page is of commit `25a1af8b`. Its second cause, the record of readers, is gone, and [memory now levels off](../a-gateways-cpu-and-memory.md#memory). The first was not measured again.

A tester, a model, saw a gateway end a run of `every_promise` with over 150 MB. The manual said that a gateway grows by about 40 MB.

**How it shows.** We rebuilt that script's three floods on real processes, with 6 relays and 8 hosts on two cores. A round has 1,200 prompts of 2 KB, 1,200 more whose clients hang up, and 100 of 100 KB.

| After | The start | One flood | Round 1 | 2 | 3 | 4 | 5 | 6 | 7 | Two calm minutes |
|---|---|---|---|---|---|---|---|---|---|---|
| Resident MB | 79 | 151 | 192 | 227 | 253 | 269 | 285 | 299 | 328 | 328 |

**Cause.** There are two. The process doesn't give back what its open queries took at the peak: in a second run, under `tracemalloc`, only 19 MB of new Python objects outlived the first round.
And the [record of readers](../who-has-read.md) keeps a week's rows in memory, so that figure rose to 30 and 52 MB in two more rounds. A new prompt of 2 KB adds these rows, measured over 200 in simulation:

| Table | Rows | Bytes | At its limit, computed |
|---|---|---|---|
| Hashes | 8 | 2,300 | 94 MB |
| Sides, each with four sets | 3 | 3,700 | 202 MB |
| Samples | 2 | 1,350 | 56 MB |

So that growth ends after about 55,000 new prompts in a week. We did not run a gateway that far.

**What helped.** Records now [share their sets](used_gateway_freezes_every_two_minutes.md), so a prompt takes 4.5 KB. The script `gateway_grows_for_a_week` still fails, with 154 MB in place of 208.

**What is left.** Lower limits would forget readers within the week, which is a leak. Rows could be packed, or read from the disk, but open queries share each `Sides` and change it in place, so that is no small change.

**Test.** `test_a_week_of_40_000_new_prompts_takes_under_40_mb` is expected to fail, and fails outright over 10 KB a prompt.
