# An object in an older draft's tuple lost an optional key

Status: fixed

[Masks of the shape alone](../masks.md) have replaced this fix. The page tells of commit `25a1af8b`.

Script: `draft_7_tuple_loses_an_optional_key`. Found by an independent tester, a model. 0.5.0 has it.

**How it showed.** Zod's converters write a tuple as a list in `items`. An object in one came back without its `dry_run`.

**Cause.** [Keys in any order](optional_argument_is_lost_to_the_schemas_order.md) knew tuples only as `prefixItems`.

**Fix.** Both forms are written out.

**What failed.** We also wrote [listed arrays](listed_number_becomes_its_neighbour.md) as `prefixItems` under every draft. A long one is left to llguidance, which ignores that keyword under draft 7, so any 30 items passed. A test caught it. They now use `items`.

**Tests.** `test_an_older_drafts_tuple_has_keys_in_any_order` and `test_listed_arrays_of_any_length_cost_a_schema_none_of_its_spellings` failed before. The script holds.
