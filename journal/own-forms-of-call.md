# A model's own form of tool call

*In part replaced: [no mask closes a text argument](calls-whole-or-not.md), and [the gateway checks lengths and patterns](masks.md).*

## The problem

Every model was told to call a tool as `<tool_call>{"name": …, "arguments": …}</tool_call>`. We had a call written by
each of the 82 templates in llama.cpp's source. Ten have that form. About fifty have another, and half of those don't
write the arguments as a JSON object, but one by one, with strings unquoted. Qwen3.5, GLM and Nemotron are among them.

Four parties must agree on a form: the prompt, the host's grammar, the juror's grammar, and the gateway, which has no
template. The gateway also holds back everything after `<tool_call>` until jurors have passed it.

## Options

| Option | |
|---|---|
| A parser for each family | A release for each new model, and every one must be right about what is a call. |
| The host rewrites the call | Jurors rescore tokens, so the rewritten text would be unchecked. |
| Teach the hold-back, the parser and the conversation's digest each form | Three places that must agree, or a call is run unheld. |
| **The ledger records a form, and the gateway translates it before the hold-back** | Only text after `<tool_call>` becomes a call, as before. A wrong translation can spoil a call, but can't release one. |

`calibrate` finds the form. It has the template write two calls, and cuts the text at the names, keys and values, which
leaves four strings, or eight. It keeps them only if three harder calls, written by the template, are read back
unchanged. A model whose record has no form gets the prompts that it got before.

## What the design had to allow for

- **Both forms are always allowed.** A template may fail on one request's schema, which then gets the plain
  explanation. The gateway can't know that. Also, `<tool_call>` in free text would otherwise be a call with no grammar.
- **An unquoted `7` may be a string or a number.** The tool's schema decides. A string with a pattern or a length is
  written as JSON, because only there can llguidance enforce those. A request with a tool whose schema is more than a list
  of arguments, such as one with `$ref`, gets the common form.
- **An unquoted string may spell a call.** If the answer is cut off inside it, the plain parser would find that call. So
  half a call is passed on as one JSON string.
- **An opening must be markup.** Llama 3's is `{"name": "`, which would turn any such JSON in an answer into a call. It
  keeps the common form.

## Results

A form is found for 21 templates, among them those of Qwen3.5, Qwen3-Coder, GLM 4.6 and 4.7, Ministral, Devstral,
Nemotron, MiniMax-M2 and DeepSeek V3.2. Their vocabularies were not at hand, so we guessed their end tokens. The rest keep
the common form: they give each call an id, write values as Python, escape them, or drop the text before a call.

For each of the 21, twelve answers were drawn at random from what the grammar allows. The 219 that ended within 600 tokens
had 485 calls, and each was read as a call that fits its schema.

SmolLM2-135M with Qwen3-Coder's template went through `calibrate` and onto a network of six relays and seven hosts. The
official client got four calls of four, each passed by jurors, three of them after an earlier call and its result.

**No model that was trained on one of these forms has run,** since none could be downloaded. So whether its calls get
better is not measured.
