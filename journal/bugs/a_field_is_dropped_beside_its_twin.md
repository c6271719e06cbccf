# A field was dropped beside its twin

Status: fixed

Found by an independent tester, a model, with the script `a_field_is_dropped_beside_its_twin`.

**How it showed.** A tool was called despite `function_call: "none"`, and `repeat_penalty` was ignored beside `repetition_penalty`. The three switches for thinking overrode each other, and Anthropic's
`tool_choice` with a name and no type asked for nothing.

**Cause.** Each reader let its last spelling win.

**Fix.** One function, `agreed`, takes all the spellings of a parameter, and refuses two that differ by both their names. The two choices of tools are obeyed.

**Tests.** `tests/gateway/api/test_spellings.py`, which fails on 0.5.0. The script and its control hold.
