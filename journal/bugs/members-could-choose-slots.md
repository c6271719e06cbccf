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

**Tried for the author's choice.** All nodes must agree on the first deal as soon as the text is listed. If it depends on what was known before, the author can try wordings, and if on the listing's block, a leader can try blocks.
So we gave a text no slots of its own until its seed comes, taken as 15 minutes, in two ways. Either gateways send it to any host, which borrows it, or every host is a slot. The same program, with 80 aged hosts and two seeds:

| | As it is | Any host borrows | Every host is a slot |
|---|---|---|---|
| `flash`: queries that passive colluders read | 15% | 19% | 17% |
| Its hits | 84% | 64% | 86% |
| Its p99 added time, s | 1.77 | 2.42 | 1.62 |
| `peak`: queries that they read | 15% | 15% | 16% |
| Its p99 added time, s | 0.89 | 0.95 | 1.02 |

The first gives each honest crowd's prompts more readers: 1.26 hosts, against 1.14. The second is quick here, but among 300 hosts whose texts were all new, hits fell from 71 to 60%, and readers rose from 1.10 to 1.24 (one seed). An aged `flash` there lost only 3 points of hits.
It also opens two holes. One stranger's `public` prompt was pinned by all of 24 simulated hosts, and not by 2. And any host that reads a plain prompt keeps its text, which leaves a trace for those who guess at it.
We took both out. `test_an_author_who_tries_many_tags_cannot_choose_a_texts_first_slots` is expected to fail.

**Tests.** In `tests/ledger/test_bulletin.py`, `test_no_members_wishes_raise_its_share_of_a_texts_slots` and `test_the_epoch_in_which_a_text_is_listed_does_not_decide_its_first_slots`.
In `tests/routing/test_slots.py`, `test_free_keys_cannot_be_tried_until_they_win_a_chosen_texts_slot`. All three fail on 0.5.0.
