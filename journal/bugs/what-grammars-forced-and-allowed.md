# Grammars forbade a right string, and allowed values that can't be read

Status: fixed

These have no script. An independent tester, a model, saw each once on a real model.

| How it showed | Cause | Fix |
|---|---|---|
| Asked to copy `"Jos\u00e9"`, a model wrote `Jos\u007f\u007f` to its limit | By default llguidance allows `\u` only for control characters | Its option for all escapes is on. It leaves out strings with a pattern, and lone surrogates |
| A strict `date-time` had second 60, and a `date` year 0 | Its formats are wider than what Python or JavaScript can parse | Two more patterns, beside [the one for February](strict_date_may_not_exist.md) |
| A required tool whose parameters had type `array`, or `["object", "null"]`, gave "Ask again" | The grammar followed the type, and a call's arguments are an object | They always are. If no tool that must be called takes one, the request is refused |

**Tests.** Three in `tests/models/llama/test_grammar.py`, from `test_a_strict_time_has_no_sixtieth_second_and_a_date_no_year_zero` on, and `test_a_required_tool_that_takes_no_object_is_refused`.
