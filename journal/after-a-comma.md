# After a comma

**Problem.** [Masks had stopped cutting values short](what-the-model-meant.md#values), but for one place. A comma after a number or a free string may end it, or be part of it, and the mask forced a listed key or the end there. That had three faces:

- `1, 250` became 1.
- [`Sizes 5", "6" and 7`](bugs/a-quote-before-a-comma-ends-a-text.md) became `Sizes 5`.
- A model that wanted [a further key](bugs/a-denied-key-leads-a-call-astray.md) was denied its quote. It took a word or a digit, which passed for more of the value, and failed the answer.

Each fix of one made another worse, since a denied model writes just what a longer value would.

**Rule.** After a comma, nothing is denied until the text shows what it is. A string and a colon are a key, and a closing bracket is the end. Anything else was part of the value, so the answer fails.

## What becomes of a forbidden key

| Option | Outcome |
|---|---|
| Deny its quote, and fail on any word or digit | The first design. Up to 39 of 72 calls failed |
| Deny it, and fail on only some | Commit `d310a250`. It cut `1, 250` and `"B", 12 High Street`, and still failed calls |
| Let the model write it, and fail the answer | Not built. Granite wants one in about half of 24 answers to prompts that say more than their schema holds |
| Let it write the key and its value, and drop both at the gateway | Not built. JSON is streamed, so the gateway would have to follow the schema's unions as it goes. And [small models add keys until their limit](keys-in-any-order.md) |
| **Let it write the key, and force a comma after the colon** | Chosen. `"country":,` has one reading, so the gateway drops it without knowing the schema. A listed key or the end must follow, so it happens at most once between two keys |

Two parts of that came later, and [a third](#a-key-that-may-mean-an-optional-one) after a tester had tried it:

- Only a closed object with a number or a free string allows such a key. Elsewhere no word can pass for more of a value, so the key is denied as before.
- A repeated key is not dropped, and fails the answer. SmolLM2 wrote `"text": "Sizes 5", "text":` to go on with its text. Of eight answers that repeated a key, six were wrong without it.
  We first had the mask exclude each object's own keys. That made 400 tools a third to a half slower to compile, so the gateway remembers the keys that it has seen instead.

A list of strings has the same fault, as in `["5", or so"]`, and so has an answer that is one string. The rule covers both. A comma before `]` is now allowed and dropped, as before `}`, or the model would be made to add an item.

## On real models

Both sides had the same seeds. Failed calls of SmolLM2-135M at temperature 1, for a closed object with one key, of 72:

| The value | `d310a250` | Now |
|---|---|---|
| A listed string | 0 | 0 |
| A free string | 9 | 2 |
| An integer | 4 | 4 |

Of the nine, five were words in place of a denied key. None of the six that are left is: they are stray quotes, fractions, and one `0.0, 1`.

The set `commas` of `experiments/real_models/masks.py` tempts a model to add a key, to misname one, or to write a comma in a value. Each case was asked as JSON and as a required call, with several seeds, and 135M at temperature 1.
Each cell is right / misfit / **wrong**, before and then now.

| | A further key | A misnamed key | A comma in a value |
|---|---|---|---|
| SmolLM2-135M | 42 / 5 / **25**, 40 / 6 / **26** | 17 / 9 / **22**, 13 / 13 / **22** | 1 / 16 / **55**, 1 / 20 / **51** |
| SmolLM2-360M | 45 / 0 / **3**, 45 / 1 / **2** | 31 / 0 / **1**, 30 / 0 / **2** | 4 / 6 / **38**, 3 / 16 / **29** |
| Granite 3.3 2B | 24 / 0 / 0, both | 16 / 0 / 0, both | 12 / 4 / **8**, 12 / 3 / **9** |

- Most wrong answers are the models' own: Granite copied `1, 250` as 250, and `2", galvanised` as two items. In its ninth it ended a text early by itself, which had failed by luck, over a denied key.
- The gain is that 360M's `"Sizes 5", "6"` and `"line.split(",")[2]"` now fail, where they were cut. It still completes `"The screen is 27", "stand":`, whose rest it put in a forbidden key.
- The loss is mostly with misnamed keys. The mask used to steer `"rec` on to `"recursive"`. Now 360M writes `"recurse":,` and then the right key, and in one of eight such answers it gave the wrong value.

On the ordinary set `meant`, with seed 900, Granite wrote the same 40 answers on both sides, all right. So did SmolLM3, with 38 right. Under the two earlier forms of the rule, one more of its answers had failed in mid-string, which we didn't trace.

## What it costs

With SmolLM3's vocabulary, the median of three runs on a busy core, of the rule's first form, in µs for each token's mask:

| | Before | Now |
|---|---|---|
| A call, among 1, 128 and 500 tools | 164, 574 and 2,030 | 279, 777 and 2,177 |
| A list of short strings | 84 | 766 |
| Any JSON | 430 | 508 |

Compiling 400 tools takes 0.30 s on both sides, and mending a token 6.4 µs, where it took 5.7. A dropped key takes about three tokens, which logprobs show. A stream holds a key back until its colon, and up to 100 characters of a list's string.

## A key that may mean an optional one

Dropping every forbidden key [was wrong](bugs/misnamed_optional_key_is_silently_dropped.md): `"dryRun":,` has one reading only if the schema has no `dry_run`. A required key is forced afterwards, but an optional one is not.
We built three remedies, and asked the set `optional` and some prompts that spell out JSON with a misnamed key. Each cell is right / misfit / **wrong** on SmolLM2-360M, as JSON and as a required call. In "a further key", an optional value that the prompt lacks counts as wrong.

| While an optional key is unwritten | Plain | Misnamed in prose | Misnamed in JSON to copy | A further key |
|---|---|---|---|---|
| Drop any name, as `152938f2` did | 22 / 0 / **10** | 19 / 0 / **1** | 21 / 1 / **2** | 0 / 1 / **11** |
| Drop it, and force a listed key next | 24 / 0 / **8** | 19 / 0 / **1** | Not asked | 0 / 1 / **11** |
| Lead the name to a listed key, much as 0.7.0 did | 23 / 2 / **7** | 19 / 0 / **1** | 24 / 0 / 0 | 0 / 0 / **12** |
| **Let the model write the name, and fail the answer** | 23 / 0 / **9** | 19 / 0 / **1** | 3 / 21 / 0 | 0 / 9 / **3** |

Leading, which is `experiments/leading-a-name-to-a-listed-key.patch`, is plainly best for a model that misnames a key. But the mask can't tell that model from one that wants a further key, which it leads just as well: `"region"` became `"price": 35000`, and `"country"` became `"utc": true`.
It also cuts `Sizes 5", "six" and 7` again. Forcing a key makes up the same values. So we chose the failure, which a client is told of and which gets a second try.
We didn't build a rule for near names, such as the same first three letters, since `country` is that near to `count`.

The mask forces a question mark after such a key's colon, and ends the answer. At first it denied the colon, and 360M then lengthened the key to its limit.
The same goes within a union of objects, or below an object with optional keys, since the key may be meant for another object.

With fresh seeds, `152938f2` and then now:

| | Ordinary | A misnamed key | A further key |
|---|---|---|---|
| SmolLM2-135M | 7 / 6 / **19**, 7 / 9 / **16** | 40 / 3 / **25**, 38 / 10 / **20** | 0 / 3 / **9**, 0 / 6 / **6** |
| SmolLM2-360M | 41 / 11 / **16**, 42 / 10 / **16** | 40 / 0 / **2**, 33 / 8 / **1** | 11 / 0 / **7**, 11 / 4 / **3** |
| Granite 3.3 2B | 13 / 1 / **2**, both | 10 / 0 / 0, both | 0 / 0 / **6**, 0 / 1 / **5** |

So ordinary requests succeed as often, and the cost falls on small models that misname a key. Granite named each key rightly, and made up optional values under every rule.
Compiling 400 tools with optional keys and lists takes 0.38 s, where it took 0.32. A token's mask takes as long as before.

## A key that may mean any listed one

That rule [still lost values](bugs/dropped_key_still_loses_or_flips_a_value.md), and [failed plain requests](bugs/plain_extraction_fails_below_an_optional_key.md). We wrote the set `steered`, whose objects are all closed.
Each cell is right / misfit / **wrong** on SmolLM2-360M, as JSON and as a required call, with no second try.

| With seed 100 | 48 ordinary answers |
|---|---|
| 0.7.0 | 37 / 0 / **11** |
| `762bbe85` | 34 / 1 / **13** |
| Drop only after the last key of an answer that has no inner object | 31 / 5 / **12** |
| Never drop, counted from the last row's answers | 25 / 14 / **9** |

Never dropping would have deleted the most code, but it loses too much. We had expected misnamed keys to be the cost of the third row. But each key that it failed was `"additionalProperties"` or `"required"`, copied from the schema in the prompt.

So the first of those is dropped anywhere. The second is not, since `"required": true` may mean a listed `mandatory`. Any other key is dropped once its object is full, if all inner objects have only required keys, and no outer one has a second key.

| With other seeds, which also served to choose | 0.7.0, and then now |
|---|---|
| 120 ordinary answers | 97 / 1 / **22**, 91 / 9 / **20** |
| 24 to prompts with a null, a mixed list or a forbidden key | 8 / 0 / **16**, 8 / 12 / **4** |
| 8 with a misnamed key, from the set `commas` | 8 / 0 / 0, 5 / 3 / 0 |

**So this model fails more often than under 0.7.0.** Four of the nine misfits are copies of `"required"`, and two are other keys. Going back to 0.7.0's handling means denying the comma or the key, which cuts `1, 250` or `Sizes 5", "6" and 7` again.

**So does Granite.** Of 48 ordinary answers it had 46 / 0 / **2** under 0.7.0, and has 44 / 2 / **2**. The misfits are a `"size"` before a dish's count, and a `"country"` in an inner address. To the forbidden prompts it had 4 / 0 / **8**, and has 4 / 6 / **2**.
Under a form of the rule that fails more, SmolLM3 had 55 / 3 / **2** of 60. It was not asked under 0.7.0. One misfit was that same `"country"`, and two were nulls, as below.

## Failing where the mask steers

A steered key or type [can give a wrong value](bugs/steered_key_takes_another_keys_value.md). We let the model write each, and failed the answer. Each row has the same model and set, and the same seeds as its other side.

| Also fail on | Ordinary, before and after | Forbidden, before and after | |
|---|---|---|---|
| Null, and any key of an object with no free value | 46 / 4 / **10**, 43 / 6 / **11** | 4 / 2 / **6**, 4 / 8 / 0 | Lost |
| Those, and a first item's type | 31 / 5 / **12**, 26 / 11 / **11** | 4 / 1 / **7**, 4 / 8 / 0 | Lost. Lists of objects or of lists had been rightly led to strings |
| Those, and a first key | 31 / 5 / **12**, 10 / 33 / **5** | 4 / 1 / **7**, 2 / 10 / 0 | Lost. The model begins with the schema's `"type"` |
| **Null for a number** | In the table above | In the table above | Chosen. A number that is forced there can only be made up |

Null for a string lost a name on 360M, and an optional `due` on SmolLM3. SmolLM3 also wrote null for an optional year of birth, which now fails.
Failing a key of an object with no free value fixed one or two answers in twelve. It failed a model that repeated its one key, and would fail misnamed keys as it does elsewhere, so we left it out. These variants are `experiments/failing-where-the-mask-steers.patch`.

## What is left

An object's first key is still led to a listed one, as is any key of an object with no number or free string. A key's value and a list's first item are led to their types, but for null in place of a number.

A quote that goes on just as JSON would is still taken for the text's end: before a new line, a closing bracket, or a comma, a string and a colon. To fail those, the mask would have to give up required keys, or let the forbidden key's value be written.

## Tests

`test_a_value_that_is_no_json_is_cut_in_no_place` writes each misspelt value alone, in closed and open objects and in lists. The seeded test of `test_meant.py` draws them too, and further keys.
