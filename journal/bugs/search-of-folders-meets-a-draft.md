# A test fails when a relay renames a file under it

Status: fixed

It has no script. A reader of 0.4.0's fixes, who was a model, saw one test of `tests/end_to_end/test_machines.py` or `test_main_job.py` fail in one of seven
runs on a loaded machine, and kept no output.

**Looking.** Eighteen more runs passed, mostly with more runnable processes than cores. So we repeated the two steps that could race, on one network.
A next turn returned to its host 30 times of 30. But 27 of 773 searches of the nodes' folders raised `FileNotFoundError`.

**Cause.** `test_no_prompt_or_answer_reaches_a_log_or_a_disk` listed the files, and then read them. Each relay writes its `floor` at every block, under a
draft's name that is gone once the disk has synced. The product is right. Without the first failure's output, we can't prove that it was this one.

**Fix.** A file that has gone is skipped, as the lab's own search already did. The test of the first day had the same mistake.

**Test.** `tests/end_to_end/test_folders.py`.
