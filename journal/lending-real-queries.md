# Lending real queries

*[Removed](silence-on-a-working-link.md) in 0.2.0. Jurors now send only [made-up probes](../docs/audits.md#probes).*

*The code, scripts and commands named here are those of commit `707f28b`.*

`picky` stalls users and answers anything worded like a probe. None of 1,526 was suspended in a simulated month. Better wording
only moves the contest, so the probe has to be a real query.

| Source of the query | Why not |
|---|---|
| The one that stalled | The host has seen it, and answers whatever it sees twice. |
| A juror's hearings or own traffic | Stalling would earn a host prompts that were never routed to it. |
| A small share of every query | The user is served elsewhere and loses the cache. At 1% that sets the p99, and gives a host four probes an epoch. |
| Queries for any host that is complained of | Complaints are free, so anyone could have every query answered twice. |
| **Queries for a host that this gateway saw stall** | Chosen. No one else can start it, and the host can't tell. |

That alone is too slow. Among 40,000 gateways few meet one host twice, and a jury needs over 100 loans. So a few lapses put the host
on probation, and then every gateway lends. Lapses can't be contradicted. Each juror's weigh one in all, and the ledger takes at most
3% of hosts, which also keeps an overloaded network from doubling its own load.

The ledger first took the hosts with the most lapses. The month never filled the list, since it plays out 1% of the troubles. With all of them
played out, hostile lenders filled it with troubled honest hosts, and 3 of 20 `picky` were suspended in five hours. By lot it was 8 of 11
(`hearthnet audits simulate --hosts 600 --hours 5 --kinds picky --cheats-per-hour 3`). Lending nine queries in ten instead of three in
four gained nothing that we could measure: 30 of 45 against 22 of 31.

**What counts as silent.** Three stalls in a row is safe for a dozen probes, but a hostile lender can buy any number. A running score
has no such flaw: stalls minus other outcomes reaches 2 with a chance of (p / (1 − p))², however long it runs. That is 6% at p = 0.2, like
the old rule. A lead of 3 is safer, and in 2.5 simulated hours it caught 13 of 17 hosts that stalled 72% of loans and 0 of 16 that
stalled 58%, against 12 of 13 and 5 of 12.

**Two wrong guesses, both found on whole nodes.** The simulator first gave stallers a full share of traffic. A real one gets only
first turns, since no conversation returns to it, so catching `picky` takes twice as long. And a router often asks with a patience that only
a cache hit could meet. A slow `picky` said "busy" to 27 of 29 loans, and each offset a stall. Such orders now count for neither side.

**A probation is public**, and `sly` behaves during one. Jurors could hold loans until it ends, but only until their epoch closes, which is
public too. Probations could double, but colluders could then keep honest hosts in one for good. We did neither. A probation starts only
with the next epoch, so a host that merely fears the ledger is caught before it. Eight loans a stall, remembered for a day, caught 5 of
19 `sly` where three for an hour caught none, but only at the full share of traffic. At the real share, none is caught.

**Marked loans can't be beaten, only made useless.** A cheat's own gateway lends prompts that the cheat answers. One for each real
query is enough: none of 25 `picky` was suspended. We looked for a rule that survives this, and believe that none is safe. A juror can't
tell lenders apart, so a cheat that stalls a fifth of its own loans and floods the jury looks exactly like an honest host that stalls a
fifth of everything. Control probes fail the same way. Lenders would need a scarce identity, which users don't have. So lapses are only
counted, and never offset. The cheat stays on probation, and loses three quarters of its users.

**Prompts that make an honest host stall.** A deadline of one second, after which a host rightly falls silent. A patience so long that
the gateway stops believing the announced wait. A schema that outgrows its limits, a prompt that takes minutes to read, and an answer
long enough to meet any hiccup. The juror leaves at the deadline, refuses the next three, and counts only stalls in the first 128 tokens.

**The lender also chooses the host's other work.** We missed this at first, because the stand-in knows how long its answers will
run. The llama.cpp engine can only guess, and leaves its memory pool out of the guess. With a stand-in made to guess too, and all
its streams taken, all four jurors of a test found an honest host silent. On llama.cpp itself, with two streams taken by long answers, a query that was promised in
6 s had no token after 24. A full pool can also pause an answer that has begun. In both cases a host now declines just before it would
be taken for stalled. A cheat always could do the same.

We missed one. A real engine only guesses how long the answers ahead will run, so a lender that filled an honest host's streams could have it
accept loans and never begin them. The stand-in's guesses are exact, and hid this. A host now takes back an acceptance that it can't keep.

**Not done: unseating discreet jurors.** A gateway could show them a proven wrong answer without the accusation. But the first fail is on the
ledger within seconds, so they would only have to look there. And a silent juror can't be told from an absent one.
