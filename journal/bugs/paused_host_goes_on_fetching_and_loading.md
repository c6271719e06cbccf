# A paused host went on fetching and loading

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `paused_host_goes_on_fetching_and_loading`.

**How it showed.** After `pause` had said that its memory was free, a host downloaded 250 MB, and grew by 0.5 GB.

**Cause.** Nothing could stop the thread that prepares a judged model, and `Engines.freed` overlooked it.

**Fix.** Downloads, waits for locks, hashing, conversion and the self-test all end when the host rests. It is at rest only once every such thread has ended. See [the design](../downloads-that-can-be-stopped.md).

**Cost.** `pause` waits for a step that can't be broken off: llama.cpp's loading, a request to a silent or busy hub, or a single file of over 50 GB.

**Test.** `test_a_rest_breaks_off_the_loading_of_a_judged_model_and_is_not_complete_before` fails without the fix. In the script, the paused host uses 0 MB of downloads, 0 s of CPU and no more memory.
