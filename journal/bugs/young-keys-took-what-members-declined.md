# Young keys took what their own checks made members decline

Status: partly fixed

A tester, a model, found it by giving 0.4.0 and its successor the same simulated load. It was never released.

**How it showed.** Six members and 14 honest uninvited hosts served 30% of the peak's load, with prompts of 1,000 tokens. The uninvited gave half of the answers, where they had given a sixth, and endings came
up to a minute later. An upgraded network begins so, since all its uninvited hosts have [new keys](../ageing-keys.md).

**Cause.** Three or four members read each answer of a new key, ahead of their own prompts. So they declined more queries. Those went to the quickest spare, which was an idle uninvited host, and so caused more
readings. The rule that passes over young keys acts only once half of a case's jurors are behind.

**Fix.** A new or young key is a spare only if the sample has no other host. It keeps its share of first draws, by which it ages.

| Load, and prompt | Version | By the uninvited | p99 to the end | Refused |
|---|---|---|---|---|
| 30%, 1,000 tokens, three seeds | 0.4.0 | 15 to 20% | 9 s | 0 |
| | Before | 41 to 51% | 27, 80 and 84 s | 0 |
| | After | 17 to 20% | 14, 15 and 19 s | 0 |
| 60%, 1,000 tokens | 0.4.0 | 25% | 9 s | 0 of 979 |
| | Before | 47% | 108 s | 350 |
| | After | 19% | 28 s | 177 |
| 160%, 50 tokens | 0.4.0 | 39% | 9 s | 0 of 818 |
| | Before | 44% | 44 s | 16 |
| | After | 24% | 20 s | 124 |

**Cost.** The last rows show it. Where prompts are short, a new key does relieve members, and past the peak's load more queries are now refused while such hosts idle. Neither version carries what 0.4.0 did until
the keys are old or invited.

**Tests.** `tests/routing/test_router.py::test_a_young_key_takes_what_others_decline_only_if_no_other_can`.
`tests/gateway/test_checked_load.py::test_a_club_with_many_new_keys_serves_three_fifths_of_the_peak` refused 100 of 472. Of 717, it now ends 9 as `answer_unchecked`, 5 as `overloaded` and 3 as `deadline_exceeded`, and is expected to fail.

In 0.7.0 its seed passes, as do five of seven others. Seed 2 loses 2 queries and seed 3 loses 40, so the bug stands, and the test has seed 3 too. We did not run those seeds on earlier code.

Seed 5 then failed again. Of seeds 1 to 8, `46e39e62` fails two and loses 42 queries, and a later commit fails five and loses 25. So the expected failure now asks for all eight. The late endings that we traced had waited three minutes for jurors, and we found no cure.

## Never a spare: better on the known seeds, and worse on fresh ones

After other changes, seed 3 lost 40 of 717 queries, one more than `test_a_club_with_many_new_keys_loses_at_most_one_query_in_18` allows. New keys still wrote about a third of the answers, as spares once the few members had declined. So we had a query wait for a member instead.

| Queries lost | Seeds 1 to 8 | Seeds 11 to 16 | Hearings a run |
|---|---|---|---|
| As it was | 43 | 0 | 1,000 to 2,800 |
| Never such a spare while a member can be waited for | 32 | Not run | 800 to 1,000 |
| ... unless that member's queue is over 3 s | 60 | Not run | 1,100 to 2,300 |
| ... unless it has wasted 3 s (`experiments/routing/checked-hosts-are-no-spares.patch`) | 20 on seeds 3 and 5 | **148** | 800 to 1,400 |

It halves the jurors' work, and looked like a cure on the seeds that we had. But it refuses queries that idle hosts could have written, so we dropped it. Seed 3 lost 33 once [retries backed off](retries-deepen-an-overload.md), which is chance and no cure.
That test passes by its seeds, and the expected failure beside it is the true state.
