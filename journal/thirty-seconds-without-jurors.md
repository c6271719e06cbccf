# Thirty seconds without jurors

**Problem.** Refusals must begin within 30 s of losing the jurors. Testers, who were models, got 39 s [with a short power cut](bugs/short_power_cut_hides_lost_jurors.md), and 34 s [with two
relays](bugs/host_with_one_door_hides_lost_jurors.md). We drew 100 such cases in simulation: 2 to 7 relays whose owners run hosts, clocks 2 s off, hosts killed or frozen, and any relays stopped up to four times,
together or in turn. In 20 an idle gateway would have served after 30 s, and in 9 it still did at 45 s, where the runs end.

**The budget.** A head that shows no call is good for 20 s. One that shows calls which would leave too few jurors is good for 13 s, and refuses by itself once they are 7 s old. Calls are dated from the block before theirs.
So service ends about 20 s after the last block without them, whatever follows. **Every block from 10 s after the loss must have the calls,** and each must count.

**Design.** These kept calls out of such blocks, or from counting.

| Gap | Now |
|---|---|
| A door that restarted waited 12 s for its hosts, and for a lease | It needs no lease while its head is recent, and waits 3.4 s, a host's longest pause between dials. When most seats restart and a host is missing, they wait 4 s for its testimony, so the calls come first |
| With few relays, one that restarts resumes at once | For a host with one door or two, a door doesn't wait at all. A host with more has others that have kept running, or the seats wait as above |
| One door's call counted for nothing | Half of a host's doors are believed. Any other call counts towards a refusal in its fifth block, though the host keeps its ten to answer |
| Where one person runs most relays, a host's only door can be down while the ledger runs. No one called it, and it counted for 20 minutes | Any relay may call a host that has under five doors, and does once it has no link to any of them. Such a host can't answer, since it sends transactions only through its doors |
| Each door asked a frozen host for a sign of life every 5 s, at a moment of its own | A host's doors take turns by the clock, so one asks each second, however many there are |

| Option | Why not |
|---|---|
| Count the jurors after every roll call, as after a halt | A block doesn't show how its voters came back, so its body would need a flag. Seats that kept running can't check one, and any leader could then have queries refused. And it misses doors that restart in turn, which halts nothing |
| Count them after every late block | [Tried before](when-the-ledger-stalls.md): a few failed leaders would refuse queries |
| A door that starts calls all its hosts at once | After a power cut, 30,000 renewals when the ledger is weakest |
| Gateways follow every block while a call is open | Among 3,000 hosts one nearly always is. It was not needed: a gateway asks within 10 s, and 10 + 7 + 10 is in time |

None of those was built. We had expected to need the last.

**Measured.** Seconds until two idle gateways would both refuse, in those 100 cases:

| | Over 30 s | Median | Worst |
|---|---|---|---|
| 0.7.0 | 20 | 18.3 | Over 45 |
| Now | 0 | 16.5 | 26.5 |

In 200 cases from new seeds, the worst was 27.0 s. A relay had then stopped for good just before its call.

**Cost.** Where two relays both restart, a gateway now refuses for 2 s while the hosts answer (the median of nine seeds, and 2.8 s at worst), where it refused for none. With four or seven relays nothing changed, and no host was withdrawn.

Colluders who call most jurors can now have queries refused for a block, if they also lead the next four and keep the answers out. With 15% of the seats, an epoch of 300 blocks has such a run about one
time in eight (computed). A sixth block would make that one in fifty, but an idle gateway could then hear of a real loss after 30 s. Hosts with five doors get as many pings as before.

**What is left.** A host with five doors that are all down was found only in turn, until [sentinels watched the relays](bugs/a-juror-behind-five-dead-doors.md). And with one working door of three or more,
a loss counts only after five blocks, which a short halt can put off.
