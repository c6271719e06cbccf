# Testing entries

*[One rule for entries and readers](one-rule-for-paths.md) has replaced the counts of six, the waits and the rule on doors. [Two sides](two-sides.md) decide who may be a standby.*

## The problem

A gateway must leave entries that are [dead](bugs/dead_entries_are_kept.md) or
[silent](bugs/silent_entries_cut_a_gateway_off.md) within about 30 s. But each new entry is a new chance of a colluder
seeing its address, so nobody else may be able to make it move. From inside, silent entries look just like an outage of
hosts.

## Options

| Option | Why not |
|---|---|
| Wait for the ledger to withdraw the hosts, as 0.3.0 did | 90 s, and no help for dead entries |
| Move after a few silent attempts | Any outage, or a few silent hosts, would move every gateway |
| Ping the doors | An entry can forge a door's reply. Sealing it changes every relay, and colluding doors could still choose whom they answer |
| Go on down the secret order without end | Whoever controls the user's network could walk a gateway to colluders |
| **Send lone shares through all candidates at once, and compare** | Chosen |

## The choice

A host already acknowledges a lone share, under a key that only it and the gateway have. So the test needs no new
message, and no relay can fake it.

Three operators' hosts must go unheard before anything happens, since in a small network one host could otherwise time a
call on its own relay. The entries in use are then tested with six hosts drawn by lot, and one reply ends it. Only then
are the other three and six standbys linked, and all tested together. Nothing moves unless some relay reaches half of the
hosts, so an outage moves nothing, and nor do the colluders who outlast it. The standbys are used only if none of the six
reached any.

| Computed | |
|---|---|
| All six tested hosts collude | 1 in 90,000 |
| Entries and standbys are all down, with a third of the relays | 1 in 530,000 |
| A colluder is among those that a blocker of connections can choose from | 86% of users, where it was 62% |

On real processes dead entries are left in 13 s, and silent ones in 20 s. Eight of those seconds are a wait between the
first link and the test. Without it, the standbys could win merely by being dialled first when the user's own link
returns, or by having fresh links after a sleep.

## What went wrong

- With five silent entries, the query that met them could not use the sixth. It had been a door of an earlier attempt, and
  no operator may be both. While hosts go unheard, a gateway now keeps its six entries from being doors.
- Redialling the standbys for as long as no relay answered took a gateway from under 128 dials in 64 s to 150. After one
  round in vain it now waits until its scouts have a lease.
- A standby that was merely near could have had the entries passed over as slow, and two could have named doors to avoid.
  Only the six in use count for either.
- With every door congested, the tests took 50 queries' shares to 240, where a fault test allows 150. A relay's word that
  it is congested is now believed for 15 s, which entries that forge it gain, and the rest after each checkup doubles.
