# A retirement invites a retry

Status: fixed

It has no script. An independent reader, a model, found it while reviewing changes to the lab. It was shown in the simulated world only.

**How it showed.** A query that was open when its model was retired ended as 503 `no_jury`, or as `answer_unchecked` if it was held. Both tell the client to ask again, and
the first says that service resumes by itself. `turnover` 1 to 3 had 17 such endings, 13 and 4, and passed.

**Why the checks missed it.** `50623e5` excused every failure of a retired model's queries from the vote's start, even of one sent before it. That was a new excuse, and wider than
its purpose, which was to set the 404s apart. Nor did any check ask that a retired model stops being served.

**Cause.** The gateway looked for the model only when a query arrived. Later it saw only that the model had no jurors.

**Fix.** Every failure of an open query passes through `Services.true_cause`, which now gives 404 `model_not_found` if the model has left the roster. `answer_disproved` is kept,
since it warns against text that was shown. The checks excuse only that 404: for the old model once the vote to retire it has begun, and for the new one until the vote to add it has ended.
A history doesn't say in which block a vote carried, so a 404 that came a few seconds early would pass. The new check `retirements_hold` lets no query be served that is sent a lease after the vote's end.

**Test.** `tests/audit/test_changing_model.py::test_queries_that_a_retirement_overtakes_end_as_model_not_found` got `no_jury` and `answer_unchecked` without the fix.
With the narrow excuse alone, `turnover` 1 to 3 broke `completions` by those 17 queries. With the fix, `turnover` and `switch` pass at seeds 1 to 6.
`tests/lab/test_checks.py` has five doctored histories for the excuse and the new check.

**Cost.** Only the ending changes.

**A second fix.** An answer still ran to its end before it failed, and a tester, a model, saw a whole one wait 40 s for its 404. A retirement is final, so open
queries now end with the block that has it. The test is `test_an_answer_ends_as_soon_as_its_model_is_retired`.
