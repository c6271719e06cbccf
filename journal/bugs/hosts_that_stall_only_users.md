# A host that stalls only users is never punished

Status: open

This is K12, known from the threat model. It also covers hosts that drip tokens, silent and discreet jurors, and a flood
of a host's own answers.

**How it shows.** The test bed's `picky` host stalls every user and answers every probe. It stays verified. Each gateway
avoids it for up to ten minutes and asks another host, so it costs time, and no answer.

**Cause.** A stall leaves nothing signed, so jurors must see it themselves, and a host can tell their probes from
queries.

**What we considered.** We built no fix. Counting gateways' complaints would let anyone suspend an honest host, since
gateways have no names. Lending a user's prompt as the probe adds readers to it, and the host knows a prompt that it has
just stalled. Unseating silent jurors would punish those that are busy or asleep.

One part has changed. A host that crowds out its own audits now has its cases [end undecided](../every-case-ends.md),
and then completes no answer at that gateway until jurors pass one.

**Test.** `test_a_host_that_stalls_users_and_answers_probes_is_suspended`, which is expected to fail. With the `stall`
kind it passes.
