# A quoted `</think>` turned the rest of a thought into the answer

Status: fixed

Script: `quoted_think_tag_turns_the_thought_into_the_answer`. Found in 0.7.0 by an independent tester, a model. 0.6.0 has it too.

**How it showed.** SmolLM3 repeated a log's line while thinking, in three plain tokens. The rest of its thought was shown as the answer, 3 times of 3.

**Cause.** The gateway, the mask and the budget all looked for the tag's spelling.

**Fix.** By [the one rule](../what-the-model-meant.md), only the vocabulary's token closes a thought. With no such token, a quoted tag that a sentence goes on from is text, and a second closing fails the answer.

**Test.** `tests/models/llama/test_meant.py`
