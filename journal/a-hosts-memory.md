# A host's memory: idle, on a small card, and beside the card

No real GPU was used. "8B" is random weights of Llama 3 8B's shape in Q4_K_M, whose state is 131 KB a token. Times are from single runs on four cores of a busy EPYC.

## An idle host

A host of a 145 MB model held 3.42 GB, because llama.cpp writes zeros to all of a new pool. It now holds **0.34 GB** with the same pool, and 0.18 GB once its engine is closed.

| Option | |
|---|---|
| A smaller pool | A busy host would cache less |
| Make the pool anew as it fills | Streams stop for each copy, and the memory may be gone by then |
| Find the pool among the process's mappings, and free its pages | Neighbouring mappings merge, so it could zero another thread's data |
| **Have ggml clear a buffer by giving its pages back** | It depends on two places in ggml's tables. The version is pinned, and a test measures a process |

After 10 idle seconds, a pool that has lost three quarters of its tokens is packed, which frees the rest. Only Linux is treated so.

## Copies in main memory

A chat used to be copied whole, into fresh memory, while every stream waited. Now a copy is one block of 64 tokens. So all buffers have one size and are reused, a block that
has a copy is not copied again, and streams step between two blocks by the same rule as between a prompt's slices. A recurrent model's contexts are still copied whole.

| 8B, tokens a second (`experiments/real_models/main_memory.py`) | Save | Restore |
|---|---|---|
| Into fresh memory, as every save was | 5,000 | |
| 3,000 tokens | 39,000 to 52,000 | 39,000 to 51,000 |
| 30,000 tokens | 48,000 to 56,000 | 55,000 to 61,000 |
| 3,000 beside a stream | 13,000 to 14,000 | 12,000 to 14,000 |
| 30,000 beside a stream | 7,000 to 29,000 | 9,000 to 36,000 |

So the copying itself keeps up with the 40,000 of `peak-ram`, which charges for saves too. Beside a stream, the rest is mostly that stream's steps, of 160 ms on this CPU. The profile's take 25 ms,
and it counts them against neither reading nor copying. The stream's longest gap was 263 ms at 3,000 tokens. At 30,000 it was 711 ms, and each round was slower than the last, perhaps as its cells were scattered.

## An 8 GiB card

It fitted three streams of 3,000 tokens, since half of what the weights left stayed unused. No game fits in that half either, so a host now takes 90%. It also keeps no context
free for audits, and no longer counts the input's embeddings against the card. From the planner on software Vulkan, with 0.5 GB for the driver and 24 GB of main memory:

| Card | Cells before | Cells now | Prompts of 3,000 tokens, with 256 for each answer |
|---|---|---|---|
| 8 GiB | 10,240 | 22,528 | 6, or 14 that share a pin of 1,800 |
| 12 GiB | 26,112 | 51,456 | 15 |

**Eight that share nothing can't fit in 16 bits.** The weights leave 3.47 GB. Eight need 3.42 GB, and the work buffers 0.15.

Keys and values of 8 bits would fit twelve, but they change the logits that jurors compare. On SmolLM2-135M, over 16 answers, the mean spread rose from 50% of its tolerance to 60%
(`experiments/real_models/small_cells.py`). That passes on a CPU. But a host may use only 80%, and the very host that needs it, with Q4_K_M on a GPU, was once measured at 1.4 to 2.1 times a CPU's spread.
So it stays out until that can be measured on a card.

## Planning on Vulkan

llama.cpp aborts when it is asked about a pool in which one layer's keys pass the driver's limit on a buffer. Searching upwards is not enough, since Mesa's driver has a limit of 128 MiB and memory to
spare. So the planner also asks each device whether it can work on a tensor of that size. The 8B, which aborted, now gets 65,280 cells there. A context that is itself too large is refused, with the reason.
