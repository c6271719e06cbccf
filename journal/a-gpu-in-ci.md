# A GPU in CI

**Problem.** No test put a layer on a GPU. That path had run only by hand, on software Vulkan, where it had already shown
[an abort](a-hosts-memory.md#planning-on-vulkan) that no test on a CPU could.

`make test-gpu` now runs 22 tests there. Seven read from llama.cpp's own log how many layers it offloaded, and fail if
that is not as asked. In three of those, SmolLM2-135M writes three answers of up to 12 tokens for a juror on the other
side, under the built-in tolerances. In a fourth, a juror on the GPU must pass none from Q4_0 weights. The other 15
are tests of the cache on tiny models, unchanged.

## What was tried

| Choice | Result |
|---|---|
| Debian 12's Mesa 22.3 | [It crashes](one-owner-of-the-cache.md#a-crash-on-software-vulkan), so conda-forge's 26.2.3 is pinned |
| shaderc 2026.3, in Mesa's environment | The build fails with "Invalid capability operand: 5447". Its glslang seems newer than the spirv-tools that came with Mesa |
| **shaderc 2023.7, in its own** | It builds. It lacks integer dot products, so those shaders go untested |
| The driver's cooperative matrices, which llama.cpp takes by default | Tests of the cache fail: the device rejects its own answers, and once gave no result. We did not find whose fault that is |
| **`GGML_VK_DISABLE_COOPMAT=1`** | The same tests pass |
| A second whole build of llama.cpp | Not tried. The first takes 640 s of CPU before any shader |
| **Only ggml, found through `LD_LIBRARY_PATH`** | 454 s of CPU, and 134 s on five cores, with the installing |

The tests took 147 s with three workers, on five shared cores and with no compiled shaders cached. Each figure is from one run.
The stage builds at low priority beside the others, of which the longest takes seven minutes.

**One crash was long unexplained.** In the very first run, with the matrices still on, one worker had a segmentation fault in
`llama_backend_init`. It did not recur in 280 further starts, three or four at once.
It came a second time in another machine's first run, under heavy load. We suspected a race for Mesa's empty cache of shaders, but 24,000 forked starts and 1,028 fresh ones, with and without a cache, had no crash.
It was [a race for another folder](bugs/hosts-that-start-together-crash-in-mesa.md).

**What it can't show.** A software device rounds as its shaders say, not as CUDA or a card's matrix units do.
[That question is open](on-a-real-gpu.md#still-unmeasured).
