# Hosts that start together crashed in Mesa

**Found by** CI, three times, and each time in a machine's first run.

**How it showed.** One of `make test-gpu`'s three workers had a segmentation fault in `llama_backend_init`. [Over 25,000 starts](../a-gpu-in-ci.md) had not brought it back.

**Wrong guesses.** Mesa's cache of shaders is not touched until a model loads. Valgrind saw no bad read in Vulkan's start. Ninety starts with pytest's own modules loaded had no crash.

**Cause.** Each of those tries ran on a machine that had started Vulkan before, so we looked in `strace` for what else a first start leaves behind.
Without `XDG_RUNTIME_DIR`, Mesa 26.2.3's software driver looks for `/tmp/xdg-runtime-mesa-UID`, and makes it if it is missing. If another process makes it in between, the driver logs "File exists", and crashes. That folder's date was the crash's.

| Three processes start Vulkan at one instant | Starts | Crashes |
|---|---|---|
| The folder is there | 4,456, four at a time | 0 |
| It is removed before each round | 4,338 | **1,511** |
| ... and `XDG_RUNTIME_DIR` is set | 4,197 | 0 |

Two hosts that start as services at boot could meet it too, since services lack that variable and `/tmp` is then empty.

**Fix.** A build with Vulkan makes the folder before its first call, and doesn't mind if it is there. Setting the variable in the Makefile would have spared only the tests.
A lock around the start would let one paused process hold up all others. The folder's name is Mesa's own, so the test shows when a newer Mesa changes it.

**Test.** `tests/models/llama/check_gpu.py::test_processes_that_are_a_users_first_to_start_vulkan_may_start_together` failed three times of three without the fix.
