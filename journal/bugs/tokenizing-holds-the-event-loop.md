# Tokenizing held a real host's event loop

Status: fixed

This is K19, a known issue of 0.3.0. It has no script.

**How it showed.** The largest prompts stopped a host's event loop for about 2 s, and a slow schema for up to twice its 0.9 s. No frame, ping or finding left meanwhile. And the loop waited without limit for the
helper process that tries schemas, so a stopped helper stopped the host for good.

**Cause.** The scheduler needs a prompt's tokens at once, to look in the cache and to name its wait or decline. The helper limited its own CPU time, which doesn't run while it is stopped or starved.

**Fix.** A request with a schema, tools or over about 2,048 tokens is first *prepared* on a thread: its tokens, those of its shared parts, and its grammar. The host then calls `generate` as before, and
that finds the results. They serve that one call, so there is no cache for a stranger to time. Queries and audits each have a thread and a helper. Sizes of query take turns, as audits' lanes do, and
a 17th waiting query of one size is declined. A helper that hasn't answered 5 s after its time is ended and replaced.

**Wrong guess.** We had taken the cure to need an asynchronous `generate` for both engines and all callers. One step before it, which the stand-in skips, was enough, so no simulated run changes.

**Tests.** `tests/models/llama/test_preparing.py`, and `test_a_helper_that_never_answers_is_not_waited_for` in `tests/models/llama/test_compiler.py`. [The loop's longest turn](../what-one-request-takes.md) is now 0.05 s.

**Cost.** A second helper process for each model in memory. A request with tools is compiled before a busy host declines it. A host is still silent to the request that it is preparing, and other costly
requests wait for that one, so their gateways may try elsewhere.
