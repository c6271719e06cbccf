# A request to warm the cache was answered

Status: fixed

A tester, a model, whose part was the clients, found it with the script `prewarm_is_ignored_and_an_answer_is_written`.

**How it showed.** OpenAI's client documents `prompt_cache_options.prewarm` in `/v1/responses` as filling the cache with no output. Hearthnet wrote a whole answer, which could be a tool call.

**Cause.** The whole object was listed as harmless, by its name.

**Fix.** That field is refused by name, with the advice to ask for one token.

**Left as it is.** The tester also named `reasoning.context: "all_turns"`, and a tool's `output_schema`. Chat templates have no place for either, and the manual says that earlier thoughts are left out. Refusing them would stop agents that work today.

**Test.** `test_a_request_that_should_only_warm_a_cache_is_refused_and_not_answered`.
