# Hosts on GPUs and on CPUs may fail each other

Status: open

K66 of the list for 0.5.0. It has no script, and nobody has seen it happen.

**What is unknown.** A GPU rounds differently from a CPU, and no published model has been audited across the two on [a real card](../on-a-real-gpu.md). Honest hosts might therefore doubt or suspend each other.
[The fix for the crash on CPUs with AMX](../an-engine-that-dies.md) has now run on a real one, a Xeon. The tests on real models pass there, and a script that switched the fix off died of an illegal instruction.

**Test.** None is possible in the test suite, which has no card. Hosts on software Vulkan and on CPUs do pass each other.

**Attempts.** The one card that we can borrow has no network, and takes 64 MiB of files. The smallest built-in model has 138 MiB. So we packed SmolLM2-135M into 56 MB, at 3.35 bits a weight, with scripts that calibrate it and
have hosts on the card and on a CPU judge each other. Those have been rehearsed on a CPU, and their CUDA build compiles. No card could be had in any try, most recently two for 0.7.0. So we claim nothing of real cards.

The general rule that would end this is already in `calibrate`, which compares with a GPU where it finds one. It needs a card to be tried.
