# The lab's checks excused what the promises don't

Status: fixed

Known as K40. It has no script. A reader of `src/hearthnet/lab/checks/`, who was a model, found the first four gaps, and we
found the last two while closing those. A run could have broken a promise in any of these ways, and passed.

| Check | What it let through | Now |
|---|---|---|
| `right_answers` | A dropped host's wrong answer at any time, if its gateway had met a pause, a partition or a home link since the verdict. One second of pause excused a completion 48 s later | 10 s from the hindrance's end, and never over 30 s from the verdict |
| `verdicts_survive` | A node that had lost verdicts, for as long as it said that it wasn't ready | Each node keeps what it has shown. A relay keeps it through a crash too, but for the last second. Only a lost disk, or a follower's restart, sets one back |
| `bans_hold` | Any query that reached a banned host as it came out of a pause or partition | None that its user sent 30 s after the verdict |
| `completions` | A right answer that was disproved, if some cheat had read the query and any cheat was banned about then | Only if the cheat that was banned had been asked to answer it |
| `within_deadline` | Any pause of the gateway began the whole deadline again, even one that was over long before it | A pause counts only if the query is sent in it, or falls due in it |
| `outages_refuse` | A query that was served in an outage, if its answer lasted until the outage was over | It goes by the first text |

The third and fourth needed more to be recorded. A colluding host now notes, under its own id, each request that it is asked
to answer. An attempt of an older query that reaches a banned host late is still excused behind a pause, since promise 4 speaks
of new queries.

**What then failed.** Nothing that the old checks would have passed, in [the search](../scenarios-of-change.md#the-search) or on real processes. The gaps had hidden no bug that those runs meet.

**Scenarios.** K40 also said that none had a recovery, a restore, a change of model or growth. [Now they do](../scenarios-of-change.md). None has a
real model, since the checks compare each answer with a reference, and a real model's differs between machines.

**Test.** `tests/lab/test_checks.py` doctors a history for each row, which the old checks pass, and one for each excuse that remains.
One of those had to change: a gateway that was paused past a deadline was allowed a second after waking, and now has the usual 0.25 s.
