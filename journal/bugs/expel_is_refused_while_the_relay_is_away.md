# `expel` is refused while the operator's relay is away

Status: fixed

The script is `expel_is_refused_while_the_relay_is_away`. An independent tester, a model whose part was the operator's tools, found it.

**How it showed.** Founders were told that an operator was expelled already. Its host was dropped, but its relay was only away, and came back.

**Cause.** The command judged by the listed nodes. The ledger also knows the absent ones.

**Fix.** The vote is sent, and the command gives that refusal only if the ledger doesn't take it.

**Test.** `test_the_ledger_decides_whether_an_operator_with_a_dropped_host_has_more_to_lose`.

**Cost.** A needless vote is refused after ten blocks, and not at once.
