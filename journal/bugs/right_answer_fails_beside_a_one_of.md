# Right answers failed beside a `oneOf`

Status: fixed

**Script:** `right_answer_fails_beside_a_one_of`. Found by an independent tester, a model, who reviewed [the gateway's check of schemas](more_disjoint_unions_are_refused.md), with which it came.

**How it showed.** Seven schemas that 0.3.0 answered always gave `invalid_answer`. Each had a `oneOf`, and somewhere else something that the check couldn't read: `\u` or a large count in a pattern, an
escaped reference, an anchor, or draft 7's tuples. Nested unions whose tag came last used up its steps, and a time passed for a URI.

**Cause.** "Don't know" was one value for the whole answer, and we failed it if the word `oneOf` was anywhere in the schema. We had guessed that the two would seldom meet.

**Fix.** There are two kinds of doubt now. A keyword that can't be checked is left to the grammar, and only a doubt that leaves two options of one `oneOf` standing fails an answer. The checker also learnt those
forms, and remembers what it found for each value and schema, so nested unions cost their size.

**Test.** The later cases of `test_json_is_finished_only_if_it_fits` in `tests/gateway/api/test_misfits.py`. Eight failed before.
