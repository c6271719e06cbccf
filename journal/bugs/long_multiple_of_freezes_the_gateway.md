# A long `multipleOf` froze the gateway

Status: fixed

**Script:** `long_multiple_of_freezes_the_gateway`. Found by an independent tester, a model, who reviewed [the gateway's check of schemas](more_disjoint_unions_are_refused.md), with which it came.

**How it showed.** One request of 10 KB stopped its gateway for over ten seconds, twice. So did a pattern of 15,000 classes, each repeated no times.

**Cause.** Both were work that took no steps. A number of 4,000 digits was printed and parsed at each of 15,000 looks. A pattern was charged by its program, after the compiling, and this one's was nearly empty.

**Fix.** A number costs steps by its length, and no pair of value and schema is checked twice. A pattern is charged by its length and its classes before RE2 sees it. One that folds cases was not compiled at all, [at first](bundled_and_caseless_schemas_always_fail.md).

**Tests.** `test_a_long_number_costs_steps_by_its_length` and the patterns in `tests/models/test_fitting.py`.
