# The lab's checks excuse what the promises don't

Status: open

Known as K40. It has no script. These are gaps in `src/hearthnet/lab/checks/`: a run could break a promise in one of these
ways and still pass. We know of none that has.

| Check | What it lets through | Shown by a test |
|---|---|---|
| `right_answers` | A dropped host's wrong answer that completes at any time, if its gateway met a pause, a partition or a home link since the verdict. One second of pause excuses a completion 48 s later | Yes, all three |
| `verdicts_survive` | A node that has lost verdicts, for as long as it says that it isn't ready, even with no fault on its disk. It must have them again when the run ends | Yes |
| `bans_hold` | Queries that reach a banned host as it comes out of a pause or partition that began within 30 s of its verdict. An answer that names it is still caught | No |
| `completions` | A right answer that is disproved, if some cheat read the query and any cheat was banned from 30 s before it was sent until it ended | No |

The last two have no test because a history can't tell the breach from the innocent case. It holds a host's count of
queries, and not when each was sent. It says that a cheat read a query, and not which cheat. Both need more to be recorded.

**Scenarios.** No scenario of `hearthnet lab run` has a recovery, a restore from keys, a change of model, growth or a real
model. `hearthnet lab ledgersim` plays recoveries, restores and upgrades on the ledger alone, and
`tests/audit/test_changing_model.py` changes a model on whole simulated nodes. Neither is judged by these checks.

**Test.** `tests/lab/test_weak_checks.py::test_a_breach_is_noticed_beside_what_does_not_explain_it` is expected to fail. The
test before it shows that each of its histories is caught once the excuse is taken out.
