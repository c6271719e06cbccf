# A text that quotes more of a call is read as more of the call

Status: open

**How it shows.** In Qwen3-Coder's form, a file's text holds `</parameter>` and then `<parameter=mode>`. The file is cut there, and the
call gains a `mode`. If the text goes on with the end of a call and the start of another, two calls complete. 0.6.0 cut such a text too.

**Cause.** The form has no escapes, so both meanings have the same spelling. [The gateway's rule](../calls-whole-or-not.md) catches only those that don't parse.

| Considered, and not built | Why not |
|---|---|
| Refuse what can be read in two ways | That is every call with an argument after a text, and every pair of such calls |
| Refuse if the prompt holds those tags, or use the common form then | An agent's system prompt may show calls in this very form. And a file that was read with line numbers or escapes would be missed |
| Write every text as JSON | These models were trained on bare text. None was at hand to measure the harm |

**Remedy.** An argument whose schema has any further keyword, such as `minLength: 0`, is written as JSON, which has escapes.

**Test.** `test_a_file_that_quotes_more_of_a_call_adds_no_argument_and_no_call` is expected to fail.
