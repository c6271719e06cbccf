# One asker can spend a listed text's ration

Status: partly fixed

A reviewer, who was a model, found that [a replaced test](../tests-replaced-since-0-5-0.md) had checked this. It has no script, and 0.5.0 didn't have it.

**How it shows.** Someone who has a listed text asks each holder for 4 MB of copies, and goes on asking. Other hosts then can't fetch it. Gateways upload it padded, which [takes a home link seconds](an-entry-sees-a-listed-texts-length.md).
By the code, four such texts spend a holder's ration for all others too.

**Cause.** [Askers are no longer named](holders-see-fetches.md) (K41), so holders ration each text, and not each member.

**Fix.** Once a holder's whole ration runs short, its texts get equal parts, and one part is left over. So spending some texts' rations no longer stops the others, though it slows them.
`test_one_who_asks_for_some_texts_again_and_again_keeps_no_other_text_from_anyone` fails without that.

**What is left.** The asker's own text. Requests for it are identical by design, so any limit on the asker is one on all. We tried no limit: 1,500 requests drew 6.2 MB at once, and nothing bounded a volunteer's upload.
Naming askers only after a refusal was not built, since a holder could refuse everyone to learn their names.

**Test.** `tests/audit/test_borrowed.py::test_one_who_asks_for_a_text_again_and_again_keeps_it_from_no_other_host` is expected to fail.
