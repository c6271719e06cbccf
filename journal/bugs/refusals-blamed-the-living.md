# Dead hosts were called lost relays, and dead jurors lost hosts

Status: fixed

The rest of K100. Testers, who were models, saw one untrue `no_relays` in 24,889 queries, and some tool calls that said `no_verified_host` before `no_jury`. There is no script.
We read every path to those codes, and then simulated the faults that reach them. Their records are gone, so we can't tell that these are the paths which they met.

| How it showed | Cause |
|---|---|
| Among six people, all hosts and one of two entries died. Up to 6 of 12 queries said `no_relays`, in 10 of 11 runs | With four relays, the dead one lies on many paths. Two exchanges in a row that lose all of theirs [blame the relays](lost_relays_were_called_lost_hosts.md), though others have just got through |
| Among five, three hosts died under 40 tool calls. One said `no_relays` with every relay up | By reading, an attempt ends as a lost path if only one door calls its host absent. Three of those end a query, whatever [the count](lost-hosts-were-called-lost-relays.md) says |
| With that mended, the same call said `no_verified_host`, while the fourth host was answering | A query names whatever its own attempts met |

**Fix.** A door's word that a host is absent has crossed the relays both ways. If one has come in a query's last 5 s, lost paths don't blame the relays.
If a host has replied since a tool call arrived, and over a third of the jurors are unheard, that call lacks a jury.

**Tests.** In `tests/gateway/test_true_causes.py`, all six cases of `test_a_club_s_lost_hosts_are_not_called_lost_relays_because_one_entry_is_down` failed before.
So did one of four of `test_tool_calls_whose_jurors_have_died_blame_neither_their_live_host_nor_the_relays`, which needs both rules.

**Cost.** Only the words of a 503 change. If middles fail within 5 s of a host's death, a query may blame the hosts. A gateway that has no link to an entry still says so.

**Left alone.** If every host that may read is dead, tool calls say either `no_verified_host` or `no_jury`. Both are true then.

**A wrong guess.** With six relays whose operators run no host, 27 runs of the first fault gave no untrue code.
