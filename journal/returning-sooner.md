# Returning sooner

**Problem.** In [the last peak](large-runs.md#the-peak-again), service returned 18.4 s after a third of the relays were started again, where 15 are allowed. One query ended 0.74 s late.
[The earlier trace](returning-from-a-power-cut.md) had found a chain of waits, and no one fault.
