# A long conversation exceeded the bound on forgeries

Status: fixed

This is K15. The threat model of 0.5.0 listed it as a limit.

**How it showed.** Only by argument, until we ran it on the real ledger and pass rule. Colluders who were 15 of 100 took 6 of 20 conversations by replacing their own hosts, and 16 of 20 by knocking honest readers off.

**Cause.** A conversation's order of readers followed the roster, so each arrival or departure was a further try, and colluders kept the places that they had won.

**Wrong guess.** We meant to raise the lead slowly as changes add up. That covers churn, but not colluders who choose the changes.

**Fix.** The readers are fixed when the order is drawn, and a conversation's draws share the bound. [The design's page](../lineups.md) has the figures, the cost and what is left.

Our first fix began the count again at a gateway with no record of the conversation, as after a lost disk. Each such gateway took half of the odds. Its share now goes by the number of answers in the prompt.

**Tests.** `tests/audit/test_long_conversations.py`. Its first two tests fail without the rule, and `test_a_conversation_gets_no_new_odds_at_a_gateway_that_has_no_record_of_it` with the first fix alone.
