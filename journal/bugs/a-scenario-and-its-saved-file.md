# A scenario's replay, and a script that doesn't start

Status: open

Known as K38, which has two halves. Only the second is open.

**A scenario made in Python replayed otherwise than its saved file.** A parameter of 30 and one of 30.0 gave different
genesis files, and so different runs. `c727729` mended that before 0.3.0, and the report was out of date.
`tests/lab/test_weak_checks.py::test_a_scenario_with_whole_numbers_replays_as_its_saved_file_does` passes, and fails if
the parameters are left as Python gave them.

**The script `jurors_who_cannot_judge_are_counted` didn't start on 0.3.0.** It runs a real model's host with
`--memory-gb 0.3`. We have not rerun it, with that memory or more, so it says nothing about today's code. It has no test of
ours, since the script is a tester's.
