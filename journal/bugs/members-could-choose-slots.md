# Colluders could make themselves a text's slots

Status: partly fixed

K42. It has no script. 0.5.0's threat model listed it.

**How it showed.** One wish took a text from 2 slots to 18, and a member could see which would be its own. A lister could wait for an epoch whose seed drew it. A stranger could try free keys for the tenth of slots that the uninvited had.

**Cause.** The draws were known before the requests that they answered.

**Fix.** [Only members are slots, the first deal has no seed, and only a slot widens a text](../keys-for-listed-texts.md#who-becomes-a-slot), never onto itself.
Colluders who widen as best they can now read 17% of simulated queries, and read 20% before. Passive ones read 16%.

**What is left.** A colluder that is a slot can widen the text toward another, or keep it wide so that its own slot doesn't wither. A text's author can word it so as to choose the first two epochs' slots.

**Tried.** We let no wish widen a text, which is also what a crowd would meet while it waited for a later epoch's seed. `experiments/routing/compare.py`, 60 aged hosts, two seeds:

| | With widening | Without |
|---|---|---|
| Queries that passive colluders read | 16% | 24% |
| ... and colluders who try to widen | 19% | 25% |
| p99 added time with passive ones, s | 0.84 | 1.54 |

Full slots send prompts to further readers, so we took it out. `test_a_colluder_that_is_a_slot_cannot_tell_whom_its_wish_will_add` is expected to fail.

**Tests.** In `tests/ledger/test_bulletin.py`, `test_no_members_wishes_raise_its_share_of_a_texts_slots` and `test_the_epoch_in_which_a_text_is_listed_does_not_decide_its_first_slots`.
In `tests/routing/test_slots.py`, `test_free_keys_cannot_be_tried_until_they_win_a_chosen_texts_slot`. All three fail on 0.5.0.
