# A scenario's replay, and a script that doesn't start

Status: fixed

Known as K38, which has two halves.

**A scenario made in Python replayed otherwise than its saved file.** A parameter of 30 and one of 30.0 gave different
genesis files, and so different runs. `c727729` mended that before 0.3.0, and we first took the report for out of date. It wasn't: a
batch job's turns are all due at its `start`, a request's seed is made from that time as text, and 2 gave other seeds than 2.0. Loads
are now converted as a file's are, like the parameters.
`tests/lab/test_weak_checks.py::test_a_scenario_with_whole_numbers_replays_as_its_saved_file_does` fails without either. We also played a
drawn scenario and a `restores` from Python and from JSON, in processes with different hash seeds, and their events were the same.

**The script `jurors_who_cannot_judge_are_counted` didn't start on 0.3.0.** It runs a real model's host with
`--memory-gb 0.3`, and six stand-in hosts with the same cap as its jurors. The script is wrong. It is older than
[the cap that covers judged models](../a-true-memory-cap.md), and to judge `smollm2-135m` takes 0.22 GB of weights and vocabulary and 0.26 GB for one context. At 0.3 the
product rightly refuses the model, `status --network` names the six jurors, and their `doctor` says "Raise it by 0.18 at least". A copy with `--memory-gb 0.5`, and no other
change, holds: all three of its checks show the missing weights.
