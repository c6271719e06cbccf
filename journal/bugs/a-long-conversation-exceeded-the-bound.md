# A long conversation exceeded the bound on forgeries

Status: fixed

This is K15. The threat model of 0.5.0 listed it as a limit.

**How it showed.** Only by argument, until we ran it on the real ledger and pass rule. Colluders who were 15 of 100 took 6 of 20 conversations by replacing their own hosts, and 16 of 20 by knocking honest readers off.

**Cause.** A conversation's order of readers followed the roster, so each arrival or departure was a further try, and colluders kept the places that they had won.

**Wrong guess.** We meant to raise the lead slowly as changes add up. That covers churn, but not colluders who choose the changes.

**Fix.** The readers are fixed when the order is drawn, and a conversation's draws share the bound. [The design's page](../lineups.md) has the figures, the cost and what is left.

**Tests.** `tests/audit/test_long_conversations.py`. Its first two tests fail without the rule.
