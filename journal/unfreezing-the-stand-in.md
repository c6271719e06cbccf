# Which of the stand-in's answers are frozen

**Problem.** Until 0.4.0, the stand-in gave every request its released answer, or refused it. So each field that a parser learned to read had to be refused for the stand-in.
Six modules of the API asked which model was meant, and Codex CLI could not be tried on the demo.

**Choice.** Only answers to chats of plain text are frozen. No parser knows the model now. These went:

- the refusals of namespaces' and formats' descriptions, `clear_at`, failed results, repeated call ids, empty turns and `repeat_last_n`;
- the refusals of a stop string inside JSON, and of cut JSON that quotes a call's tag, which only kept 0.3.0's mistakes from being put right;
- the rounding of past calls' numbers, and references that could not lead into a list.

A raw prompt is now continued. It is padded to a whole token in front, since padding behind it would stand between the prompt and its answer.

**What stays, and why.**

- A chat that ends in an assistant's message is plain text, and the first releases opened a new turn there. So 0.5.0 still refused it. It is [now continued](bugs/the-stand-in-opens-a-new-turn.md).
- Its penalties count only its answer. `repeat_last_n` shortens that, and -1 gives 0.4.0's answer. Counting the prompt would have changed it.

**Rejected.** A named version of the stand-in for each release would keep all the old code, and add more.

**No one is convicted for a changed answer.** A transcript names its rules, and those of 0.4.0 are no evidence
(`tests/audit/test_checked.py::test_no_answer_that_was_signed_under_the_last_releases_rules_convicts`).

**Cost.** None in availability: fewer requests are refused. A test that stored the stand-in's answer to a raw prompt, or to a tool without parameters, must store it again.
