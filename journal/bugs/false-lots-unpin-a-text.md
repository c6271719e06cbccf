# False claims of the lot unpin a text, and its prompts gain readers

Status: partly fixed

A tester, a model, found it in simulation.

**How it shows.** A stranger declares a text of 23,000 tokens, and sends 300 short requests that claim the lot for it. Among eight hosts, another text's first turns then took 2.2 s, not 0.2.
No attack is needed if the text is too long for a pin: one of 26,000 tokens is read by three hosts for each first turn, and by one if it is not listed.

| `experiments/routing/compare.py`: 60 hosts, `lie`, two seeds | p99, s | Readers of a prompt | Conversations that colluders read |
|---|---|---|---|
| 0.4.0, with no junk | 2.9 | 1.4 | 29% |
| Aged, with no junk | 1.2 | 1.1 | 18% |
| Junk takes every host's room for pins | **5.0** | 2.7 | **49%** |
| ... and a query leaves the slots once one lacks the text | 5.4 | 2.7 | 59% |
| ... and past three drawn uses the older text stays (`experiments/routing/older-pins-stay.patch`) | 1.8 | 1.2 | 23% |

The junk was put there once, directly, and counted as the newest text.

**Cause.** Drawn uses rank a pin, and nothing can check them. A slot has about 17 of a well-used text. A gateway gives a slot only the time for a hit, so one that lacks the text declines, and the next is asked.
Each also reads the declined prompt, in case it returns.

**Fix.** A text that the founders have reserved outranks all others. A slot without its pin [keeps the prompt](../readers-and-listed-texts.md#a-text-that-isnt-pinned), as any host keeps an unlisted one.
The text of 26,000 tokens now has one reader. Beside junk, liars read 29% of conversations, where they read 31% under 0.4.0 with none (four other seeds).

**What 0.5.0 left** (K38). Junk still unpins other texts, and takes half of each cache. p99 is then 3.8 s. Evictions add readers, so colluders who claim a median speed read 31%, against 29% under 0.4.0 with no junk (two seeds).
The last row is the best lead. We didn't take it, since older junk still wins, and where room is short a text in slight use would keep a far more popular one out for good.

**A second fix.** We took that rule, and let no text save up more than six uses. Junk can't displace a text that has three, and junk that is abandoned gives way after an hour, however many uses it claimed.
Without junk, p99 on three aged seeds went from 0.78, 1.00 and 1.08 s to 0.82, 1.02 and 1.08 s. In a flash crowd one seed of three went from 1.65 to 1.86 s.

**What is left.** Junk that came first and is kept up still keeps a new text out, as does an older honest text with a few uses an hour. Only counting undrawn prompts could tell those from a popular text, and that would be a trace.

**Tests.** In `tests/routing/test_slots.py`, `test_junk_with_false_claims_of_the_lot_unpins_no_text_that_is_in_use`. `test_a_popular_text_displaces_older_junk_in_little_over_an_hour` is expected to fail if the junk is kept up.
