# An optional argument was lost to the schema's order

Status: fixed

[Masks of the shape alone](../masks.md) have replaced this fix. The page tells of commit `25a1af8b`.

Found by an independent tester, a model, with the script `optional_argument_is_lost_to_the_schemas_order`.

**How it showed.** Told to delete a path with `dry_run` true, SmolLM2 called `delete` with the path alone, and jurors passed it. The schema listed the optional `dry_run` first.

**Cause.** llguidance allows keys only in the schema's order, and so did our rules for models' own forms of call.

**Fix.** [Keys may come in any order](../keys-in-any-order.md), at any depth, and each listed one at most once. That page has the cost and the failed attempts.

**Tests.** `tests/models/llama/test_any_order.py`, which also compares the rules with another validator on seeded schemas. The script and its control hold.

**A second step** wrote out what the first had left to llguidance. Each case failed before it.

| Schema | Now |
|---|---|
| `minProperties` or `maxProperties` | Eight of the 64 bits count the optional keys. This also showed a worse fault: under llguidance's lenient rule, a tool with `minProperties: 1` had to make up an unlisted key |
| 64 to 255 keys | Failed. We gave only the first 56 a bit, and models [repeated the others](five-fixes-to-answers-brought-faults.md) |
| `patternProperties` | Listed and matching keys come in any order. llguidance's rule stands beside ours, for keys that match nothing |
| A tuple, or a key that nothing fits | Written out. A later tester's `required_key_shuts_out_an_optional_one_in_a_tuple` holds |
| Many keys beside a union with `null` | Only a union of several objects now limits a schema's keys |

`test_counts_key_patterns_and_tuples_allow_just_what_fits` compares these with another validator. Our first counter was a rule of its own with no text. llguidance then never counted, and no such object could end.

**What is left.** A rule's state has 64 bits, so no such grammar can track more keys exactly, and a key's pattern can't be made to exclude a listed key.
[The manual](../../docs/models.md#tools-schemas-and-thoughts) lists the objects that still [keep the schema's order](grammar-fixes-brought-four-faults.md). One case of `test_optional_keys_come_in_any_order_in_an_unusual_object` is expected to fail.
