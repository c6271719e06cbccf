# `expel` could halt the ledger, and `leave` counted dead relays

Status: fixed

K62. Testers, who were models, read both faults, and saw `expel` halt a ledger once.

**How it showed.** With one relay of four down, expelling another left two of three seats. `leave` counted a dead relay without a seat among the four operators that a network needs to spare one.

**Cause.** `expel` had no check. `leave` asked who was down for only one of its checks, and that one assumed that a leaver is always unlisted.

**Fix.** Both ask each relay, and share their checks in `cli/departures.py`. `expel` refuses a vote that could halt the ledger, names the relays that are down, and takes `--force`.
It only warns if the network would lack hosts or relays: a cheat may have to go all the same, and a running ledger can mend that.

**Tests.** `test_leave_and_expel_count_only_relays_that_answer` on real processes, and `test_no_leave_or_expulsion_that_is_permitted_halts_the_ledger` on 60 seeded histories.

**Limits.** The check is made once, and can't know of a relay that dies later. At first it also [counted on untried relays](expel-counted-on-relays-that-could-not-vote.md).
