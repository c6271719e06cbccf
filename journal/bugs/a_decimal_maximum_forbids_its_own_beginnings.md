# A decimal maximum forbade its own beginnings

Status: fixed

[Masks of the shape alone](../masks.md) have replaced this fix. The page tells of commit `25a1af8b`.

A tester, which is a model, found it with `a_decimal_maximum_forbids_its_own_beginnings`. 0.3.0 has it too.

**How it showed.** Under `maximum: 0.99` a real model that was copying 0.9 wrote 0.92, with status 200. Under 0.75, 0.7 became 0.75.

**Cause.** llguidance 1.9.1 turns a range into a regex digit by digit, and lets no number stop while the bound goes on. The model must add a digit.
Its source and a comparison with exact arithmetic showed more of the kind:

| Schema | Forbidden |
|---|---|
| `0.5 <= x <= 0.59` | 0.5 itself |
| `x > 0`, or `-1 <= x <= 1` | 0.50, or -0.50: a final zero, where the whole part is an exclusive bound's, or just below zero |
| `multipleOf: 0.25`, with either of those, with `maximum: 0.5`, or with `enum: [0.5]` | A half in any spelling. The step demands 0.50, and the other keyword forbids it. With no other value, every host broke off |

**Fix.** `src/hearthnet/models/llama/ranges.py` restates a number's range, in tools that are not strict too. Each side of zero gets a range that includes its end nearer to zero. The bounds' beginnings that fit are listed beside them.

**Test.** `tests/models/llama/test_ranges.py` draws 200 schemas, and asks of values near each bound whether they can be written just if they fit. It also walks 200 grammars at random, for dead ends. 1,300 more schemas passed once.

**Cost.** 100 bounded fields compile in 23 to 91 ms, where they took 9 to 63, and the limit for them is 470 ms or more.
Above an exclusive bound a number starts at the next one of 15 digits, and above zero at 10^-40.

**What failed.** We first took the next float after an exclusive bound. llguidance then let 99.922 into `x > 99.922`, seemingly because it reads 16 digits inexactly.

**The rest.** A number still couldn't end in a zero at which its bound goes on, such as 1.0 under `maximum: 1.05`, since a listed constant has one spelling.
llguidance 1.11.0 mends that and the beginnings, so we moved to it. It leaves the table's last two rows, so the restatement stays.
