# Codex CLI couldn't use a model with a strict template

Status: fixed

Script: `strict_template_refuses_codex`. An independent tester, a model, found it.

**How it showed.** Codex CLI begins with two developer messages and two user messages. Qwen3.5's template raises on a second
system message, so every request got a 400. Mistral's and Gemma 2's also refuse two user turns in a row, which Hearthnet
itself made of a result and the message after it.

**Cause and fix.** As for [the dropped system message](second_system_message_never_reaches_the_model.md). A template that
raises is treated like one that leaves something out, and is given joined, alternating turns.

**Test.** `tests/models/llama/test_templates.py`, whose conversations include Codex's.

**What is left.** Two real templates demand fields that no API has (`functions`, and a thought in every past turn). They
refuse by name, as before.
