# The stand-in refused answers that fitted

Status: partly fixed

**Script:** `standin_refuses_answers_that_fitted`. Found by a tester of this release's fixes, a model.

**How it showed.** It refused `unevaluatedProperties: false`, draft 4's exclusive bounds, and a `oneOf` with a `pattern`,
though its answers in 0.3.0 fitted them.

**Cause.** [Its new check](standin_breaks_strict_schemas.md) refuses on any keyword that it doesn't know.

**Fix.** It knows the first two. A `pattern` is still not checked, since a requester's regular expression can take any time
in Python's engine.

**Test.** `tests/models/test_strict.py::test_an_answer_that_fits_is_not_refused`, whose case with a pattern is expected to
fail.
