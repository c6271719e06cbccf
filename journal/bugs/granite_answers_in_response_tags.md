# Granite's answers came in response tags

Status: fixed

Found by an independent tester, a model, with the script `granite_answers_in_response_tags`.

**How it showed.** With thinking on, the answer was `<response>Oslo</response>`, and the tag had all of it held for jurors.

**Cause.** Granite's template asks for those tags when it asks for a thought, and we knew only the thought's.

**Fix.** `Renderer` takes out a response tag that opens the answer, and then one that ends it, before stop strings and the hold-back see the text.
It does so only if thinking was asked for, on a model whose template has the tags, since another's may be the XML that its user wanted.
`calibrate` records that as the feature `response_tags`. Released descriptions can't change, so Granite 3.3 is also known by its vocabulary.

**Cost.** None known.

**Tests.** `test_granites_answer_loses_the_tags_that_its_template_asks_for` and `test_response_tags_are_text_unless_the_template_asked_for_them`. The script and its control hold.
