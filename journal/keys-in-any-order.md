# Keys in any order

[Masks of the shape alone](masks.md) have replaced this design, and keep its parametric rule. The page tells of commit `25a1af8b`.

**Problem.** llguidance allows an object's keys only in the order of their schema. A model that writes one key
[loses every optional key that is listed before it](bugs/optional_argument_is_lost_to_the_schemas_order.md).

| Option | For | Against |
|---|---|---|
| List required keys first | Five lines | Two optional keys can still shut each other out |
| An `anyOf` of every order | Stays within JSON Schema | 720 options for six keys |
| Any keys in the grammar, and a check by the gateway | Simple | A missing or repeated key fails the whole answer |
| A parametric rule, with a bit for each key | Exact, and of linear size | We must write out all that leads to an object. At most 63 keys |

**Choice.** The last, in `models/llama/any_order.py` and `containers.py`. It writes out objects, arrays, unions, local references and plain strings, and leaves other values to llguidance.
An object that it can't write out gets the first option, and so does a schema whose new rule doesn't compile. So no schema is refused for the change.

Equal parts share one rule, even between tools. On a busy machine, in CPU time, once each:

| Tools, and keys in each | Trial compile before, ms | After | Each token before, µs | After |
|---|---|---|---|---|
| 1, 7 | 2 | 4 | 27 | 30 |
| 30, 7 | 17 | 13 | 29 | 31 |
| 500, 7 | 367 | 227 | 81 | 75 |
| 50, 61 | 222 | 132 | 31 | 49 |
| 512, 21 | Refused | 451 | | 53 |

**What failed first.**

- Keys that the schema doesn't list could come before the required ones. SmolLM2 then ran to its limit of 100 tokens in 19 of 30 calls, against 2 before. They now wait for the required keys, which gave 2 again.
- A comma could follow the last key that there is, and then nothing could. Tests with random weights found that.
- Unlisted keys were part of the recursion, so an object of 3,000 broke llguidance's limit on a row. They are now a plain repetition.

**Cost.** Keys no longer come in the schema's order unless the model keeps it. A schema that lists `reasoning` before `answer` doesn't force that order.
