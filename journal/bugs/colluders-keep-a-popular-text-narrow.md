# Colluders who had both of a text's slots kept it from gaining any

**Found** by [a run at full size](../where-the-time-goes.md#the-missing-hits-6c503345). The second most popular text, with 30 new conversations a second, had two slots where its neighbours had 710 and 318.
Both were boasters, who ask for no slots. Doors turned a query away from one, the other took it and was late, and a third host read the whole text.
That text had 5% of the queries and 37% of the slowest hundredth. Without it p99 was 1.92 s and not 2.19, and hits were 81.2% and not 79.3.

**Cause.** Only a slot could add a slot, and a text begins with two. Colluders have both for 1 text in 44, which then stays theirs for good. Among 80 hosts there are too few popular texts for that to have shown.

| Who else could add a slot | Result |
|---|---|
| Any host that reads the text | The ledger can't tell that it has. Colluders could then [widen any text until a slot is theirs](members-could-choose-slots.md) |
| The text's sponsor | Any member can become that by a renewal, and would so draw prompts in |
| The host that would be the next slot | It would raise its own share |
| No one, with three slots at first | 1 text in 300, but each host pins about 3,000 more tokens (computed) |
| **The two hosts that count its tag** | They have read the text, so they could already widen it with junk |

Only the last was built.

**Fix.** A counting host may add a slot. A first turn that drew the lot, and has tried every slot, goes next to one of the two. Two such turns within 35 s add a slot, which is honest six times in seven, and goes on from there.
A tester, which was a model, found that our first fix missed slots that both accept and stall, since the query then only hedges. A hedge now goes there too.
Colluders now need four given hosts, which they have for 1 text in 2,000.

**Cost.** Such a turn may be read by a host without the text cached, where it would have gone back to a slot that declined. That is a sixteenth of the first turns that try every slot.

**Still open.** A text's first slots are its counting hosts, for 10 to 20 minutes after it is listed. And colluders who have both of those can keep a text from being listed at all, unless its prompts spill to other hosts.
The benchmark's ageing lists every text just before the load, so its calm stretch is in those minutes, and **this fix can't show there.**

**Tests.** `tests/routing/test_slots.py::test_a_text_whose_only_slots_refuse_it_and_ask_for_no_more_still_gains_slots`, and `::test_so_does_one_whose_only_slots_stall`. The first, for a text that has its first slots, is expected to fail.
