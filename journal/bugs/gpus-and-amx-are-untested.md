# Hosts on GPUs and on CPUs may fail each other

Status: open

K66 of the list for 0.5.0. It has no script, and nobody has seen it happen.

**What is unknown.** A GPU rounds differently from a CPU, and no published model has been audited across the two on [a real card](../on-a-real-gpu.md). Honest hosts might therefore doubt or suspend each other.
Also, [the fix for the crash on CPUs with AMX](../an-engine-that-dies.md) has run only on a simulated one.

**Test.** None is possible in the test suite, which has neither kind of machine. Hosts on software Vulkan and on CPUs do pass each other.

**Why it can't be run.** The one card that we can borrow has no network, and takes 64 MiB of files. The smallest built-in model has 138 MiB. So we claim nothing of real cards.
