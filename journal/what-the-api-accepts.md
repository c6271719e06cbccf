# What the API accepts

*In part replaced: [one rule](fields-that-ask-for-nothing.md) drops or refuses a field, now inside messages too.*

*The code, scripts and commands named here are those of commit `707f28b`.*

**Problem.** Clients send far more than a host can honour in a way that jurors can check. Ignoring a field gives a wrong answer
with a 200, and refusing one can make a whole client unusable.

**Parameters are strict, and messages are not.** An unknown parameter is refused by name, as OpenAI does. An unknown key on a
message is dropped, because clients echo their own objects back (`parsed`, `annotations`, `index`). The few keys that would shape
an answer, such as `images`, are refused. A value that asks for nothing, such as `n: 1` or a penalty of 0, passes. A test walks
the official client's own parameter lists, so a new parameter there can't be ignored unnoticed.

**`json` and a small reader, not typed `msgspec` structs.** The rest of the project decodes with msgspec, which is faster. But it
rejects NaN and half a surrogate pair as bad syntax at a byte offset, and those are what Python and JavaScript clients really
send by accident. `json` lets them through to a reader that knows the field's name. The price is per message: parsing was 35% of
the gateway's CPU on a request of 2,001 messages, and 4% on a short one.

**Wrong guess: the Responses API could be stateless.** The first version refused `previous_response_id` and item references, and
passed every recorded request shape. Those were all first turns. Run for two turns, Vercel's SDK failed with its default settings,
because it sends the last answer as a reference. Responses now stay in memory, within a fixed size. That made an id a key to a
conversation, so the list of recent queries shows only the end of each id.

**A cut answer is `incomplete`.** The stand-in always runs to its limit, so the official Python client's `get_final_response()`
and the Agents SDK raise on its plain answers. Calling them `completed` would please both and show a cut answer as whole.

**Showing what left is off by default.** Users should be able to see what their tools tell hosts. But without a key every account
on the machine can call the gateway, and a list of prompts would let each read the others'.

**Spellings.** About 45 variants of a request body for each endpoint (encodings, line ends, number forms, damaged JSON) gave the
same answer or an error with its cause. Only changed text changed the answer: decomposed accents and no-break spaces reach the
model as they were sent, on purpose.
