# Two sides for each gateway

## The problem

Promise 2 says that no one sees both a user's address and their prompt. An entry sees the address, and a host or juror reads, so no operator may do both. Entries change, and
texts come back: as a later turn, a quote, an edit or a retry. 0.6.0 (commit `25a1af8b`) kept a [register](who-has-read.md) of who had read each conversation, and
[guessed from samples](pieces-of-texts.md) which earlier texts a prompt repeated.

- About ten known leaks and refusals were wrong guesses. Excerpts, templates and system prompts leaked, and new chats were refused for an old greeting.
- It took 28 to 46% of the gateway's CPU, synced before each prompt, grew by 4.5 KB a prompt, and kept hashes of texts on disk.
- It covered only entries that carried a prompt. Scouts, tests of standbys, join links and commands showed the address to readers.

## The rule

Each operator is on one side of a gateway, whatever the text, and changes sides only after a week on neither. `overlay/client/sides.py` alone allows a dial or a reading.
`choice.py` only proposes whom to use, so a mistake there costs service and shows no address. [The protocol](../docs/protocol.md#the-two-sides) has the details.

| Option | Result |
|---|---|
| Mend the register | Each fix had brought a new guess, and no sample finds a short excerpt |
| The key alone decides, with no record | It must bar a fixed share of all hosts. At 8% of 3,000, a held answer's lead rises from 7 to 8, and from 12 to 17 with half away (computed) |
| One's own machines on both sides | Only their owner's gateway would pair that entry with that host, so a door would know who asks (argued) |
| Two sides, and a reader moves over after an hour if no entry is left | The prototype, commit `a6c15eb4` less that rule. It made 1.4 early moves a year among five people, and 1.0 among six. Each is a leak that the user never hears of |
| **Two sides, and no early move unless the user says so** | Chosen. `hearthnet start-afresh` moves one reader. It moves no carrier, who could match logged lengths of answers to a chat's history |

Tor too keeps a saved, bounded sample of guards. Arti lets a chosen exit restrict the guard, as our detours did. Here no prompt moves an entry.

### On disk before the first use, with no query waiting

Among 3,000 hosts, most of a light user's queries go to an operator who has yet to read. So "note it first" would mean a sync for most queries.

| Option | Result |
|---|---|
| Write behind, as the prototype did | Seeded stories with a disk of 0.3 to 3 s found operators on both sides after power cuts, both ways round |
| Wait for each new reader's row | 0.6.0's wait again, and a full disk stops nearly all queries (argued) |
| Keep only the carriers, and presume that all others read | A newcomer would have to rest for a week. At the peak's churn, the 24 on the address side last about 30 hours (computed) |
| Permits that expire | A full disk would stop all queries after a day, and each use would depend on a clock (argued) |
| **Clear each listed host's operator ahead of need, and note in memory who did read** | Chosen. A clean stop saves the notes. After a crash, all who were cleared count as readers. Only a first dial waits for the disk |

The mark of a clean stop is a file of its own, since a start must remove it, and a full disk allows that. The record is one file with a digest, replaced whole. SQLite would
write less, but it drops a damaged log without a word, and here that is a leak. The price was a whole record for each new operator: 1 MB among 30,000.

So a large record is now written once for many newcomers. A write that is put off is safe for the same reason as a slow disk: what it takes away is gone at once, and what it grants waits.
Any change to the address side is still written at once. Among 30,000 simulated hosts with 10% churn an hour, ten minutes took **4 writes and 4 MB, where they took 300 and 306 MB** (one run each).
The cost is that up to 1 in 256 of a model's hosts can't read yet, for up to 15 minutes, and checks count them as honest, like the barred. We didn't build an appended log, whose lost tail would be a leak,
or a plain timer, which would keep a gateway that wakes to a new roster from nine hosts in ten.

| Trouble | What happens |
|---|---|
| A full or failing disk | The sides freeze. Those who are cleared go on reading, and no new relay is dialled |
| A read-only folder | The gateway doesn't start, as before. Commands dial only what it last dialled |
| A damaged or deleted record, or a key that is restored without it | Nothing is dialled, until `start-afresh` makes a new one |
| A command beside a running gateway, or under another user | It writes nothing, and dials only what the gateway does |
| A copy of the record | It [counts as a crash](#a-lost-or-restored-record) |

We first knew the gateway's own process by its id. Two containers on one volume can both be process 1, so it now goes by who took the lock.

### A lost or restored record

At first nothing showed that `sides/` had been deleted or restored. That was a step back: 0.6.0 knew a used key, and a copy by its file's date, and then kept older conversations off standbys.

A loss is now noticed by the empty file `used`, which follows the first record, and by a key in a folder without settings. It is refused as damage is. For a copy we weighed these, by argument:

| Option | Result |
|---|---|
| Refuse a copy | It closes the most. But a new owner, a backup by hard links and an upgrade's trial all look like one, and the remedy would drop a sound record |
| **Count everyone but the entries as a reader for a week** | Chosen in 0.8.0, since a refusal is the lesser harm. After any of those, a large network's gateway has no reserve, and is refused once its entries have left |
| Trust no clean stop at all | It needs no detection, so it covers a disk's snapshot too. But after one restart, a user who has asked nothing could name no `entries` and use no link |
| A copy counts as a crash | 0.7.0's choice. The mark of a clean stop holds the record's time of change, which no copy keeps. A wrong guess costs only what a power cut does |

A running gateway has no such mark, and most backups are taken from one. Backup programs keep a file's date of writing, so a record that came over a minute after that date is a copy too.

Four cases are left, as a [known issue](../docs/known-issues.md#your-address). Each looks to the gateway like a case that must be served:

| Case | Looks like |
|---|---|
| A disk's snapshot | A gateway that was off |
| A running gateway's folder, copied without its dates | A crash |
| A copy so old that one of its entries has since rested and read | A moved folder. With no relay left to dial, every move would need `start-afresh` |
| A new folder | A new user |

A second reader, a model, found the first and last sound, and a fix left to try for the others. The record could hold its own time of writing, which no copy changes. And only a copy that is over a week old need be refused.

### Clocks

A week begins at the later of the machine's date and the ledger's, taken while there is a lease. It ends by the earlier of the machine's date, and the ledger's plus the timer
since that block. So no single clock shortens it. Time that the gateway was off counts once a block confirms it. A date in the future is moved back to the present at the next
lease, so a clock that was a year ahead costs a week and not a year.

### Replacing an entry

*0.8.0 added to this: see [Giving up an entry](giving-up-an-entry.md).*

An entry is silent if it is unlisted, can't be dialled, or swallows seven paths in a row. A club's are all silent once no host is heard. After ten minutes the next in the order stops reading, and it takes over a week later.
In a club it waits even if it has never read. Else one person's day off would put a third of six on the address side, and the next loss would stop tool calls.

At first a gateway dropped an entry that its roster lacked. After a recovery, 6 of 16 gateways caught up through such a roster and were stranded
(`stopped_relay_feeds_its_lost_branch_to_others`), where scouts used to save them. So while no entry works, it keeps dialling the unlisted ones.

A gateway can't tell dead relays from its own dead connection. So scouts go only to non-readers who cost at most a twentieth of the jurors. With a third as the limit, every
laptop that woke without a network would have barred that third for a week (argued).

### The upgrade

The register's carriers take the address side, and its other readers stay readers. If it says that it lacks rows, every host counts as one. Only then are its files overwritten and deleted, log and all, since deleted rows stay in
SQLite's log (`deleted_hashes`). A start that finds both files finishes the job. A test kills it at each change of the disk, on a folder that 0.6.0 made.

## What it costs

`experiments/sides.py` runs the real choice on made-up rosters: 12 to 80 gateways for a year, or nine days of the peak's churn. People stay a year, and are off a day a month. It ignores halts.

| People, relays | Hosts barred: 0.6.0, now | Readers who become entries within a week, a year: 0.6.0, prototype, now | Time with no entry | A lost record mixes sides |
|---|---|---|---|---|
| 5, 4 | 1, 2 | 13, 1.4, 0 | 0.39% | 35% |
| 6, 4 | 2, 2 | 42, 1.0, 0 | 0.32% | 33% |
| 7, 7 | 2, 2 | 28, 0.9, 0 | 0.17% | 34% |
| 12, 7 | 3, 3 | 38, 0.05, 0 | 0.01% | 22% |
| 50, 20 | 5, 5 | 1.6, 0, 0 | 0 | 3% |
| Growing from 6 to 3,000 | 5, 11 | 11, 0.25, 0 | 0.05% | 17% |
| 3,000, 300 | 6, 24 | 172, 0, 0 | 0 | 0 |

0.6.0's register guarded those moves for the texts that it recognised. One to three readers a year now become entries after their rest, and a text that is still in use then has been read by an entry's operator.

- **Six is the least for any fixed split,** since one loss must leave an entry, a writer and two jurors. With each person off in turn, the prototype lost 30 of five people's 50 tool calls, where 0.6.0 lost 3.
  Among 6, 7 and 12 people neither lost any (one seed each).
- **The 1 in 25,000 holds,** since the barred already count as honest. Among 3,000 the lead stays 7, and the odds go from 1 in 54,800 to 1 in 51,700. A gateway loses 0.8% of the slots, where it lost 0.2% (computed).
- **Under 140 hosts there are no standbys,** but for relays without a host. With a third of the relays down, up to 1 user in 729 loses all six entries, where it was 1 in 530,000. Among seven people, one pair in 21 cuts a user off (computed).
- **A restart forgets which conversations it has seen.** A 20-step agent then needs a lead of 12, not 9 (computed).

The prototype's CPU was measured with `experiments/heavy.py`: 100 hosts, two cores, three alternating runs of 15 s, and every answer right.

| Gateway's CPU, ms a query | 0.6.0 | Prototype |
|---|---|---|
| 500 tokens, 25 a second | 23.4 to 24.0 | 16.3 to 17.1 |
| 6,000 tokens, 5 a second | 52 to 58 | 22 to 26 |

Of the 731 nearest tests, the prototype passed 432, and nine expected failures. 32 expected a refusal and were served, 200 assumed the register, and 14 stayed expected failures.
The other 44 met its price: 29 after new `entries`, 7 with both of six people's entries lost, and 8 among five people.

## Attacks

| Attack | Result |
|---|---|
| A new operator key | It changes sides, as before. Either design protects only against people with one key |
| A new relay key | The record is by operator, so the week still applies |
| Learning one's side | A reader learns only that it is not among up to 24. In a club that halves the suspects, as before |
| Blocking the user's entries | It brings in no reader. After a week it brings in the next in the order |
| A colluding relay without a host, which never has to wait | Users with a colluding entry went from 36% to 44% among 12 people. No change among 50 or 3,000 (the prototype, 80 to 200 simulated gateways) |
| An old entry stays barred | A club has a reader too few for about 1% of the time (simulated) |

The first four are argued.

## Testing it from outside

A tester, a model that didn't write the rule, tested it by its outcome. 0.6.0's tests asked the gateway whom it had used as entries, so they missed every dial that carried no prompt.
`lab/privacy/sides.py` asks the gateway nothing. It notes each dial of the gateway's machine, and each request that a host rebuilds, and every simulated scenario now has it.

| How weeks pass in a story | Result |
|---|---|
| Shorten the gateway's week, as the prototype's tests did | The test then can't see a week that is too short, and knows the gateway's constants |
| Run through them | A club takes about 1 s of CPU for 100 s, so a week would take well over an hour |
| **Every machine sleeps** | Chosen. It costs nothing, and the dates are true. No story has a gateway awake for days on end |

Whole nodes are too slow for 3,000 hosts. There the gateway is whole, its ledger is scripted, and the story offers a message to every host whose reading would matter. So jurors' choice is tried only in clubs.

| Run | Stories | Operators on both sides |
|---|---|---|
| The prototype | 8 among 20 to 3,000 hosts, and 6 clubs | In 7 and in 5: through scouts, and after power cuts |
| The rule, among 20 to 3,000 hosts | 400, of 73 years in all, in which operators changed sides 6,183 times after their week | None |
| The rule, in clubs of 5 to 12 | 44, of 3 years, with 47 changes | None |
| `lab run random --with shared_operators=true` | 12 seeds from 7000 | None. Seed 7011 breaks `completions` behind a slow home link, as 0.6.0 does, and now `service_returns` too, by 1.5 s |

The stories do find six mistakes that a test makes on purpose: a week of six days, a carrier that may read, a side used before it is on disk, a clean stop that names no reader, free scouts, and a restart that forgets.
On real processes a proxy noted each dial, through a reader's link, a deleted `state`, an outage, new `entries`, joining again and three commands. Only `start-afresh` added a relay.

- **Porting found one regression.** A query waited 10 s for its entries only because a standby had answered. Without standbys, a restart of 4 s lost it.
- **A wrong guess:** that every gateway is served again by itself once all is mended. After a kill its readers' weeks began only with a lease, so one whose entries had all gone for good stayed refused. The timer now ends them.

## A tester's findings

A tester, a model that didn't write the rule, ran clubs of six on real processes. It logged each `connect` of the user's programs, and each marked prompt that a host rebuilt.

No operator got onto both sides through a full or read-only disk, `kill -9` of the gateway or of the whole network, a deleted `state`, a dead entry, a halt, or commands beside the gateway.
Nor did one after an upgrade of a running 0.6.0 club, though 0.6.0 itself had dialled a link's relay and let its operator read. These were found:

| Find | Fix |
|---|---|
| A link's relay is down and unlisted, so the user joins by file, and its operator reads. When the relay returned, the record made that reader a carrier at once | It rests from both sides for a week. A link now names its sender, who reads nothing from the first dial on. That word may be a lie, so it frees no one |
| An unlisted relay in `entries` was dialled though no one knew whose it was | It isn't, and the refusal names `--join` |
| After a crash, a gateway with no entry left was refused for ever | A week by the timer ends an undated week |
| If all of a club's entries swallowed replies, no replacement rested | They count as silent until one carries a reply. A gateway with standbys, or over three entries, still rests none if all of those swallow |
| A test assumed that three checked answers reach all four readers. Each reaches three, and 3 simulated runs of 60 left out someone with a relay | The test asks until all have read |

A second tester, also a model, read those fixes, and joined a club on real processes by a link that 0.6.0's code had encoded. Its relay's operator took the address side, and the folder knew the link by the same digest.
A link's word protects only against an honest sender: one who leaves out the name, or gives another's, is as free to read as before.
We then had gateways refuse a link without a name before dialling it, in five lines. That would end every short link of every earlier release, which an upgrade promises to keep, and a dishonest sender would just give another's name.
0.8.0 refuses them after all. Only links from before 0.7.0 lack the name, and a dishonest link is outside the threat model.

Last we let no one read while a relay of unknown operator is on the address side, in [two lines](../experiments/no-readers-after-a-dead-link.patch). That believes no link. But one dead link then had a simulated club of six refuse its query,
and would for a week. It also stops no dishonest sender, who can give an `https` address, or run the relay under a second key. 0.6.0 let the sender of every link read, even one that worked.

A gateway that was off for three weeks, and has lost its entries, must run for four before it replaces them by itself. Counting silence by the machine's clock alone cut that to one, and was dropped:
a laptop that is offline both before and after a holiday would give up entries that work (argued).

When one of six people's entries leaves, its replacement rests at once, and three readers remain. That is just enough for tool calls, so any further absence refuses them for that week.

### A link's relay stays an entry

The guides had founders join by their own short link, while the threat model warned against one's own relay as an entry. A third tester, also a model, asked whether that matters.
A link's relay goes on the address side, and where jurors are scarce a gateway keeps the entries that it has. So there the link chooses an entry for good.

| People, each with a relay and a host | 4 | 5 | 6 | 8 | 12 | 40 |
|---|---|---|---|---|---|---|
| Entries in use | 1 | 2 | 2 | 2 | 3 | 3 |
| Gateways that use the sender's relay, after a short link | 100% | 100% | 100% | 100% | 20% | 6% |
| ... after a join file | 20% | 40% | 36% | 26% | 20% | 6% |

Those are `choice.plan`'s results for 200 secrets. Among six people on real processes, it was 15 of 15 joins by link, and 5 of 15 by file.
No one node learns more. But one person who runs the middle and the host sees a prompt and its entry. If all members join by their own links, that entry is the asker's at least half of the time, and its address is public.

| Option | Outcome |
|---|---|
| Draw the entries as if no link had been dialled | The sender reads nothing for a week either, so five people would have no tool calls in their first (argued) |
| Leave one's own relay off the address side | A link's word for whose relay it names can be false, and friends gain nothing. Not built |
| The guides use a file for one's own gateway | 0.7.0's choice. Friends' links stayed a known issue |
| **Under twelve people, `network share` gives the long link** | Chosen in 0.8.0. It dials no one, but has thousands of characters, so a chat may need a file. Invitations stay short, and a new gateway refuses those |

A gateway that has joined by a short link keeps its entries.

## Two gaps that stay

**An entry can be a door.** 0.7.0 kept the entries in use from a request's doors, but forgot them at its next try. The prompt now remembers them, which `test_an_entry_that_carried_an_earlier_try_of_the_prompt_is_no_door` shows.
Under five relay operators the gap stays. Among four, with two entries, a third operator's host has one other door, so if that is off, each path to it ends at an entry. We tried dropping those paths. In all ten seeds of the test of that case the host was lost, which among six people leaves too few readers for a tool call.
A second reader, a model, has one thing left to try: each prompt uses one entry, and only the other may be its door.

**A reader who becomes an entry can carry a conversation that it read.** Any rule that prevents this must either know which texts that operator has read, or never dial it. The first is 0.6.0's register, which missed excerpts and quotes,
and no record can find a paraphrase. The second makes every reader one for good. In a club everyone has read within a day, so a gateway then dies with its first entries. We ran that with `experiments/sides.py --for-good`, for twelve gateways and a year.
Among six people they had no entry for 7.3% of the time, where the rule gives 0.2%, and only one for 35%, against 15%. Among twelve it was 0.5% and 16%, against 0 and 0.5%.

## Scripts

The upgrade answers `deleted_hashes`. `power_cut_makes_a_gateway_doubt_its_record` holds: after a real power cut and an entry's loss, 12 of 12 older
conversations were served. We ran a copy that expects five people's two entries, and fails on any refusal.
