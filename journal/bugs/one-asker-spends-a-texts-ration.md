# One asker can spend a listed text's ration

Status: open

A reviewer, who was a model, found that [a replaced test](../tests-replaced-since-0-5-0.md) had checked this. It has no script, and 0.5.0 didn't have it.

**How it shows.** Someone who has a listed text asks each holder for 4 MB of copies, and goes on asking. Other hosts then can't fetch it. Gateways upload it padded, so entries see which of three sizes it has.
By the code, four such texts spend a holder's ration for all others too.

**Cause.** [Askers are no longer named](holders-see-fetches.md) (K41), so holders ration each text, and not each member.

**Why it stays.** Nothing was tried. Naming askers would bring back the worse leak.

**Test.** `tests/audit/test_borrowed.py::test_one_who_asks_for_a_text_again_and_again_keeps_it_from_no_other_host` is expected to fail.
