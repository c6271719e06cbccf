# A slow host quoted too little

Status: fixed

Half of K26, known from [the journal](../the-cache-in-the-pool.md). It has no script.

**How it showed.** With the clock of a CPU four times slower than one core here, a prompt of 7,800 tokens was quoted 487 s and took 1,025. Its gateway would have ended it as late.

**Cause.** A host that reads under 16 tokens a second splits its blocks, so that streams go on. Passes of under a block attend by a path that is three times as slow, and the quote knew only the fast one.

**Fix.** Both the quote and the learning of costs weigh attention by the path that a slice takes. A long prompt is summed in eight stretches, since its slices shrink on the way.

**Test.** `tests/models/llama/test_pool.py::test_a_slow_cpu_reads_a_long_prompt_within_its_announced_wait` failed at 4, 6 and 12 times slower. Its clock is a model of one CPU, and no such machine was at hand.

**Cost.** On a CPU whose short passes are not that slow, such quotes are too long.
