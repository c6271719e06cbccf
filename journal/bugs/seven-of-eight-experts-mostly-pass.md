# A host that runs seven of eight experts mostly passes

Status: open

Found by a model, in the study that came before [the limits for models with experts](../audits-with-experts.md). It has not been tried under those limits.

**How it shows.** On Granite 3.1 1B-A400M, a host that ran seven of each token's eight experts mostly passed its audits. With six, 18 of 32 answers now suspend their host.

**Cause.** Rounding can make an honest machine pick another expert, so this model's tolerances are four to five times a dense one's. We take it that leaving out the last expert changes the logits about as much as that.

**A fix to try.** Judge a host's spread over many answers, since an honest host's differs only at some tokens, and a cheat's at all. Measure first, with `experiments/real_models/experts.py`.

**Test.** None, since it is a rate on a large model.
