# When silence counts against a host

*Its rule for pings is replaced by [silence on a working link](silence-on-a-working-link.md).*

*The code, scripts and commands named here are those of commit `707f28b`.*

A stall leaves nothing signed, so jurors have to see it for themselves. But a host that is asleep, a juror whose own line is
bad and a door that is cut off all look like a stall for the first few seconds.

**One stalled probe is no evidence.** An attempt gives up after about 5 s of silence, and a door takes about 6 s to miss
a host. So every probe that meets a host as it falls asleep stalls. The second probe is told that the host is absent.

**Two stalls and a ping were not enough either.** We guessed that this covered partitions. Then a test cut a host off together
with its doors, and one juror in five found it silent: each entry waits about 10 s for a dial to a lost door, and every
new pair of entry and door starts that wait again. A receipt from the door for each share would settle it, at the cost of a
message on every path of every query. We chose time instead, because only probes pay for it. A host that answers a ping is
plainly there. One that doesn't must ignore four in a row with no relay reporting a fault. In the simulator that takes the median
time to a suspension from 32 s for `stall` to 65 s for `sulk`, which ignores pings.

**Nor were two stalls enough against overload.** A simulated month suspended one honest host. An overloaded host that stalls
one query in five fails two in a row only 4% of the time, which we thought negligible. But complaints and watches have each juror
probe it a dozen times in an epoch, one finding is enough, and the colluders add theirs for free. On 20 hosts overloaded for ten
minutes (`python experiments/audits/overload.py 2`, then `3`), 9 to 27 jurors found each silent, and 27 suspend. With three stalls in a row
it is 3 to 14. The median time to a suspension rose to 43 s for `stall` and 74 s for `sulk`.

**Slow is not silent.** Gateways give up on a host that makes under two tokens a second. An overloaded real machine can fall
that low, so a probe that was still getting tokens counts for nothing. The price is that a host which drips on purpose is
not suspended.

**An answered ping was not enough either.** It showed that the host was there, and we took that for ill will. Once the trial had
a hostile gateway, we tried it on a host that gets the processor a tenth of the time. With bursts 3, 5 or 6 s apart, it stalled
most probes, answered the ping at its next burst, and was suspended. An hour of trial had missed this, because nobody complained
often enough. Now four pings, half a second apart, must all be answered within 1.2 s or all be ignored. No juror then found it
silent at any period from 1 to 8 s. The price is that a cheat can delay its pings, and pass for a starved host.

**The ledger's call is public.** `shy` behaves for 15 s after each one. Probes that follow complaints come at other times, but a
host with few queries draws few complaints, and 2 of 5 lasted out an hour. A second call in an epoch is now answered at a secret time.

**A host that recognises probes** needs real ones: see [lending-real-queries.md](lending-real-queries.md).
