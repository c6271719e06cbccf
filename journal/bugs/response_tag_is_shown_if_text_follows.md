# Granite's `</response>` was shown if it wrote on

Status: fixed

Script: `response_tag_is_shown_if_text_follows`. Found in 0.7.0 by an independent tester, a model.

**How it showed.** The answer was `no</response>`, and then an explanation.

**Cause.** The closing tag was taken out only at the very end.

**Fix.** It is also taken out at the end of a line, unless it closes a `<response>` of the answer's own.

**Test.** `test_granites_answer_loses_the_tags_that_its_template_asks_for`
