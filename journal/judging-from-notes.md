# Who read a query, and one set of checks for fuzzing and privacy

*The scripts named here ran last at commit `7632f51`.*

**Problem.** Four things made the lab's word weaker than it looked.

- The colluders' share was a sum of counters. It took in probes and the warm-up, counted a prompt twice if two colluders read it,
  and could say nothing of conversations or of one minute of a run.
- `completions` excused every disproved answer while any cheat was in service. A history in which half of 1,000 honest answers
  were disproved passed, beside one colluding juror.
- Fuzzing had a network, a load and three assertions of its own, and the privacy checks had two more networks and a second HTTP load.
  So mutated traffic never met `one_order` or `bans_hold`, and the privacy searches met one fault.
- No test played a random scenario, and about one in forty broke a check.

## Hosts take notes

| Option | Why not, or why |
|---|---|
| The gateway's trace of each query | It isn't there over HTTP, it leaves out jurors, and it is the word of the thing under test |
| More counters at the hosts, less those of probes | Still no way to count a query once, or to tie it to a conversation |
| Each host notes the seed of each request that it reads | Chosen. The load already gives each query its own seed, so the turns stay as they were. A note is five bytes, appended to one file for the machine, and outlives a kill |

On 20 hosts with three colluders and a tenth of conversations calling tools, seconds 10 to 30 had a bound of 41% by counters. The notes
gave 35% of queries and 37% of conversations. Over the whole 50 s they gave 34% and 45%: the longer the window, the more turns a
conversation has in which to be read. Seeds have 32 bits, so among two million queries about one in 2,000 shares its seed with another.
At first all queries of a batch's lane shared one, since a seed came from the conversation and the time. Turns that are due together are now counted too.

The same notes mend `completions`. A disproved answer whose text was right so far is counted apart only if a host that spoils answers
noted that very query. Requiring any colluder would still have excused all that a colluding juror hosts, though its answers are right.

`outages_refuse` let any second fault excuse any wording of a refusal. Now a fault allows only the causes that it can have: relays and
the gateway's own faults allow "committee" and "relays", and hosts' allow "host" and "jury". Nothing allows `overloaded`.

## Large runs

| Need | Choice |
|---|---|
| A new network's audit rates | The genesis is dated now. Several machines have no coordinator, and a rounded clock would split them at the boundary, so there `--founded` gives the date |
| Records that outlive a power cut | Each 5 s a load process appends one compressed stream. A torn one is the file's last, and is left out. At the end the file is written again whole, which packs better |
| Leases of 40,000 gateways | A status for each would be most of the file. A process writes one event each 2 s: the newest height that it holds, and the oldest among gateways that sent an attempt |
| Verdicts survive, with no marked end | A node that says it is ready must hold each verdict that is a lease old. That needs no list of faults, and now holds in every scenario too |

## Fuzzing as a fault, privacy as a check

The world knows whose event is running, so the fault `fuzz` can name the nodes that mutate. The scenario `fuzz` names all, and keeps
BLS, whose parser the cheap stand-in would spare. Service must now return within 15 s, where the fuzzer allowed 90. A fifth of random
scenarios with liars have only those mutate, and there 99.9% of queries must still complete.

The move showed a blind spot. The fuzzer's two hostile hosts forged transactions four times a second, and in a run that was looked at
neither got one query, so no signed token was mutated. The old test did not ask for that layer. Now every other colluder forges, and the test
asks for all seven layers.

Any simulated scenario can be tapped, and every run on processes has debug logs, bad requests, and the search for answers and addresses.
Tapping is off by default: a random scenario takes several times as long, and half a gigabyte.

## Size

The aim of 10,000 lines for the lab and the experiments is missed again. They were 12,656, and grew. The second fuzzing network, the
privacy day, its HTTP load and the shared-operator patch went, but the notes, the appended records, the two new scenarios and the new
checks are about as much again. A search for names that nothing uses found none.

`hearthnet bench` is not a scenario. It shares the player, records, figures and checks, and the scenario `peak` plays its workload.
But a scenario on processes asks each node for its status twice a second, which would change the CPU that releases are compared by.

## What the saved failures were

Six seeds broke a check in 0.2.0. One was a leader's block that voters refused. The other five all ended in `overloaded`, which at first
looked like one fault of the gateway's queue. Each query's trace, and each host's queue of audits every 10 s, showed six causes.

| Seed | Cause | Fix |
|---|---|---|
| 50063 | Findings that a 30 s outage had held up were averaged in as jurors' slowness. The gateway then began no tool call for 12 s, with jurors idle | A finding's time starts again when its juror could not be reached |
| 96 | A disputed answer of 8,500 tokens went to 30 jurors, 3.7 MB, in the same lane of a home link as its user's prompts | Disputes take the back lane |
| 715 | After a gateway's pause, one 7,700-token prompt with no room paused the queue, and 15-token chats failed behind it | Prompts under 512 tokens have a flow and a pause of their own |
| 716 | A heavy user's held audits used up their slack, so hosts with free streams declined every 15-token prompt for a minute | Audits have no slack. Their own share of the time bounds their wait |
| 716 again | That passed once, by luck. Audits had tier 0, so a heavy user's outranked a light user with six answers open on five hosts | An audit goes by its length alone |
| 715, 50072 | One arrival above a flow's peak, once its head had waited 5 s, made it an overload, and five waiting queries were shed | It must have grown by eight since it became slow |

The last is a trade. With 30 gateways at five times capacity (`experiments/audits/held_checks.py overload`), tool calls sent from 15 s after
the overload took 4.3 s under the old rule, on earlier routing, and 2.9 s in calm:

| Growth that makes an overload | Completed | Median seconds | Seeds 96 and 715 |
|---|---|---|---|
| 4 | 31 of 34 | 7.5 | Pass |
| 8, chosen | 34 of 34 | 9.9 | Pass |
| 16 | 34 of 34 | 11.4 | Pass |

Seed 6021 still loses 2 of 311 queries to this rule, on a home link that is four fifths full. So a rule by time was tried: slow, not empty for
15 s, and a quarter larger. It recovers sooner (34 of 34 in 6.6 s), but breaks 96, 715 and 50072, whose hold-ups last longer.

**What failed.** In 50072 every answer is audited, and two of five hosts are slow. Their audits fall behind, which makes the three fast hosts
unusable, and so sends prompts to the slow two. Holding a gateway back while 3 of its cases are late, or 6 or 10 are open, only made its
batch outlast the scenario's allowance. Making spare prompts wait for all of a host's audits broke two checks that had held without it.
Counting open cases towards a gateway's tier changed nothing. None was kept. The loop is still there, and ends when the load does.

Seed 96 was not cured by that. It passed on three versions after its fix, and failed at "Don't tell a whole queue that relays are down because one path
was lost": after the hosts' outage the home link is full for 45 s, and 12 of 139 queries are refused. [Checks under overload](checks-under-overload.md#after-an-outage-on-a-narrow-link) has the causes and fixes,
and those of 6021. A pass of one seed says little, since any change draws other hosts.

**The search, after hosts were chosen by lot.** Of about 180 random seeds, four broke a check: 6021, and three (5025, 8044, 8083) in which a
batch job outlasts its allowance. None broke a check of safety. `audits`, and `long` with a light load, kept every check.
A scenario made in Python replayed differently from its saved file, because a whole number among the parameters gave another genesis. That is [mended](bugs/a-scenario-and-its-saved-file.md).
