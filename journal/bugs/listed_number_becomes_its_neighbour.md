# A listed number became its neighbour

Status: fixed

[Masks of the shape alone](../masks.md) have replaced this fix. The page tells of commit `25a1af8b`.

Script: `listed_number_becomes_its_neighbour`. Found by an independent tester, a model. 0.5.0 has it.

**How it showed.** With the speeds 0.5, 1.0, 1.5, 2.0 and 2.5 in an `enum`, a request for 1.0 set 1.5, and jurors passed it. A listed 1e-05 became 1. SmolLM2 and Granite each did so in five of five.

**Cause.** llguidance has one spelling for each constant, here `1` and `0.00001`. The model copied the prompt's, and after its point only 1.5 was left. It is [a denied spelling](grammars-changed-values.md), and our earlier search for those stopped at ranges and strings.

**Fix.** `models/llama/constants.py` adds final zeros and an exponent to each listed number that fits the rest of its schema. Up to 16 listed arrays or objects are written out by their members, so that they get those spellings too, and any order of keys.

| Left as it was | Why |
|---|---|
| Integers, unless their type is `number` or a float is listed beside them | A program that reads an integer may refuse 1.0 |
| The constants with which we patch a range | With 5e-1 under a `maximum` of 0.5, a model could begin a number that [only an exponent brings into range](grammar-fixes-brought-four-faults.md) |
| Listed strings | The prompt shows the spelling that is allowed |

**Tests.** The first two of `tests/models/llama/test_listed_values.py` failed before. The script holds.

**Cost.** Longer rules for such schemas. One with 3,000 numbers is still followed.
