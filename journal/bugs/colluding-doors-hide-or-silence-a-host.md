# Colluding doors can hide a host's death, or have it suspended

Status: open

This is K28, from the threat model of 0.5.0. It has no script.

**How it shows.** If a host's two honest doors have each opened a call in this epoch, three silent ones keep it listed after its death until the next. All five can pass jurors' pings and drop their probes, and so have it
[suspended for silence](../proving-silence.md). Colluders whom every certificate needs can leave calls out of their blocks.

**What we tried.** We let a door call again once one other has, where it takes two. The dead host was then withdrawn, but two lying doors could keep a live one answering for ever, and
`test_a_minority_of_its_doors_cannot_keep_a_host_answering` failed. The ledger can't tell two honest doors from two liars, and one host in six has two liars (computed). It was not kept.

Nothing was tried for the suspension or the blocks. Probes would need a path that avoids the host's doors, and more relays would then learn its address.

**Test.** `tests/ledger/test_open_collusion.py::test_three_silent_doors_do_not_hide_a_hosts_death` is expected to fail. The other two parts have none.
