# An optional argument was lost to the schema's order

Status: partly fixed

Found by an independent tester, a model, with the script `optional_argument_is_lost_to_the_schemas_order`.

**How it showed.** Told to delete a path with `dry_run` true, SmolLM2 called `delete` with the path alone, and jurors passed it. The schema listed the optional `dry_run` first.

**Cause.** llguidance allows keys only in the schema's order, and so did our rules for models' own forms of call.

**Fix.** [Keys may come in any order](../keys-in-any-order.md), at any depth, and each listed one at most once. That page has the cost and the failed attempts.

**Tests.** `tests/models/llama/test_any_order.py`, which also compares the rules with another validator on seeded schemas. The script and its control hold.

**What is left.** An object is left to llguidance if it has over 63 keys, `patternProperties`, `minProperties` or `maxProperties`, lies in a tuple, or joins schemas that bear on each other. So is a whole schema with a reference by name, or with a part that nothing fits.
There the keys [keep the schema's order](grammar-fixes-brought-four-faults.md). `test_optional_keys_come_in_any_order_in_an_unusual_object` is expected to fail.
