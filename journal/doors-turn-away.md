# Doors turn first turns away

The limits on this page were [changed for listed texts](the-tail-with-listed-texts.md#do-doors-still-earn-their-lines).

## The problem

Lots leave some hosts with twice the mean load, and those hosts make the tail. A crowd lands on one slot before the bulletin has heard of it. And a host that
boasts, or hides a part's demand, gets more than its share. All three need a measure of load that the host has no say in. Its doors have one.

## Busy marks, or refusals

The prototype published the busiest quarter of hosts. We tried that against a door that just says no. Figures are p99 and the median in `lab routesim`, on 300 honest hosts and
four seeds, with the router of the time:

| | p99 | Median |
|---|---|---|
| Nothing | 0.82 | 0.162 |
| **A door turns a first turn away, once** | **0.76** | 0.171 |
| ... twice | 0.79 | 0.171 |
| Marks that every gateway knows, 6 s late, passing over one host | 0.76 | 0.158 |
| ... passing over any number, for spares too | 0.69 | 0.154 |
| Every gateway knows every count, and takes the least of eight | 0.65 | 0.152 |

So marks are faster, by 0.07 s here, and the last row (`compare.py --rules index`) by 0.13 s with the final router. We chose refusals all the same:

- Marks flip about once a minute for each host. That is 25 changes a second for every gateway to apply at the peak, and ten times as many at ten times the size.
- With marks, junk traffic hides colluders among the idle. With the last row, stallers do so by themselves, since they serve nothing: p99 was 3.3 s against 2.2, and they read 35% of conversations against 25%.
- A crowd needs refusals anyway.

A refusal costs about 0.09 s and an upload, for one query in twenty. If honest speed matters more than the worst case, marks are the place to look.

## What to count, and against what

| Choice | Result |
|---|---|
| Count all shares | A staller has no later turns, looks idle, and reads 25% of conversations. Counting only first turns gives 21%, and 0.1 to 0.4 s less. |
| Swamped beside the median host | Junk swamps nearly half of the hosts, and a query is passed on twice: colluders read 40%. Beside the third quartile, 34%. With speed not counting after two refusals, 31%. |
| A fixed rate for swamped | It fired in ordinary traffic, and hid demand from the bulletin: hits fell from 0.91 to 0.88. |
| After a swamped slot, a fast host that lacks the part | A crowd 0.15 s faster, and the peak 0.05 s slower |
| After a swamped slot, 8 or 32 times the slots | 1.25 or 1.13 s in a crowd |
| One door's refusal is enough | Not built. Colluding doors alone would lift their share to 22% (computed). |

## What remains

- Junk still lifts colluders with the hardware for it to 31%, and 33% on fresh seeds, since it raises the limits that would catch a host hiding demand. That needs a price on admission.
- A crowd's first seconds all reach one host's five doors. They refuse cheaply, but their work then does grow with the traffic.
- With 30 hosts a door has five, which is too few to compare. `test_a_flash_crowd_is_spread` holds on its seed, but over sixteen seeds the busiest host has 2.1 times the mean,
  where the limit is 2, and only five seeds meet both limits. Quotes spread a small crowd better.
- A host with far larger hardware is called busy like any other.
