# A quoted `<tool_call>` forced a call

Status: fixed

Script: `quoted_call_tag_forces_a_tool_call`. Found in 0.7.0 by an independent tester, a model. 0.6.0 has it too.

**How it showed.** Asked to fix the spelling in a sentence with the tag, SmolLM2 stopped at the tag and called `delete_file`, 4 times of 4. Jurors passed it.
While fixing it we saw SmolLM3 make up a tool, `repeat_string`, where the old mask would have allowed only `delete_file`.

**Cause.** After any spelling of the tag, the mask allowed only a whole call of an offered tool.

**Fix.** By [the one rule](../what-the-model-meant.md), an optional call is masked only after the model has named an offered tool. The gateway takes a tag for text if it isn't the vocabulary's token,
or if a sentence goes on from it. Any other call that it can't read or place fails the answer.

**Cost.** A misspelt tool's name fails the answer, where it was corrected. A model with no token for the tag can make no optional call while the request quotes a call of one of its tools.

**Test.** `tests/models/llama/test_meant.py`

**What that left.** A later tester, a model, showed with `indented_quoted_call_is_still_called` that over twelve blanks before the quoted JSON hid its name again. Blanks there, escaped or not, are now passed over: `test_a_quoted_call_may_be_indented`.
