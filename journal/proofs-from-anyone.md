# Proofs of a loss that need no member, or no hand-over

**Problem.** [A second reader](forks-and-lost-verdicts.md#a-second-reading), a model, found three ways to lose a verdict although a node that is online could prove it.

| Argument | Who has the verdict | Why no relay heeded it |
|---|---|---|
| 10 | A gateway or an uninvited host, once relays no longer keep the disputed blocks | Old keys could have made its proof, so it took a member's word |
| 9 | A node that was never sent a lost hand-over | Its head is signed by a committee that the relays never had |
| 3 | At most 15% of the hosts, during a recovery, after a lost hand-over | Followers kept only committees' digests, so no caretaker could check beyond the first |

## One rule for 9 and 10

**A certified head of another branch counts from anyone, at any age, if its signers hold over a third of today's seats.** So many can halt the ledger anyway, and by the assumptions one of them is honest.
Old keys gain nothing, since theirs are not today's seats. `is_signed_today` in `consensus/branches.py` has it. A head that is still ahead of the relays keeps them from resuming, and stops nothing, so a newer disk can still heal the ledger.

The reader's wording was "heed a head that over a third of their newest committee signed". As it stands, that would have let colluders stop a ledger. We found three holes by reading, and each has a test that fails without its guard.

| Hole | So |
|---|---|
| An honest seat votes to finalize blocks that are then given up. Up to a third can, in a view that is nullified. With colluders' votes that is over a third, on a head whose verdict the ledger lacks | It takes a whole certificate. Where the committee is one of ours, all its signers must be listed today, or retired keys could complete it. Where the head names a hand-over that we lack, any honest vote proves that hand-over, so retired keys may |
| A signer that we don't know has proved no possession of its key. It can be made up so as to cancel honest keys in the sum, which then seem to have signed | Each key must be listed, or have had a seat |
| A third of the seats is just what a recovery removes. They could answer each draft with a new head | During a recovery, the seats that count are the caretakers' |

A head that names a lost hand-over can't show whether it descends from our last recovery. So it goes by its date, which the honest signer has checked. It counts only if that is after the draft, and not in the future.
If the lost blocks were dated ahead of a recovery, they can thus stop the ledger once more when their hour comes.

| Considered, and not built | Why not |
|---|---|
| Count listed relays, and not seats, since a new draw shares few seats with an old one | One founder's tree may have most relays. It is kept under a third of the seats so that it can't do this |
| For 10, only while the committee is unchanged, as the reader had it | One new relay would end it. The rule above holds through growth, and through decrees |
| Hosts keep proofs of possession too | An unknown key is no honest seat. It would help only where new relays and over a third of today's signed together, in the seconds before a host has fetched the hand-over |

## Keys for 3

Followers now keep the keys of their last 32 committees (`follow/signers.py`). A relay that is shown a head beyond a hand-over that it lacks asks for them with `WantKeys`. The answer has the whole line from the relay's head if the follower
has it, and otherwise the head's own committee, for the rule above. A relay that has checked either keeps it (`consensus/beyond.py`), and gives it to each seat that inquires and knows less. Caretakers then refuse a recovery that doesn't forfeit it.

| Considered, and not built | Why not |
|---|---|
| The rule above alone | In a club, a hand-over is mostly a new relay, whose key no snapshot knows. Where committees are drawn anew, signers have too few of today's seats |
| The proof goes in the testimony | Doors pass those on unchecked. A colluder could spend their allowances at the seats, and 32 pairings at each |
| Follow the line one hand-over at a time, however long | Only the host's five doors could, and a recovery would have to wait for them. A lost committee's keys can make a line of any length |
| Let it replace `later`, the head that our own committee certified | Only that one may outdate a recovery. Else a committee that was retired in the lost blocks could outdate every draft. As it is, those keys can only raise the number to forfeit |
| Send keys with every receipt | 7 KB for each, on every link, where nothing is lost |

We nearly let a line begin with any hand-over that our committee had certified. But the same relays often sit again after a recovery, so a hand-over that it gave up would have led to retired keys for good. The first must be later than our head.

## Measured

On real processes, with five founders' relays, snapshots of them, and a guest who is then expelled. Each was run once on each side.

| Who saw the ban | Before | Now |
|---|---|---|
| Only a gateway. It returns after the relays have dropped the disputed blocks | The ledger runs on without it | All five relays report `forked`, 2 s after its start |
| The same, but a relay had left, and the gateway joined by a link after that | The ledger runs on without it | The same |
| One host of 14, after a relay had left. Three founders recover while it is off | The recovery commits, and loses it | All three caretakers ask for `--forfeit 1` |

192 new seeds of eight stories of rollbacks, restores and recoveries broke no check.

**Cost.** A follower writes 7.5 KB for each hand-over among 151 seats, and keeps 240 KB. Nothing more is sent unless a relay is shown a head beyond a hand-over that it lacks. A relay that returns after a hand-over and a verdict
is then sent one page of up to about 40 KB by each follower that it meets first, and checks one of them in about 0.1 s (both computed). The return from a power cut is as before, to 0.1 s, in all four sizes of `experiments/power_cut.py`.

## What is left

- **A stranger's proof, or one without the hand-over, whose signers hold at most a third of today's seats,** or include a key that the relays don't know. Retired keys, or colluders, can make the same. Where 151 seats are drawn anew from 300 relays,
  about half of all certificates pass, and among thousands of relays none. A stranger's proof under a committee of ours also lapses while any signer is unlisted.
- **A recovery beyond over 32 lost hand-overs,** which is five hours of new draws. There the word of over 15% of the hosts holds it up, as before. For fewer to matter, over two fifths must have seen no verdict in all that time.
  A line of any length can't be checked in the time that a recovery waits, and a longer wait is one that a lost committee's keys can make endless.

The tests are in `tests/ledger/test_provable_losses.py`.
