# Noise is not proof

*Its rule was [narrowed](crafted-requests.md), and then replaced by [convictable, or checked](convictable-or-checked.md).*

*`attacks.py`, which gave the cheats' grades and the search for requests, is in commit `f8fcc45`.*

## The problem

Any of four measures at two to four times its tolerance used to drop a host for good. Three things put honest hosts there.

- **A crafted schema** offered, at every third token, two characters that host and juror round in opposite order. The mean
  margin assumes that near ties are rare, and reached 101% of proof.
- **Another backend.** A CPU scales a K-quant's activations in blocks of 256, and CUDA in 32. Calibrated on one machine, 7 of
  384 honest answers across the two were proof.
- **An overflow.** One row of NaN was sampled and signed, at 422% of proof.

## What is proof now

| Option | Why not, or why |
|---|---|
| Take only the mean margin out of proof | It leaves twice the mean spread's tolerance, which is where 4-bit weights sit (2.1 to 2.5 times) and where another backend can |
| Wider factors | They scale with tolerances that released networks measured on one machine, and can't change |
| No proof from logits at all | A swapped model would only be suspended, again and again |
| **Two errors that rounding doesn't make** | Chosen |

*Unrelated logits* has an absolute floor of 1 a token. Honest K-quants have about 0.3, and another model 2.3. It also allows
four wholly unrelated tokens, for a model that tips, as a mixture of experts can.

*A token against its own fingerprint* keeps a forged token or ending as proof. If a model tipped at that token, the fingerprint
would be off too, so the margin that is allowed grows with that token's spread. A cheat can blur its fingerprints to stay under
proof. Its answers are then in doubt and never pass, so it is suspended.

The price: on SmolLM2-360M, 4-bit weights and dropped layers went from proof in 16 of 16 answers to doubt in 16 of 16, and a
dropped system prompt from 7 proofs to none. On a network of 135M hosts the 4-bit cheat was suspended after 17 answers, where the
swap was dropped after 3, with a quarter of answers audited.

A hill climb of 476 requests, with penalties and cut-offs, reached 14% of proof (38% under the old rule, without them). The
crafted schema itself no longer bites, because prompts are sliced differently and so round differently. That is luck, and a new
one could be built. It would reach doubt, since no sum of margins is proof.

## Cut-offs

`top_k` and `min_p` are further edges on which honest machines disagree, and they interact: a token that crosses one changes the
mass that `top_p` sees. The old formula knew one edge. The margin is now the least error at which the token *could* be kept and
every better-scoring one *could* be cut, found by bisection. A test moves logits by 0.1 and requires 0.2 at most, in 80 mixes.

## Other roads to a wrong proof

- A file copied over mapped weights changed them under a running host. They are now read into memory. Watching the file instead
  would have left a window, and stopped the host. The cost is that hosts on one machine no longer share pages.
- A request that a juror refuses is proof against a host that answered it. With tools no longer refused for one keyword, a schema
  nested near Python's recursion limit would have been answered or refused by the depth of the caller's stack. The limit is now 100.
- The self-test passed a machine with a 4-bit V cache at 91% of the tolerance, and 10 of its 14 probes were in doubt. The mean
  spread, which is the steadiest measure, must now stay under 80%. That machine is refused, and this one uses 53 to 60%.
  Rescoring one's own answers shows less than was hoped: on a CPU, batches under 64 tokens agree to the bit.

## Calibration

A GPU build always has the CPU too, so rounds take turns on both. Without a GPU, a copy of the weights at 8 bits stands in,
since its activations are scaled in blocks of 32. That copy adds its own rounding, so it errs wide. The headroom went from 1.3
to 1.5 so that the self-test has room. The spreads' floors, 0.3 and 0.1, stood for other machines and hid 4-bit weights on a quiet
model. They are now 0.12 and 0.03.

No GPU could be had to check this, so the imitation was checked only against another. The model was SmolLM2-135M, rounded to 3.3 bits
and padded with zeros to a width of 768, so that K-quants apply. It was calibrated on a CPU, with 128 answers and a context of 1,024:

| Ledger | Mean spread's tolerance | Host, juror | Pass / doubt / proof | Worst share of a tolerance, and of proof |
|---|---|---|---|---|
| Q4_K_M | 0.48 | Its 16-bit copy, and itself | 96 / 0 / 0 | 80%, 19% |
| Q4_K_M | | The reverse | 96 / 0 / 0 | 71%, 20% |
| Q8_0 | 0.17 | Q4_K_M, and itself | 0 / 32 / 0 | 1,081%, 72% |

`calibrate` itself told Q6_K from Q8_0, and Q3_K_M from Q4_K_M, in 16 of 16 answers each.

A trained mixture of experts came later: Granite 3.1 1B-A400M at Q4_K_M, calibrated the same way, with a mean spread's tolerance of 0.53. Against its 16-bit copy, 128 of 128
answers passed, at 68% of a tolerance and 19% of proof at most. Q3_K_M was in doubt in 41 of 48. So was the *better* Q8_0 made from the original weights, in 34 of 48: a host must run
the ledger's own file. Its margin's tolerance is 2.4 logits against SmolLM2's 0.8, which gives a drafting cheat more room.

[A GPU came later](on-a-real-gpu.md), but no published model has run on one. `honest.py gpu:cpu cpu:gpu` and `speed.py` are kept for whoever has one.
