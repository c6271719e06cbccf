# Small errors of the schema check

Status: fixed

Testers, which are models, left these as leads, and none has a script. Each showed in a test before its fix.

| How it showed | Cause, and fix |
|---|---|
| 120 right calls of a strict tool with a `oneOf` ended in `invalid_answer` | Its patterns and references were read and charged again for each call, from one budget. Now a schema is read once for an answer |
| An `$id` in `examples` or `default` replaced a named schema, so right values failed and wrong ones passed | The check took every object for a schema. It now walks a schema as the grammar does. It also reads `id` in draft 4, and before draft 2019 ignores an `$id` beside a `$ref` |
| 1,001 letters perhaps fitted `{1,1000}` | Every count of four digits was left open, though RE2 takes that one |
| A recursive tool with another `$id` anywhere could refer only to objects, and so might never end | We gave up copying its root if "#" might mean something else. Now only the references under that `$id` are left alone |
| A required tool of type `["array"]` or `"null"` got a retryable `invalid_answer` | Only five spellings were refused with a 400 |
| `{"a": "x", "\u0061": 1}` passed for a string `a`, if the check ran out of steps | llguidance takes an escaped key for an unknown one, with its option for escapes on or off. An answer with such a key now fails if its check broke off |

**Cost.** The last also refuses a right answer that has an escaped key and is too costly to check. A stream has sent such a call by then, and ends in the error.

**Tests.** `tests/gateway/api/test_misfits.py`, `tests/models/test_fitting.py`, and the cases with a nested id in `tests/models/llama/test_grammar.py`.
