# The stand-in refused answers that fitted

Status: fixed

**Script:** `standin_refuses_answers_that_fitted`. Found by a tester of this release's fixes, a model.

**How it showed.** It refused `unevaluatedProperties: false`, draft 4's exclusive bounds, and a `oneOf` with a `pattern`,
though its answers in 0.3.0 fitted them.

**Cause.** [Its new check](standin_breaks_strict_schemas.md) refuses on any keyword that it doesn't know.

**Fix.** It knows the first two. A `pattern` stayed unchecked at first, since a requester's regular expression can take any time in
Python's engine. It is now matched by RE2, whose time is linear, and charged to the request's budget by the size of its program. That size decides
a refusal, so RE2's version is pinned: a juror that refused what its host had answered would fail it.

**Test.** `tests/models/test_strict.py::test_an_answer_that_fits_is_not_refused`. It used to pass with 9 refusals of 10, and now allows
only those of answers that are wrong.
