# A drawn prompt confirmed a guess at its last kilobyte

Status: fixed

It has no script. An independent tester, a model, found it by reading, and the test shows it.

**How it showed.** A first message's last kilobyte is never shared. But a stranger could plant the form, a guess at its entries and some padding. A user who had drawn the lot
matched the right guess, and so kept it cached past its 20 minutes.

**Cause.** Every prompt looked for others' parts at every step of its first message, so that a short question finds a document that came with a longer one. That is safe only for a prompt that changes nothing.

**Fix.** A drawn prompt looks only as far as its own shared part goes. With [listed texts](../listed-texts.md), it likewise counts only towards texts that end before that kilobyte.

**Test.** `tests/lab/test_guessing.py::test_a_drawn_prompt_lists_no_guess_at_its_last_kilobyte`.
