# Newcomers that stop just before their seats halt the ledger

Status: partly fixed

K56 and T13. A reviewer, a model, found that [an earlier fix](stopped_newcomers_halt_a_ledger_that_has_one_relay_down.md) had moved its test's timing, and dropped the known issue.

**How it shows.** Seven new relays stop in the last 33 s of an epoch, beside seven that sit. All are seated, and half of the committee is no quorum.

**Cause.** Seats let a newcomer be expired only after 33 s of silence.

**Fix.** In an epoch's last four blocks, a fallen link is enough for a relay that has no seat. A quorum must each have lost its link, so no leader can do that alone.
A process that is killed or stopped closes its links at once. One member's newcomers are also held back by [the limit on trees](../single-seats.md), so T13's first timing passes again.

**Tests.** `test_newcomers_that_stop_just_before_their_seats_halt_no_ledger` crashes them 25 s and 5 s before the turn, in simulation. `test_one_members_newcomers_that_stop_as_the_epoch_turns_halt_no_ledger` is T13.

**What is left.** A machine that freezes or loses its power closes no link. [Quick heartbeats](stopped_newcomers_halt_a_ledger_that_has_one_relay_down.md) now cover that until 5 s before the turn, and a later freeze is expected to fail the test. The list also never shrinks below its safe length, so a network that triples and
loses all its newcomers after they have renewed still halts. Either halt should end when they return, or by a recovery, as any halt for want of seats does.

**Built, and taken out.** [The earlier page](stopped_newcomers_halt_a_ledger_that_has_one_relay_down.md) has both attempts.

| Attempt | Why it failed |
|---|---|
| A committee grows only while its sitting relays are a quorum | It mended that page's case. But a committee of one or two could never grow, and where most relays left just after growth, 15% had 3 of 5, 6 of 11 and 7 of 11 seats |
| A block makes any number of silent newcomers untried again | Where all but the colluders slept just after growth, those had 9 of 10 seats |

**Not built:** handing over only once a quorum of the new committee has signed. It should cover newcomers that freeze before they sign, and so most of the last 5 s. It needs a second way to turn an epoch, which is a new design.
So this part has a fix that nobody has tried.

**What is impossible.** Take any rule that can give newcomers so many seats that the rest are no quorum, and a run in which it does. Let them freeze just after their last message before the hand-over.
The others have received the same messages, so they hand over, and the new committee has no quorum. A signature only moves that instant. Only a limit on growth avoids it, and the one that we built failed as above.
That does not prove that 5 s is the shortest gap, or that every such limit must fail.

**Cost.** A newcomer that restarts in those 8 s is unlisted, and waits up to two more epochs for its seat.
