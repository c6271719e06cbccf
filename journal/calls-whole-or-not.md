*Its first part is replaced: [forms without escapes are gone](what-the-model-meant.md).*

# A call is whole, or it is no answer

## A closing tag inside an argument

**Problem.** Forms like Qwen3-Coder's write a text argument without escapes. The mask ended it at the first
`</parameter>` on a line of its own, and then forced the call's end. An agent wrote half a file, and the audit passed (the
script `closing_tag_cuts_an_argument`).

**Choice.** No mask can know where free text ends, so from the first such argument on, it allows anything. The gateway
ends the text at the first closing tag that the form goes on from. If the rest can't be read, or breaks the schema, the
answer is a misfit: another host is asked once, and then the query fails as `invalid_answer`.

| Option | Why not |
|---|---|
| Fail if the model wanted to go on, as we first planned | It takes a new signed fact and a tolerance, and such a file could never be written |
| Mask up to a closing tag with what follows it | The same fault, with a longer tag |
| Try later closing tags until the whole call parses | A misspelt next argument would become part of the text, in silence |

For that last reason, a text fails if a key's tag follows a closing tag inside it. We first looked for the form's whole
text before a key. A run on a network showed that this begins with `>` and a new line, so other spacing would have hidden it.

**What it costs.** After a free text, required keys and types are checked and no longer forced. Prose after such a call
fails it, since it may be the rest of a file. A text that holds a closing tag and then another well-formed argument of its
tool reads as those two arguments, here as on any server: the form has no way to tell them apart.

## A call where none may be made

**Problem.** With `tool_choice: "none"`, a request has no tools, but its earlier calls are still in the prompt. The model
imitated them, and the markup was shown as text that ended as `stop`.

| Where the model is told "No function can be called now. Answer in words." | Granite 3.3 2B | SmolLM2 360M |
|---|---|---|
| Nowhere | 10 | 12 |
| In the first system message | 4 | 11 |
| In a last system message | 0 | 0 |
| In a last user's message | 0 | 0 |

These count answers with `<tool_` in their first 20 tokens, of 20: five unfinished tasks with four seeds each, at the
default sampling. SmolLM2 mostly imitated the result's tag. We chose on these prompts, so they are no test.
On a running network, Granite then answered four fresh tasks in words.

**Choice.** The last system message, which leaves the user's words alone. If an answer opens a call all the same, it is a
misfit. So is one that only quotes the tag, which is the price of guessing nothing. We tried no mask: most vocabularies
spell the tag in several tokens, and forbidding the last would leave nearly the same markup.

## What a tester tried

A tester, a model, rendered three conversations with earlier calls in each of llama.cpp's templates that `calibrate` accepts, with and
without that last message. None was newly refused. But Devstral's has no mark that begins an answer, so its prompt ended on
`[/SYSTEM_PROMPT]`, and not on a user's `[/INST]`. A client's own last system message had that fault in 0.6.0. Now such a message
stays a system's only if the template goes on from it as from a user's. Devstral itself was not run.

A text that quotes a second call [is still read as two](bugs/a-quoted-call-is-read-as-a-call.md).
