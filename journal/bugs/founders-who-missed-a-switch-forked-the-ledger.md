# Founders who had missed a switch recovered the old ledger

Status: fixed

Found by an independent tester, a model, [on real processes](../upgrades-by-vote.md#a-testers-findings).

**How it showed.** The network had switched to a release with another wire format. A late relay saw a halt, and founders whose nodes were late too recovered the old ledger with one witness. Both ledgers ran, and could never meet.
The first fix had `recover` refuse relays that name a later release. But `--gone` overruled that, since one liar could otherwise block every recovery, and the fork remained.

**Cause.** The relays' words were weighed one by one. And only `draft` and `sign` asked, and not the relays that `--gone` named.

**Fix.** Every step asks all listed relays, `apply` and `waive` too. If more of them name a later release than may collude, and at least two, it refuses, and no option overrules that. A switch takes three quarters of the relays, so a real one is seen.

It is no dead end if honest relays have installed a release before any switch. The founders install it too, and recover with that, or those relays are stopped.

**Cost.** A step takes a few seconds more where relays are gone, since each is dialled once more.

**What is left.** A switched ledger that is out of reach is like [any other that is](../forks-and-lost-verdicts.md#recoveries). And the check is in the command, so founders who miss the switch to 0.8.0 have only that of 0.7.0.

**Test.** `tests/cli/test_recover_after_a_switch.py`.
