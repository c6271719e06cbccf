# A mix of untrained tokens made an honest host drift

Status: fixed

A tester, which is a model, found it with `untrained_tokens_make_an_honest_host_drift`.

**How it showed.** A chat ended in about 240 tokens that SmolLM2 never learnt. They tipped the 360M model, and blurred the two dozen tokens after. In about 1,200 tries a climb reached a drift between two honest engines:
a median spread just over the limit of 0.293. On six honest hosts, four such queries drew five findings towards suspension. That was one run, and no verdict was seen.

**Cause.** About 13 tokens have nearly one embedding. Their mix is a run to the model, but [the rule](a-long-run-tips-later-text.md) looked for eight tokens in 256. The model also tipped before a 256th token.

**Fix.** A stretch of 192 in which 16 tokens make up three quarters is a long run too, and stretches are looked at every 32 tokens. The test is `test_nor_one_that_follows_a_mix_of_untrained_tokens` in `tests/models/llama/test_crafted_requests.py`.

We then tried to get under the new rule, at random and with no climb:

| Mix, on the 360M model | Requests | With any unsteered token | Worst spread of one |
|---|---|---|---|
| As found | 34 | 0 | |
| With 30% of plain words | 53 | 46 | 0.2 |
| Of 135 to 177 tokens | 65 | 19 | 0.1 |

A longer mix might tip later, so we also had one engine write 1,200 tokens of each of three mixes that stay under the rule, with 30% of other words, spread out or in blocks. The worst median of 24 spreads was 0.12, against 0.24 for the pure mix.
The script's eight queries now draw 66 doubts, and no finding towards suspension.

**What failed.** Telling such tokens by their logits would need no count, and so serve any model. But at one position the 13 lay up to three nats apart, as ordinary tokens do. A stretch of 128 would excuse 169 of our 1,083 files.

**Cost.** Taken as prompts, 66 of this project's 1,089 files now have a long run, where 3 had. On those a cheat that spares probes is only doubted. So it is [after plain Thai or Hebrew](plain_thai_or_hebrew_excuses_a_cheat.md). Looking takes 0.09 s for 32,768 tokens.

**Since replaced.** A mix of 26 such tokens got under that count, on the built-in models too, and so did two repeats in three. [Runs are now told by embeddings](../alike-tokens.md), which covers both and ends the cost above.
The tests are the case `26` of the one above, and `test_two_untrained_tokens_in_three_are_a_run_whatever_lies_between`. A crafted answer is still doubted, and so refused if jurors must pass it.
