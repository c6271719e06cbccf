# More unions that can't overlap were refused

Status: fixed

**Script:** `more_disjoint_unions_are_refused`. Found by an independent tester, a model, whose part was real models.

**How it showed.** A real model refused a `oneOf` of two ranges, of a date and `"never"`, of objects whose tag is a reference, and one that a
reference points into. 0.3.0 had answered all four rightly.

**Cause.** To keep [a strict `oneOf`](real_model_breaks_strict_schemas.md), hosts refused every one that they could not prove disjoint. This was
the second tester to find a proof missing, and there is no end to such proofs.

**Options.**

| | For | Against |
|---|---|---|
| Add ranges, formats and references to the proof | Each token still obeys the whole schema | Patterns, open objects and the next tester's cases stay refused, though nearly all their answers fit |
| Check the finished answer with the jsonschema library | Not our code | It has no limit on its work, and uses Python's regular expressions, on text that a host chooses |
| Check it with the stand-in's checker | It has a budget, and says when it doesn't know | It had to learn patterns, formats and `multipleOf` |

**Fix.** The third. Grammars read `oneOf` as `anyOf` again, the proofs are deleted, and the gateway checks each finished `response_format` and strict call
with `models/fitting.py`. A misfit gives `invalid_answer`, and such a call is not sent. The same check ends
[repeated keys](strict_min_properties_is_met_by_repeats.md), and catches a cheat's JSON that no audit drew.

A check ends after 200,000 steps. [What it can't decide](right_answer_fails_beside_a_one_of.md) was handled badly at first. Formats are told apart only by how their values begin.

**Tests.** `tests/gateway/api/test_misfits.py` (12 of its 35 cases failed without the check), `test_a_one_of_is_not_refused`, and
`tests/models/test_fitting.py`, which compares the checker with the jsonschema library on 9,000 drawn pairs. The test of real models' answers used to demand that
none failed, since overlapping unions were refused first. It now lets one fail only if that library finds it wrong, and right once `oneOf` is read as `anyOf`.

**Cost.** With options that really overlap, a request now fails after its answer was written, and only if that answer is wrong. At temperature 0 a retry fails
again. Every install needs RE2.
