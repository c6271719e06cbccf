# A switch of release halted a ledger that had its quorum

Status: fixed

Script `switch_halts_a_ledger_that_had_its_quorum`. Found by an independent tester, a model.

**How it showed.** Six of seven relays were ready, and two of those died late in the epoch. The ledger ran on five until the switch unlisted the seventh. Four of six seats were left, and the seventh could not join a halted ledger.

**Cause.** The state machine counted every ready relay that had renewed in that epoch. Only heartbeats show who has died since, and those are in no block.

**Fix.** A seat votes for a switch only if it has fresh heartbeats from a quorum of the next committee, which say that they can vote. A leader that lacks them names one of the silent as gone, which puts the switch off
by an epoch and unlists no one. Seats refuse that block if they hear the relay that it names.

| Option | Why not |
|---|---|
| Name all silent relays, and switch without them if the rest are enough | Every name must be checked, or a leader that knows the seed could pick the committee. One colluder who speaks to only some seats would then get every such block refused |
| Leave it to the leader | A colluding one would bring the switch on |
| Wait for every ready relay | One that feigns and falls silent would block it |

**That fix brought a halt of its own.** A tester, a model, cut two of seven relays off from two others (script `switch_halts_if_seats_disagree_on_who_works`). The ledger ran with that fault until the epoch's last block.
Then four seats refused the switch, and five refused each block that put it off, for good. We had argued that the two tests overlap, but had assumed that a relay is silent to all or to none.

Now a leader that has heard two timely proposals fail puts the switch off, and from the third view every seat accepts that. We did not let any late block put it off, though that is simpler, since a slow network would never switch.
In 48 simulated networks with random broken links and dead relays, every epoch ended, half of them within 2 s of its time and the worst 20 s late. 22 switched.

**Cost.** Another epoch's wait, in a case that halted. A colluder who leads an epoch's last block can bring that too, if any ready relay is silent, and so can two who lead in a row.
A relay that freezes in the last 12 s, or longer in a large network, still counts: no seat knows.

This binds the switch from 0.8.0 to its successor. The one to 0.8.0 is made by 0.7.0's rules.

**Tests.** In `tests/ledger/test_switch.py`: `test_a_switch_waits_while_it_would_leave_no_quorum`, `test_seats_that_disagree_on_who_works_still_end_the_epoch` and `test_no_leader_can_bring_on_or_put_off_a_switch_against_what_the_seats_hear`.
