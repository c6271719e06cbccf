# One person needs a second

**Problem.** The court counted hosts, and trusted quotas to keep one founder short of a quorum. With one host off they don't, and
[one person of five had honest hosts dropped](bugs/one_founders_default_quota_drops_honest_hosts.md). Below a quorum it distrusted any jurors whom one
person had brought in, and so [an organiser's guests could not suspend a colluder](bugs/one-organisers-guests-cannot-suspend-at-night.md). The ledger can't
tell guests from their inviter's own machines, so the two bugs pull in opposite directions.

| Option | Why not |
|---|---|
| Smaller quotas | [Built earlier](bugs/one-founders-guests-can-block-a-jury.md). The next absence undoes any margin |
| One vote for each founder | An organiser's ninety guests would have one vote against nine colluding founding hosts. Not built |
| Trust guests who came on a grant of the founders | A grant of three more would hand over the lower bars, and the ledger doesn't record which quota an invitation spent. Not built |
| One person's quorum only suspends | They could still suspend everyone else, for doubling terms. Not built |
| **Ask for a second wherever an honest one is sure to exist** | Chosen |

**The rule.** What differs between the two cases is the rest of the jury. Colluders are 15% of the peak, and a cheat is one of them. If other people's voters
outnumber the remaining colluders, one of them is honest, and will fail a real cheat too. Asking for that one costs nothing. If they don't, asking gives colluders
a veto, so the one person's word must do. `_carry` in `ledger/state/court.py` asks this of every bar: drops, suspensions for any cause, and unseating. It replaces
two guards that applied below a quorum only. Whenever all voters agree it is met, so gateways need not know who invited whom to say that a host can be judged.

A drop can't be undone, so an unseconded word drops only that person's own guests, and the uninvited. We first meant it never to drop, but then a network with one
founder could drop no one. Nor could one that was founded with juries of one, as the ledger's simulator is. We missed that until one of its tests failed, and such networks are now exempt.

**Juries that are short of voters.** Two refusals had the other sign: one person's hosts left a jury unable to suspend, so its host was not served.
`_in_a_shortage` in `ledger/jury.py` lowers the number that suspend in just those cases, and the rule for serving follows from it. Neither lowers the bar for a drop.

- [Beside a large fleet](bugs/one_absence_refuses_a_large_operators_model.md), all the voters together suspend, while over two thirds of the peak are present.
- [Where one founder's seats have no vote](bugs/jurors-without-a-vote-keep-hosts-from-serving.md), three other founders suspend, as they could if those seats voted against them.

## Old rule and new, on every small roster

We enumerated 6,216 rosters on the real state machine: 4 to 8 or 12 founders, each with a relay and a host; one of them with 1, 2, 4 or 16 hosts; another with every number
of guests that default invitations allow, or with 20; any number of the rest off; up to two abstaining; and the inviter's hosts voting or abstaining. In each we accused up
to four kinds of host, 23,754 in all. The liars were all the hosts of one of three people, or three choices of 15%. Most of these rosters are far from ordinary, so the
counts compare the rules and are no rates.

| Accused hosts | Old | New | Of those, new cases |
|---|---|---|---|
| Dropped by one person | 7,206 | **0** | |
| Dropped or suspended by one person | 7,782 | 4,014 | 205 |
| Dropped by 15% | 0 | 0 | |
| Suspended by 15% | 0 | 76 | 76 |
| Served, though all voters together get no verdict | 0 | 0 | |
| Served, though 15% can block a verdict | 832 | 345 | 76 |
| Not served | 7,929 | 7,277 | 0 |
| All voters together can drop it | 14,519 | 13,587 | |

The enumeration has no honest guest of a lying inviter, who can still be dropped if no one else can vote.

**Cost.**

- The 205 are the organiser's case seen from the other side: one person has over 15% of the peak and most of the voters, and the other voters are under 15%. Of them 174
  have a fleet of 16, and the rest have over half of the founders off or abstaining.
- The 76 are all fleets of 16 that were not served at all before.
- In 932 cases a cheat whose voters are all one person's is suspended, for doubling terms, where it was dropped.
- Among five or six people, one person still suspends a host if no other person can vote. And a cheat's friend who is the only other voter now blocks a verdict.
- A gateway used to end a case at the bar, which cancelled the hearings of those who might have to second it. It now waits for them, or for the drop.
