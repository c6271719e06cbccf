# On a real GPU

**Problem.** The engine was built for GPUs, and tested on CPUs and software Vulkan. Its speed on a card was computed, and a card's rounding was imitated.

**Method.** One NVIDIA H200 with 16 CPU cores, for some minutes. llama.cpp is the one in llama-cpp-python 0.3.38, built for CUDA 13 with only the kernels that these models use. The engine and
llama-server share those libraries. The machine had no network, and no published model fitted in the 64 MiB that could be taken there. "8B" is **random weights** of Llama 3 8B's shape and
vocabulary in Q4_K_M. Their logits have a deviation of 6, so that a few tokens hold most of the probability, and their prose never ends early.

## Speed

At `b27710e2`. The engine is a host's scheduler and backend, called in their own process, and llama-server is asked over loopback. Both apply the template and tokenize. Each stream has a prompt of 32 tokens and writes 256,
and a rate is the tokens written over the whole time. "Sampled" is temperature 0.7 and `top_p` 0.9. The server also gets its default `top_k` of 40, which spares it a sort. The sides took turns, three times each.

| 8B, tokens a second: median (range) | Engine | llama-server | The same with `backend_sampling` |
|---|---|---|---|
| 1 stream, greedy | 215 (213–215) | 231 (230–234) | 248 (236–252) |
| 1, sampled | 224 (224–224) | 234 (229–239) | 246 (243–251) |
| 16, greedy | 2,235 (2,184–2,309) | 861 (851–902) | 2,484 (2,477–2,635) |
| 16, sampled | 2,353 (2,346–2,399) | 926 (902–1,050) | 2,335 (2,291–2,421) |

The goal was 1.5 times llama-server on 16 sampled streams. **It is 2.5 times the server's default, and level with the server when that draws tokens on the GPU.** So the lead seems to come from [the work between
two steps](between-two-steps.md). One stream is 4 to 13% slower than the server's.

`hearthnet self-test` ran on the card, against a sample that a CPU wrote. It read 7,247 tokens a second. The 8B's tolerances are made up, so its passing says little of rounding.

## Still unmeasured

Two small models were trained on the card, to see whether GPU and CPU hosts pass each other. The script was written for 0.4.0 and had not been rehearsed, so it failed as it saved them.
By the time it was mended, no card could be had. Rehearse on a CPU first, and measure agreement before speed.
At `39dfa0c6` the training, calibrations and audits were rehearsed on a CPU with a CUDA build, but in two more tries no card could be had.

| Question | What is known | How to measure it, in `experiments/real_models` |
|---|---|---|
| **Do honest GPU and CPU hosts pass each other,** and are cheaper weights still caught? | Only [an imitation](noise-is-not-proof.md#calibration), and [software Vulkan](a-gpu-in-ci.md). At `707f28b`, Q4_K_M's mean spread between CUDA and a CPU was 1.4 to 2.1 times a CPU's own, on a small trained model | `honest.py gpu:cpu cpu:gpu gpu=CHEAPER.gguf:cpu` |
| First tokens, schemas, long prompts and a juror's time | Figures from CPUs | `speed.py`, `rates.py`, `gaps.py` |
| Does main memory restore the 40,000 tokens a second of `peak-ram`? | [It does without a card](a-hosts-memory.md#copies-in-main-memory). For the 8B that is 5.2 GB a second, which would have to cross the card's bus | `main_memory.py` |
| How many streams of 3,000 tokens fit on 8 GiB? | [Six, by the planner](a-hosts-memory.md#an-8-gib-card) | A host on such a card |
