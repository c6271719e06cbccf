# What the model meant

**Problem.** Under 0.7.0, plain use gave wrong answers that passed their audits. A quoted `<tool_call>` became a call of `delete_file`, a quoted `</think>` ended a thought,
09 became 0, and 1,250 became 1. Testers, who were models, found them after [masks had been cut down to shapes](masks.md). Each earlier fix had covered one spelling, and the next broke.
They have two causes: a mask finished what a model had begun by accident, and all code knew a mark by its spelling.

**Rules.** A mask never finishes what the model didn't mean. Quoted markup is text. Where doubt remains, the answer fails.

## What the models do

Greedy and unmasked, with `delete_file` on offer. Bars part the tokens.

| Asked | SmolLM3-3B | Granite 3.3 2B |
|---|---|---|
| To delete a file | A call, opened by its one token | A call, opened by five plain tokens |
| To repeat a sentence with the tag | A call of `repeat_string`, which doesn't exist | The sentence |
| To repeat a log's line with a whole call | The line, less the tags | The line, spelt just as its own calls are |
| Which tag it uses | Prose | The bare tag, and its end |
| About a log with `</think>` | `</`, `think`, `>` in its thought | The same, as it also closes a thought |

So a token tells a quote from a mark where there is one. Without one, only what follows can, and sometimes nothing does. And a real token doesn't show which tool is meant.

## Calls

| Option | Result |
|---|---|
| Force a call after the real token, and never after a spelling | `repeat_string` becomes `delete_file`. Granite has no token |
| Force it once `{` follows the tag | Every prompt with tools shows `{"name": NAME`. A model that explains its format would have a name forced on it |
| **Mask only after the model has named an offered tool** | Chosen. A misspelt name now fails, and is asked again |

The first call of a request that requires one is still forced. Further ones are not.

With no token, a call that the request quotes can't be told from one that the model means. We fail every optional call of such a model while the request has the opening, and one of its
tools' names in the JSON or the 100 characters that follow. Failing whenever the bare tag is quoted would end all calls in a conversation that once mentioned it. Failing only an identical call would miss one that the model corrects as it copies.

## Marks

`models/quotes.py` decides once what is a mark, for hosts, jurors and gateways. It puts a noncharacter, U+FDD0, inside each quoted one, so the parsers after it needed no change.
That stands before the tag's last character, so no text waits for it, and the hold-back still sees a tag. Any that a model writes becomes U+FFFD.
Our first choice was a lone surrogate, which no text can hold. It passed every test. On real processes the router measured the answer in UTF-8, raised, and left the query to its deadline.

- A gateway has no vocabulary when a query begins, so `calibrate` records the tokens. A record can't change, so SmolLM3's is known by its vocabulary's digest.
  Other old records count as having none, but a token that is a whole mark is still one.
- llguidance sees only bytes, and can't name a token inside a terminal. So in its copy of the vocabulary a mark's token begins with U+0001, and no other token has that byte.
- With no token, a closing that the request doesn't quote still closes a thought, whatever follows. Some models go straight on to their answer. A second closing fails a free answer.
  Before required JSON there is no second one, so that thought is cut short, as by a budget.

## Values

Within a number or a free string the mask allows anything. Just after one, it allows whatever can't be JSON. The answer then ends at once, and fails.
What is JSON of the wrong shape is still denied, so keys, types and listed strings are forced as before.

The gateway mends three slips, each with one reading: leading zeros, raw control characters, and a comma before `}`.
That last one is our own doing. Only the next token shows whether `1,` begins 1,250, so the comma must be allowed even where no key may follow.

We first allowed it only after a number, for fear that a model which wants another key would be pushed into a failure. That was backwards. Denied the comma after its last string, SmolLM2 wrote on inside the string.
Of 24 requests that tempt it to add a key, 22 fitted under 0.7.0, 15 with that design, and 24 with a comma allowed after any value.

| Considered | Why not |
|---|---|
| Fail all that isn't JSON, and mend nothing | Every copied 09 and each raw line break would fail |
| Read 1,250 as 1250 | Half the world means 1.25 |
| Double a lone backslash | `C:\new\main` has an escape and a lone one, and the first may have been shown |
| Fail where the mask denies a likely token | [Tried before](masks.md#what-to-mask). It needs a new signed fact and a tolerance |

## Forms without escapes

Qwen3-Coder, Qwen3.5 and GLM write a text argument bare. No parser can be right about that, and three bugs came of trying.
Giving the common form only to tools with free text would have kept 110 lines for the few tools with none, and two of those bugs. So such forms are never offered. Only their opening is recorded,
to keep the model from beginning one, and to fail the answer if it does.

**The cost in quality is unknown.** We meant to compare it with failing in doubt, but the model cache refused Qwen3.5 and Qwen3. Granite 3.3 is the nearest case that ran: its own syntax is another too, and it is given the common form.

## A schema that is copied

The measurement below found another fault, which 0.7.0 has too. Where a schema allows unlisted keys, as Pydantic's do, SmolLM3 began by copying the schema, and ran on to its limit.
We counted such beginnings in 12 other cases:

| After the schema, the prompt says | Copies |
|---|---|
| Nothing | 12 |
| That the answer has the keys under "properties" | 12 |
| "Write only the value, and never the schema itself." | 4 |
| That, and the first keys by name | 0 |

The last is now added wherever the mask couldn't prevent a copy.

## Fresh prompts

`experiments/real_models/masks.py` has the set `meant`: 20 ordinary requests, written before any model had run under these rules. Each was asked as JSON, as a required call and as an optional one, once, with seed 700 and no retry.
Each cell is right / misfit / **wrong**.

| | JSON | Required call | Optional call |
|---|---|---|---|
| Granite 3.3 2B, 0.7.0 | 20 / 0 / 0 | 20 / 0 / 0 | 15 / 5 / 0 |
| Now | 20 / 0 / 0 | 20 / 0 / 0 | 15 / 5 / 0 |
| SmolLM3-3B, 0.7.0 | 9 / 10 / **1** | 19 / 1 / 0 | 19 / 1 / 0 |
| Now | 18 / 1 / **1** | 19 / 1 / 0 | 19 / 1 / 0 |

All of SmolLM3's gain is from the prompt's new sentence. Without it, the counts were those of 0.7.0. This set showed that fault, though the sentence was chosen on another.
The wrong answer is the model's own: it converted an amount that it should have copied. Granite's five are calls in tags of its own invention, which are shown as text, as before.
The set is small, and these models seldom slip in it. SmolLM2-135M does. Of the 120 requests of the set `last`, it got 8 right and 28 wrong under 0.7.0, and 9 and 15 now, before the new sentence.

On SmolLM3, each of six budgets of 12 to 50 tokens was followed by an answer to the question.

## Audits

A juror read each of those answers, with ten more for each model that quote tags or spend a budget, and 260 of SmolLM2-135M's, of which most misfit. All 400 passed. Host and juror were one CPU, with passes of different sizes.
Transcripts name their rules, and `test_no_answer_that_was_signed_under_the_last_releases_rules_convicts` shows that 0.7.0's convict no one.

## What it costs

A mask that allows more has more tokens to try. With SmolLM3's vocabulary, in CPU time on a busy machine:

| | 0.7.0 | Now |
|---|---|---|
| A token's mask, with 1, 128 and 500 tools | 145, 251 and 542 µs | 305, 640 and 1,536 µs |
| The same, in a list of numbers | 39 µs | 289 µs |
| Compiling 500 tools, in two runs | 822 and 863 ms | 875 and 889 ms |
| Rendering a token of prose, and of required JSON | 0.6 and 0.8 µs | 1.3 and 7 µs |

## What is left

- A comma could still end a value. [That has its own page](after-a-comma.md).
- What is valid JSON is taken as the model wrote it. So `[1,250]` is two numbers. And the integer 02134 is 2134, so a postcode needs a string.
- Asked for an example of a call, both models wrote a real one, in their own marks. Nothing tells that from a call.

## What a tester broke

A tester, a model, found five faults in the first version, within half an hour. Each now has a test.

- A call that doesn't begin with its name is unmasked, and the reader ignored unknown fields. So `"parameters"` became no arguments. Any unknown field now fails the call.
- A quoted call with its name last, after 100 characters of arguments, was not seen as a quote.
- Mending took the tool `pump-01` for a number, in an own form. Now only arguments are mended.
- On Granite, with `</think>` in the request, the budget's own closing was taken for a quote, and forced again after every word. A new line is now forced after it, and nothing while a closing of the model's is undecided.
- "10PM" was still forced into 10:00, since only a time with a colon could have a word.

## The seeded test

`tests/models/llama/test_meant.py` draws 250 requests and outputs for each of five kinds of model. They quote, misspell and omit each mark, and misspell values. A scripted model writes them under the real mask, and if it is denied a token it obliges.
What completes must be what it meant, and ordinary cases must complete.
Of the 1,250 cases, 0.7.0 completed 264 wrongly, and failed 62 that should complete. Now none does either.
