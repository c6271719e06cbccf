# A request to think was dropped beside a system message

Status: fixed

Found by an independent tester, a model, with the script `thinking_is_dropped_beside_a_system_message`.

**How it showed.** With a system message, a tool or a schema, Granite got the same prompt whether thinking was on or off.

**Cause.** Its template reads the switch only while it writes its own system prompt.

**Fix.** A host finds the words that the switch adds to a bare chat. If the switch changes nothing in a request's prompt, it adds those words to the system turn. Granite then thought in all three cases.

**Cost.** Such a prompt is about 130 tokens longer. In our one trial with a tool, Granite thought, made the right call, and then made up the result in its text. Its own template never asks for a thought beside tools.

**Test.** `test_a_model_is_told_to_think_though_only_the_templates_own_system_prompt_says_so`. The script and its control hold.
