# Parameters that founders can change

**Problem.** `Parameters` is hashed into a network's id, so a network that had outgrown one could only be founded anew.

**Decision.** A decree puts an `Override` on the roster, which holds from the next epoch. It names one of three parameters. The others were rejected by reading their uses, and none was tried:

| Parameter | Why it stays fixed |
|---|---|
| `lease_seconds`, `block_seconds` | A node that is cut off goes by the value that it last saw, and promise 4 rests on that |
| `jury_size`, `min_jurors` | The juries of open epochs are worked out from them, so a change would redraw a jury in mid-case |
| `epoch_seconds` | Suspensions, votes and presences are counted in epochs |
| `tick_seconds`, `frame_ticks` | Both ends of a stream must agree |
| `committee_seats`, `doors`, `snapshot_blocks` | Nobody has needed to, and each has state that would have to follow |
| `founder_quota` | It is spent at the founding. `grant-quota` does its job |

`audit_rate` looked harmless, and is not. In a genesis it replaces every rate, so a vote for 5% would have lowered a suspect's 25%. A voted one is therefore only a floor.

Relays take a new `entry_rate` at their next housekeeping, with their links open. So a change costs no query and no restart.
