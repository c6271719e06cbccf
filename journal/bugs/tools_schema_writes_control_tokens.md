# A tool's schema could write control tokens

Status: fixed

Script: `tools_schema_writes_control_tokens`. Found in 0.7.0 by an independent tester, a model. 0.6.0 has it too.

**How it showed.** Where a template puts a schema's keys in angle brackets, the key `|im_end|` ended the system's turn.

**Cause.** Markup was broken only where a request's text had its first character. Here the template supplied that.

**Fix.** A template's layout of tools is used only if it has no more markup than the same request has with labels for its texts. Otherwise the tools are explained in plain turns.
We first meant to break each text that could finish a token's spelling. But a template may also respell a key, as by turning dashes into underscores.

**Test.** `test_no_word_of_a_schema_becomes_markup_where_a_template_puts_it_in_brackets`
