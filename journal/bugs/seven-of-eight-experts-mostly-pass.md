# A host that runs seven of eight experts mostly passes

Status: open

Found by a model, in the study that came before [the limits for models with experts](../audits-with-experts.md). Under those limits, 234 of 256 such answers passed, and the rest were doubted.

**How it shows.** On Granite 3.1 1B-A400M, a host that ran seven of each token's eight experts mostly passed its audits. With six, 18 of 32 answers now suspend their host.

**Cause.** Rounding can make an honest machine pick another expert, so this model's tolerances are four to five times a dense one's. We take it that leaving out the last expert changes the logits about as much as that.

**Tried.** [Judging an answer's quietest tokens](../audits-with-experts.md#seven-of-eight-experts), since we expected an honest host's spread to be large only at some. It separates no better than the median.
The cheat has twice the usual noise, and the self-test admits an honest machine with as much. A stricter self-test would need measurements on real GPUs.

**Test.** `test_an_answer_with_the_typical_errors_of_seven_experts_does_not_pass` is expected to fail. It grades the measured spread, since the model is too large for the tests.
