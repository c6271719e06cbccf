# An agent that rewrote its past lost its circle at most steps

Status: fixed

A tester, a model, found it with the `openai` client on 20 real hosts, by counting each host's findings.

| The client | Steps | Jurors that read it | After the fix |
|---|---|---|---|
| Sends its past back unchanged | 8 | 6 | 6 |
| Sorts the keys of a call's arguments | 8 | 19 | 6 |
| Replaces all results but the last two with a note | 10 | 20 | 6 |

So colluders were sure to read such a conversation, and got a new draw for a forgery at most steps. Each new circle also read it all again.

**Cause.** A [circle](../circles.md) follows from the conversation's salt. A request got an earlier salt only if it had that prompt and its answer unchanged, or 256 tokens of its own beginning.

**Fix.** A call's arguments are compared by their value. And a request that goes on from a call is also known by that call and the message before it, unless another conversation has had the same two.

**Options,** weighed by argument. Leaving results out of a turn's hash would not survive dropped steps or a new system prompt. Matching any earlier message and answer would link a resumed chat to another that also has "ok" and "Done."

**What is left.** A gateway's restart, an idle hour, or a summary in place of the last step brings a new circle. After a restart, two agents under way whose last steps are the very same can come to share a salt.

**Tests.** `tests/routing/test_conversations.py::test_an_agent_that_rewrites_its_past_keeps_its_salt`, and those beside it.
