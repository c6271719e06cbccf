# Previews showed jurors prompts that had no tools

Status: fixed

A tester, a model, found it by reading. No release had it.

**How it showed.** An agent's last step often has a tool's result and `tool_choice: "none"`. No call can follow, yet five of eight simulated hosts were sent the prompt, where one needed it.

**Cause.** `expects_call` looked only at the last message.

**Fix.** It also needs tools.

The same reading found that two previews took both places of declined prompts, which were then not read while their queries returned. They are now counted apart.

**Tests.** `tests/audit/test_borrowed.py::test_no_juror_is_shown_a_tools_result_if_no_call_can_follow_it`, and
`tests/models/test_audit_line.py::test_a_declined_prompt_is_read_meanwhile_though_others_are_read_ahead`.
