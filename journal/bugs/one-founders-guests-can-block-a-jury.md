# One founder's guests can block a small network's juries

Status: partly fixed

This is K14, known from [the project's own journal](../founders-who-change.md).

**How it showed.** With six founding hosts, a founder who runs a relay has seven invitations. Its seven guests were 6 of a cheat's 12 jurors, and the
six honest hosts were short of the quorum of eight. Working on that showed worse. Against an uninvited cheat the guests are 7 of 13, a majority, and so
could unseat each honest juror that failed it.

**What failed.** We built quotas that give no veto. A founder with a host then has 1 invitation among five people, where it has 3, and 2 among six, where it
has 4. The veto returns as soon as one honest host is away. It would also take invitations from networks that have them: four tests of quotas and
upgrades failed.

**Fix.** The court knows which founder brought each juror in.

- Fails from over two fifths of a jury suspend, if they come from the jurors of three founders or more, and all the other voters are one founder's.
- One founder's jurors contradict no one unless they are a quorum.

**Tests.** `test_one_founders_guests_cannot_block_a_conviction_in_a_small_network` and
`test_one_founders_guests_unseat_no_honest_juror_and_suspend_no_honest_host`.

**Cost.** Where one founder invited all the honest hosts, colluders of three others can suspend with over 40% of a jury, where it took 60%.

**Held answers, in 0.5.0.** The guests could pass each other's. Their passes now need a second person's, as `test_one_founders_guests_pass_no_held_answer` shows.

**Two founders' guests.** Beside six founding hosts, five such guests pass a forgery once a gateway's entries bar three of the six. With `experiments/audits/pairs-of-trees.patch`, passes from two trees need a third.
On the real ledger and pass rule, five to seven guests then passed none. But eight are a jury's quorum, dropped all six, and passed their forgery as before. And a right answer that seven of twelve readers had passed was withheld while
the other five were absent, which failed `test_one_founders_guests_pass_no_held_answer`. A gateway sees the same in both cases. It was not kept, and `test_two_founders_guests_pass_no_held_answer_in_a_small_network` is expected to fail.

**Still open.** The guests can keep a suspension from becoming a drop. Two founders' guests block as before. The cure is `expel`.
That one founder can rule alone after the rest have been away for four weeks is the price of not being stuck for good when they have gone.

**Counting by tree.** That is K18 of the list for 0.5.0. `experiments/audits/counting-by-tree.patch` drops a host once 60% of a small network's trees have failed it, if they are three or more and over 15% of the peak.

| On the real ledger | Without it | With it |
|---|---|---|
| Six founders fail a cheat, beside a seventh's seven guests | Suspended | Dropped |
| The same six lie about those seven guests | 7 suspended | 7 dropped |
| Three founders lie about an organiser's seven guests | Nothing | 7 dropped |
| The same, with 16 guests | Nothing | 14 dropped |

It was not kept. Asking for more jurors would cure the last two rows. But the first two give the ledger the same transactions, so any rule that drops the cheat lets a minority drop the majority for good.
The cheat is suspended as it is. `tests/ledger/test_open_collusion.py::test_one_founders_guests_do_not_block_a_drop` is expected to fail.
