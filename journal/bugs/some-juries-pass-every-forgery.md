# Some juries pass every forgery of their host

Status: fixed

A tester, a model, traced this in a simulated day of 1,000 hosts. Release 0.4.0 has it too.

**How it showed.** Of 20,000 forgeries in one hour, 63 passed, though the odds were 1 in 69,000.

**Cause.** One cheat's jury held 20 colluders, and 20 passes release an answer in any order. Juries are public, so that cheat could forge for an epoch at no risk.

**A first fix** raised the number until colluders reached it 1 time in 100 million. At night honest jurors could not have reached that.

**Fix.** [The gateway's secret draws the readers](../readers-by-secret.md) from the whole pool.

**Tests.** `test_a_jury_full_of_colluders_passes_no_forgery` and `test_a_cheat_gains_nothing_by_waiting_for_a_jury_of_its_friends`.
