# Outages were refused as the user's overload

Status: fixed

Script: `outage_is_called_overload`. Found by an independent tester, a model, whose part was checking a record against
every promise.

This is K35.

**How it showed.** In a partition, or with every host paused, an ordinary load was told to send less.

**Cause.** Attempts that hang fill the queue's window, and uploads that are never echoed fill the uplink. Queries behind
them were refused for what was full.

**Fix.** If no host has been heard since the query arrived, and the gateway is cut off, its uplink has stalled or a host
has gone unheard, the refusal names that. One function, `Services.true_cause`, decides it for every failure. The script
has no untrue refusal.

**Tests.** The first four of `tests/gateway/test_causes.py`.

**Cost.** None that we measured. A stall is told from a slow link by assuming 16 KB a second, so a slower link that is
full can be called `no_relays`.

**A second cause.** In a later run 1 of 30 refusals still said `overloaded`, and we first blamed the loaded machine. With
random arrivals the simulation showed it too, on one seed of eight, about 15 s into the outage. That is when a
[test of the entries](../testing-entries.md) ends. It empties the set of hosts that went unheard, so that the next test
needs three new ones, and the refusal asked the same set. It now asks whether any host has gone unheard since one was last
heard, which no test resets.
