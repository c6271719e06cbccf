# The holdback searches, and does not parse

*Its list of spellings is replaced by [only plain Markdown](only-plain-markdown.md).*

*The code, scripts and commands named here are those of commit `707f28b`.*

**Problem.** An image or a tool call in an answer can tell a host's accomplice the user's address, so it must wait for two
jurors. Holding too little leaks. Holding too much stops the stream, costs two audits and shows the prompt to two more readers.

**Rejected: parse the Markdown, and exempt code.** The gateway doesn't know the client's renderer, and renderers disagree on
where a fence, a comment or a tag ends. A host need only find one disagreement. Even "a tag ends at `>`" is wrong once Markdown
strips the `>` of a quoted block from the middle of a tag.

**Measured:** the share of 1,200-character pieces that each rule holds (`python experiments/holdback_rules.py FOLDER SUFFIX`).
Source files stand in for answers about code. Every rule also holds `![`.

| Text | Pieces | Any tag | Any tag with an `=` | Chosen |
|---|---|---|---|---|
| Python (asyncio) | 265 | 2.6% | 0.4% | 0.0% |
| C++ (libstdc++ headers) | 2,857 | 79.4% | 10.2% | 0.0% |
| TypeScript (the OpenAI client) | 1,194 | 53.7% | 2.0% | 0.7% |
| Markdown of npm packages, with real badges | 357 | 21.0% | 11.2% | 3.9% |

**Choice.** Name the elements that load, and the few attributes that load on any element. Once a tag has begun it never counts as
closed. Every trigger has a greatest length, and a gap too long to see across counts as a trigger, so 64 characters of context
are enough and time is linear.

A list can miss something. So a test gives Chromium every combination of some 50 elements and 20 attributes that the holdback
lets through, and fails if one loads. It notices when `background` is taken off the list.

**The cost that remains** is `![` in Rust (`vec![`, `#![`): 4 of only 10 pieces of Rust were held. Waiting for `](` or a
reference definition would spare those, but the definition can stand in an earlier turn, which some tools render in the same
document. Privacy won.

**Not covered:** links, which some chat apps preview; markup that a client builds by decoding JSON escapes; and agents that
invent their own tool syntax.
