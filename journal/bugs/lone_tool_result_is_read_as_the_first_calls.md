# A lone tool result was read as the first call's

Status: fixed

Script: `lone_tool_result_is_read_as_the_first_calls`. An independent tester, a model, found it.

**How it showed.** A turn called `balance(savings)` and `balance(loan)`, and only one call had a result. "9000 is the
savings" and "9000 is the loan" reached the host as one and the same request.

**Cause.** Call ids never leave the gateway, so a model knows whose a result is only by its place. The gateway sorted the
results that it had, and left no gap for the others.

**Fix.** `gateway/api/conversation.py` accepts a run of results only if it leaves no gap: it begins at a turn's first call, or
where the last run ended, and it reaches the latest turn with calls. Anything else is refused, naming the result's id field.

**Why not a placeholder.** It would put words in a tool's mouth, and change the stand-in's released answers. As far as we
know, OpenAI's and Anthropic's own servers refuse a call without a result, so clients don't send one in plain use.

**What stays allowed.** The first plan was "every call has exactly one result". That refuses histories that had been answered
rightly: missing results at the end, a result that follows a user's interruption, two assistant messages with a call each
before both results, and several results for the last call.

**Test.** `tests/gateway/api/test_tool_results.py`, on all three APIs.

**Cost.** A client that leaves out an earlier call's result gets a 400.
