# The stand-in's JSON broke strict schemas

Status: fixed

Script: `standin_breaks_strict_schemas`. An independent tester, a model, found it.

**How it showed.** With `required` beside `allOf`, overlapping options of `oneOf`, or `format` with `maxLength`, the answer
didn't fit, and jurors passed it.

**Cause.** The writer lets an option's keywords replace those beside it, and looks at one keyword where several apply.

**Fix.** Its answers may never change, so the writer can't be mended. The gateway, and `hearthnet reference`, work out the
answer and check it with `models/fitting.py`. If it isn't known to fit, the request is refused.

**What was rejected.** Refusing such keywords in the writer, as the tester proposed. Inside an option or a tool, that makes it
try the next one, which changes a released answer. It would also refuse requests that had right answers, and mend only the
combinations that someone had thought of.

**Test.** `tests/models/test_strict.py` checks the answers to 1,500 drawn requests with the jsonschema library.

**Cost.** One schema may be refused with one seed and answered with another. A gateway hashes such a request's prompt once more.
