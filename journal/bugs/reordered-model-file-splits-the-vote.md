# A model's file with its keys in another order splits the vote

Status: fixed

A tester, a model, left this as a lead. Our test confirmed it.

**Cause.** A vote names an order by the hash of its bytes, and a model's `tolerances` are encoded in the file's order. The encoding can't change,
since models are hashed into networks.

**Fix.** `add-model` tries each order of the keys, joins the open vote with the most voters, and otherwise sorts them. Sorting alone would strand a
vote that an earlier release opened.

**Test.** `test_files_that_order_a_model_s_keys_otherwise_cast_one_vote`.
