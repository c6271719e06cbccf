# A burst gives a listed text too many slots

Status: fixed

The first `bench --age` showed it, since [its replay looked like a crowd](../the-tail-with-listed-texts.md#on-real-processes). A tester, a model, wrote the tests.

**How it shows.** The widest text got 55 slots, where two simulated hours give 14. Hits were 72% and p99 was 1.67 s, against 85% and 1.06 s with the replay mended (one run each).
Among 16 simulated hosts, twelve drawn prompts in one second took a text from 2 slots to 27, and half an hour would leave 14. Three false claims of the lot at one host add eight.

**Cause.** `host/demand.py` asked for slots by the rate of the last few drawn turns, so that a real crowd gets room quickly. Nothing takes them back if no crowd follows: they only halve every half hour.
A host can't check a claim of the lot. The bound is each member's allowance, of 16 slots at once and one more every 150 s.

**Fix.** A drawn turn earns one slot at most. That slows the answer to a real crowd: in a simulated one, the busiest host has about 2.3 times the mean load, where it had 2.0.
A stranger can still spend members' allowances, with one false claim for each slot.

**Tests.** `test_a_burst_of_drawn_prompts_leaves_at_most_a_slot_for_each` and `test_false_claims_of_the_lot_leave_at_most_a_slot_for_each`, in `tests/routing/test_slots.py`.
They show the width, and not the lost hits.
