# A juror whose five doors are all down is still counted

Status: open

Found by the model that made [refusals begin within 30 s](../thirty-seconds-without-jurors.md), in simulation.

**How it shows.** Of 16 relays, the five doors of one juror stop, which halts nothing. That juror was the fourth of four that the network needs. Queries were still admitted 45 s later, where the run ends.
It counts until one of those doors is back or unlisted, or its own presence runs out, or the ledger calls it in turn because another member fell silent.

**Cause.** Only its doors watch a host that has five. With a third of the relays down, at most one host in 243 has lost all of them. It matters only if the network has no juror to spare.

**What was done.** Every relay watches the doors of a host that has fewer, where this is likely. We did not extend that to all hosts. Any two liars could then have any host called and hurried, where today that takes two of its own doors,
and every relay would walk 30,000 hosts each second. Having the ledger itself call the hosts of relays that a block names as silent might work, and was not tried.

**Test.** `tests/ledger/test_lost_jurors.py::test_a_juror_whose_five_doors_are_all_down_is_lost_too` is expected to fail.
