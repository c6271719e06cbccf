# One rule for entries and readers

*Its choice of doors has been replaced: see [the middle relay](the-middle-relay.md). So has its memory of readers: see [two sides](two-sides.md).*

## The problem

Whoever runs a user's entry must not read that user's prompts, so every entry costs jurors. 0.4.0 had two rules for that.
From 30 relays on, six entries' operators never read, and ten people with thirty relays got no tool calls. Under 30, only a
prompt's own carriers were barred, so each retry used up a juror, and an entry's operator read the user's other prompts. Six
functions rationed the paths. The README had five known issues from it, and a leak.

Testers, who were models, also found that five people with two relays lost a few queries in 150 with no fault, and that
their tool calls hung. Both had one cause: a relay owner's host has one door, which is the only other entry, so no path
reaches it. It was still chosen, and counted as a juror.

## The rule

A gateway keeps up to six entries, at most half of the relays' operators, while they leave two thirds of each pool free
to read. It keeps at least one. `overlay/client/choice.py` is the rule, and `exposure.py` keeps the two sides apart.

[Two earlier fixes](bugs/thirtieth_relay_of_ten_people_refuses_every_tool_call.md) were undone because who may read depended on who
runs hosts. Here it does too, so each of their leaks has an answer:

| How it leaked | Now |
|---|---|
| One member's relay lowered everyone's guard | There is no lower guard. An entry's operator never reads |
| An entry's operator started a host, was dropped, and read the conversation | A conversation remembers its carriers. Any recent carrier is barred for an hour too, across restarts |
| The replacement had been reading | A conversation remembers its readers, and they never carry it |
| Three restarts barred everyone for an hour | Only the standbys that are kept, and can be afforded, are barred |

## Options

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How many | By jurors, and half of the relays | A third of the relays' operators, which needs no memory. Thirty relays and six hosts would still leave some users three readers or fewer |
| Why half | Relay owners' hosts are the ones that stay up at night, and the other half is needed as doors | By jurors alone, twelve people with four relays bar all four |
| Which | Skip the costly among the first six | Skipping without end lets a relay with no host draw users in. Stopping at the first costly one lets one large fleet leave many users one entry |
| Who is counted | The listed pool | Those present: a host could move entries by coming and going |
| Hosts as clients | Their entries bar no one | The same rule: among nine people with one away a suspended member reaches 4 jurors, and needs 5. Half of a club's jurors could not probe a relay owner. Hosts have no prompts of their own, and their doors know their address |
| Doors | Any relay. Entries, and then readers, are the last choice | Never an entry: among six people with four relays and one off, a host has no other door |
| One entry | The second share follows the host's acknowledgement, as on any lone path | Both at once would save 0.25 s, and was not built |
| A conversation whose beginning is unknown | No standby that runs a host carries it, and [no recent reader](bugs/a-reader-becomes-the-entry.md) | Hashes of turns on disk would let a thief of the disk confirm guesses |

## What went wrong

- Leaving the entries took 14 s, which six entries had made rare. With one it is an outage. The checkup now goes on once every
  candidate has been heard or has failed two dials, and ends with its last reply: 4.3 s.
- Among five people, the loss of the entry still ended the plain answers that its standby's own host was writing. That host is now the
  last choice while only one entry is linked. A gateway of five people then uses three hosts, not four.
- A failed prompt was first remembered for as long as a conversation. A program that repeats one text was then refused for a week.
  It is now remembered for a minute.
- Three shares at every size took a congested ten-relay network to 208 shares, where a fault test allows 150. Only a gateway with six
  entries sends three.
- Preferring any other door to an entry sent three rounds to the one such door, and a dead host was called silent. It now takes two.
- With three entries in place of six, a burst of pings met the entries' limit, and showed an old fault: a case that withdrew a
  juror still counted it as asked, and waited for no one. 17 of 40 cases ended undecided.

## Cost

Simulated, with seeds 21 and 22 and `mid` hosts. Everyone runs a host. Times are medians of 30. Then each person in turn falls
silent, and a plain query and a tool call are sent every 2 s for 40 s.

| People, relays | Release | First token | Tool call | Lost of 60, no fault | One off: plain lost | Calls lost |
|---|---|---|---|---|---|---|
| 5, 2 | 0.4.0 | 0.40 s | 1.76 s | 6 | | |
| | Now | 0.40 s | 1.26 s | 0 | | |
| 5, 5 | 0.4.0 | 0.15 s | 0.75 s | 0 | 0 of 200 | 158 of 200 |
| | Now | 0.40 s | 1.26 s | 0 | **8 of 200** | 8 of 200 |
| 6, 4 | 0.4.0 | 0.40 s | 1.26 s | 0 | 7 of 240 | 53 of 240 |
| | Now | 0.25 s | 1.11 s | 0 | 0 of 240 | 0 of 240 |

The tool calls' gains are shared with the juries' new thresholds, and were not measured apart.

- One entry costs 0.25 s for each exchange. When it falls silent, the queries of the first 6 s are lost.
- A conversation that a standby has read waits for its own entry. Among five people that is nearly every one with tool calls.
- Under 30 relays a gateway linked six entries, and now links three at most, so one address can send half as much.
- From 30 relays on, a door's operator may now judge the same prompt. It learns an entry, and no address.

## Scouts

A gateway without a lease dialled 24 relays by lot in each round, so each cut-off showed it to more. It now takes them
from its secret order. Going on down that order round by round would show a longer cut-off more relays at once, and never going
on would lose a gateway after a recovery that few relays survive. So it gains 24 more for every five minutes of its roster's age. Among
48 relays, cut-offs of 70, 100 and 130 s show it to 24 in all. The cost: if none of its first 24 is left, it waits up to five minutes.

## Counting losses

`node/losses.py` puts a few worst cases to `hindrance` and `lack_of_readers`, since every set of people with every secret order is
too many. It agrees with brute force on 60 random clubs with uneven fleets. That is evidence, and no proof.
