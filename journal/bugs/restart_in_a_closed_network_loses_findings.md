# Jurors that restarted in a closed network lost their findings

Status: fixed

Script: `restart_in_a_closed_network_loses_findings`. Found by an independent tester, a model, whose part was suspected losses of verdicts. It is K4.

**How it showed.** Seven jurors failed a cheat in a halt. Three were restarted before the network reopened, and no verdict ever came.

**Cause.** A closed network takes no findings, and a juror kept those that it would send again only in memory.

**Fix.** A juror keeps its last 128 in its store, and sends those of open epochs after each start and each reopening. A finding has a salted digest,
and nothing of a prompt.

**Test.** `test_findings_that_a_closed_network_refused_count_when_it_reopens`, with three jurors restarted.

**Cost.** One small write for each finding that isn't a pass. A finding still lapses with its epoch, so a closure of over two epochs loses it.

**Run again after 0.5.0.** The script ended in its set-up, since relays now wait for [witnesses](../witnesses.md). In an adapted copy the founders sign a recovery, which needs none.
It holds, and so does its control. A first run showed nothing, since the cheat answered none of its 32 queries.

That copy also holds with the fix taken out, though 17 s later, as long as the gateway lives to file its case again. So we also killed the gateway with the cheat. The cheat is then dropped with the fix, and stays without it.
