# The plan for memory was 4% short with half the layers offloaded

Status: fixed

Part of K25, known from [the journal](../a-true-memory-cap.md). It has no script.

That page told of the shortfall and its cause, which is that the first layer offloaded is the output's and has no state. It didn't say that the commit `95230d4` had then mended it, before release 0.3.0. So the list
of known bugs was out of date, and nothing changes here but a test, which that commit lacked: `tests/models/llama/test_memory.py::test_with_half_the_layers_offloaded_one_less_has_its_state_on_the_gpu`.
It checks the arithmetic. It was not measured again on a GPU.
