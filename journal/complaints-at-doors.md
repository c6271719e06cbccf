# Complaints at doors

## The problem

Among 15% stallers p99 was [1.9 to 2.0 s](timing-0-7-0.md), and the target is 1.0. Each light gateway meets a staller once and learns nothing in time, and [every earlier hedge](hedging.md#readers-come-first) gives colluders more to read.

## The design

A gateway [complains to the host's doors](../docs/routing.md#crowded-hosts), which turn first turns away from their worst hosts. `experiments/routing/stallers.py` tries it on whole nodes.
