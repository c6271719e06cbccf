# A penalty over the whole context skipped the prompt

Status: fixed

Script `whole_context_penalty_skips_the_prompt`. Found by an independent tester, a model.

**Cause.** Penalties counted the answer's tokens, as OpenAI's do. `repeat_last_n: -1` was taken to mean that, but llama-server feeds its sampler the prompt too.

**Fix.** A request can name a window, and host and jurors then count the context's last tokens. Refusing the field would have been simpler, but Ollama's clients send a window of 64 with their
penalties. That is also the default, as in llama-server's `common.h`. The stand-in [counts only its answer](../unfreezing-the-stand-in.md).

**Tests.** `tests/models/llama/test_engine.py::test_a_penalty_over_the_whole_context_counts_the_prompt_and_jurors_agree`, and the window against a plain count in `tests/models/llama/test_sampler.py`.
