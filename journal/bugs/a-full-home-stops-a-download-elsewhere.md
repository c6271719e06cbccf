# A full home stopped a download to another disk

Status: fixed

It has no script. A tester, a model, found it by reading. No release had it.

**How it showed.** With `HF_HOME` on a large disk, a GGUF file was refused unless the disk of `~/.cache` had room for it too.

**Cause.** Both the download's folder and the conversion's were asked for the sum of both sizes.

**Fix.** Each disk is asked only for what will be written to it.

**Test.** `tests/models/llama/test_fetching.py::test_a_full_disk_that_a_download_does_not_use_is_no_obstacle`.
