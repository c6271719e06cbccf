# Tokenizing holds a real host's event loop

Status: partly fixed

This is K19, a known issue of 0.3.0. It has no script.

**How it showed.** The largest prompts stop a host's event loop for about 2 s. And the loop waited without limit for the
helper process that tries schemas, so a stopped helper stopped the host for good.

**Cause.** The helper limited its own CPU time, which doesn't run while it is stopped or starved. And the scheduler needs a
prompt's tokens at once, to look in the cache and to name its wait or decline.

**Fix.** The host ends a helper that hasn't answered 5 s after its time, refuses that request, and starts another. The test is
`test_a_helper_that_never_answers_is_not_waited_for` in `tests/models/llama/test_compiler.py`.

**What is left.** Tokenizing. Moving it to a thread makes `generate` and `score` asynchronous for both engines, and for all
their callers. That was not attempted. Stopping once the context is full doesn't help where it matters, since the 2 s are for
prompts that fit a long context. `test_a_long_prompt_is_tokenized_off_the_host_s_thread` shows it, and is expected to fail.
