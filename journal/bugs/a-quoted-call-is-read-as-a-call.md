# A text that quotes more of a call is read as more of the call

Status: fixed

Forms without escapes are [no longer offered or read](../what-the-model-meant.md), which `test_a_call_in_a_form_without_escapes_is_never_read` shows. The rest of this page tells of 0.7.0.

**How it shows.** In Qwen3-Coder's form, a file's text holds `</parameter>` and then `<parameter=mode>`. The file is cut there, and the
call gains a `mode`. If the text goes on with the end of a call and the start of another, two calls complete. 0.6.0 cut such a text too.

**Cause.** The form has no escapes, so both meanings have the same spelling. [The gateway's rule](../calls-whole-or-not.md) catches only those that don't parse.

**Fix.** A request that has the closing tag, in a message, an earlier call or a tool, gets only the common form, which has escapes. The tag is found by itself, so line numbers don't hide it, and nor do JSON's or HTML's escapes.

**Cost.** An agent whose system prompt shows calls in this very form always gets the common one. A conversation that first meets the tag is read anew, since its tools are then laid out otherwise. No such model was at hand to measure either.

**Left.** The model can still make the tag up, as when it is asked to describe its own syntax, or to decode a text.

| Considered, and not built | Why not |
|---|---|
| Refuse what can be read in two ways | That is every call with an argument after a text, and every pair of such calls |
| Write every text as JSON | These models were trained on bare text. None was at hand to measure the harm |

**Remedy.** An argument whose schema has any further keyword, such as `minLength: 0`, is written as JSON, which has escapes.
