# A host kept each prompt that it declined

Status: fixed

**How it showed.** A tester, a model, found it. Hosts that declined prompts of 480 KB grew by 2.8 MB for each, and by about 280 MB in 75 s.

**Cause.** `busy = Busy(...)` and then `raise busy`: the frame held the error, and its traceback held that frame and all of its callers'.

**Fix.** The error is raised without a name. The same run now grows a host by 39 MB, of which 32 are the conversations that it keeps on purpose. We looked at every `raise` of a name, and every error that is put in a future, and found four more:

- A template's refusal of one form of a prompt, even when a later form was taken.
- The stand-in's search for an example of a schema.
- `fulfil` and `with_stack`, which carry errors between threads.
- Jinja, which adds frames to a traceback that hold their own error. Only the test found this one.

**Test.** `test_a_declined_prompt_is_freed_without_the_collector` and `test_an_error_keeps_no_prompt_until_a_collection`.
