# Relays that joined late changed the next committee

Status: fixed

T7. Found by a reviewer, a model, who ran a test at the size that it had before it was loosened.

**How it showed.** Ten relays that joined once the seed was known changed who sat next, at six of eight sizes.

**Cause.** The candidates were frozen, but other inputs were not. Latecomers raised the count of colluders, and so the committee's size. They also counted in the limit on trees,
and in deciding which relays were untried or away. Leavers changed the size too.

**Fix.** The count of colluders is frozen with the candidates, and is on the roster. The size follows from it alone. The draw runs without the latecomers. One of them then gets a further
seat, if that would stay empty and doesn't raise the quorum. Only a recovery or a vote to shrink changes the count within an epoch.

**Tests.** `test_joining_or_leaving_late_cannot_steer_the_draws` has its 12 relays and 4 seats again. `test_late_joins_move_no_seat_at_any_size_from_4_relays_to_300` tries even and uneven trees.

**Cost.** The size must be safe for the shortest list that departures can leave. So a network that set `committee_seats` under 48% of its peak gets that many, up to 151. The default is unchanged.

**What joins still do.** They raise the peak, and so the list's least length. A relay that leaves afterwards may stay listed, and keep its place in the order.
