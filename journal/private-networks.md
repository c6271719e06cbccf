# Private networks

**Problem.** A community couldn't keep strangers out. On 0.6.0, after `restrict` and `revoke-links`, new gateways joined and got answers, by an old link and
by one that an ordinary user had made (measured once, by a model that played the founder). One leaked link gave away the members' machines for good.

**Decision.** The ledger's `Gate` holds a public key. An entry carries shares only on a link whose handshake was signed with that key's secret.
A vote for `private` empties the gate. A founder's node then makes a new secret, and members tell it to each other on the links that they already have.
A link from `network share` holds it.

The options below were weighed by argument. Only those in bold were built.

## The proof

| Option | Outcome |
|---|---|
| A password, with its digest on the ledger | Every entry could use what it is shown anywhere, and so could whoever reads its memory |
| A MAC on the handshake | Bound to the link. But an entry needs the secret to check it, so one that returns after a vote would refuse everyone until it is told |
| A member's certificate in each link | Links could be revoked one by one, but each would show the entry who brought this user |
| Blind tokens or ring signatures | Our libraries have neither, and tokens need an issuer that is online |
| **The secret's Ed25519 signature on the handshake's hash** | Of use on that link alone, the same key for all, and checked from the ledger |

Hosts show the same proof on anonymous links. If jurors came in under their ids, an entry could tell a colluding host which query is a probe.

## Who makes the secret

| Option | Outcome |
|---|---|
| The first voter, so that the others vote for a key that they hold | It spreads while the vote is open. Founders who each run `expel` and then `private` would hand it to the member whom they are expelling |
| The command whose vote carries | One founder can always wait to be last, and then withhold it, which closes the network. A command that dies loses it. Founding would need another mechanism |
| Sealed to each member, on the ledger | 240 KB for 3,000 members (computed), where a transaction has 9 KiB. It misses those who are away, and no one can check a box |
| Any relay | There are more colluders among them, and each could add a key |
| **A founder's node, after the vote** | The ledger takes the first key. If its secret hasn't reached another founder's node in 10 s, that adds its own, once for each vote |

So a founder that withholds costs 10 s, and no vote. If it then tells one member alone, the member passes it on. [Only one key ever counts](#one-key).

The secret follows from the maker's key and the vote's time. So no crash loses it, and a vote that is repeated after a recovery gets another.
No node asks for it. Whoever has it tells each linked peer that is a member on the roster which has the key, so no stale roster can give a new secret to an expelled member.

`Genesis` can't gain a field. `admissions = 0` was free as a mark, but someone would set it and mean only "no uninvited hosts". So a private genesis has version 2,
which earlier releases refuse, as they should. Its gate starts empty, and gets its key as after any vote.

## The minute

Shutting out at once would fail members' probes and audits until the secret reaches them. So entries honour the earlier state for 45 s of ledger time, and then
close any link that still has circuits. A client gives up after 20 s, since its roster may be a lease behind. It ends its own circuits, and sends no more.

That is why entries have no fault that says "get a new link". A gateway learns it from the certified roster, so no entry can lie about it, and no refusal ever
makes a gateway doubt its entries, test its standbys or rest a reader.

| Seconds from the vote's block | Simulated | Real processes |
|---|---|---|
| The ledger has the key | 2.0 to 2.1 | Not timed |
| Every member has the secret | 2.1 | Not timed |
| A gateway with an old link refuses | 24.9 to 25.5 | 25.5 |
| Its stream under way ends as `new_link_needed` | Not timed | 22.1, 22.1 and 26.1 |
| Every entry refuses a gateway that ignores all this | 46.0 to 46.1 | Not tried |

The simulation had whole nodes on links of 25 ms, and no colluders: five seeds each with 4 relays and 6 hosts and with 14 and 40, and one with 30 and 150. Each made one key.
The real processes were a test network of 4 relays and 6 hosts on three cores, asked once a second by the official OpenAI client. A proof costs an entry one
signature check for each link and vote, which took 77 µs, and adds no round trip.

## What went wrong

- **A resting gateway went back to rest.** The vote woke it, it was still within its 20 s, and so it counted as ready. It now rests only with the new secret.
- **A paused founder's host would have added a key.** Its links are anonymous, so no one tells it the secret, and its owner's gateway would have been the only one to show that key.
  Found by reading. A host then minded the secret only while on duty. Now [a resting one is told too](bugs/a-resting-host-is-told-no-secret.md).
- **A new short link dialled its sender's relay.** In a club that person has usually read the user's prompts, so the link would be refused, or cost a reader for a week.
  A gateway now first asks its own entries, and dials nothing more if the link's secret fits their ledger.
- **Late votes.** `private` can carry again, so the fifth and sixth founders' votes would begin a second one. An order names the gate that it replaces, which voids those that cross with the
  last needed vote. A founder who comes later still is told that the vote would be a new one, and in a terminal is asked first. Refusing it for a while, as for grants, would also refuse a real second vote.
- **The size.** The study guessed 300 lines, and it took about 590. The proof and the gate are the smaller part. The rest spreads the secret, keeps it, and carries it in links.

## A tester's findings

The tester was a model that wrote none of the above. It found the first three by reading, and saw each fail on whole simulated nodes before its fix.

| Found | Fix |
|---|---|
| **An honest entry whose ledger had stalled let old links in for as long as that lasted.** It hadn't seen the vote, or its ledger time stood within the 45 s. Middles and doors believe any listed relay. An honest gateway stops by itself, so this took a changed one | An entry's time runs on by its clock. With no lease and no block for 45 s it takes no share, since it may have missed a vote |
| **An expelled door kept its hosts.** A host keeps a former door's link while it is in use, and took new shares on it. One lone share in ten seconds keeps it so. The door was served 60 requests of 60, from 30 s after `expel` and `private`. This is older than private networks | A host takes shares only from a listed relay. Streams under way still end |
| **An entry that was a block behind refused a member,** which showed the new key in place of the old. Its housekeeping would then have closed the link | It keeps a link's last two keys |
| [A resting host was told no secret](bugs/a-resting-host-is-told-no-secret.md) | See that page |

The first fix also holds in a public network, since a stalled entry can't know which it is in. Refusing as soon as the lease ends would be simpler, but would take a relay out 25 s sooner for nothing.
We stalled a gateway's first entry for two minutes, among 4 relays and among 10, with three seeds of 40 queries each. None failed with the rule or without it. The slowest took 0.88 and 0.48 s with it, and 0.63 and 0.43 s without.

**Left at the time.**

- Founders who withhold can take turns, since each new key starts the others' wait again. With none, one, two and three of them the secret came after 2, 14, 24 and 34 s (simulated, one seed). Without that wait, honest founders would each add a key.
- A founder can add its key late, and share it with its own guests alone, which marks them (by reading). That is now [closed](#one-key).

**What held.** In simulation, no host got a verdict in ten minutes without any secret. Once, on real processes (5 relays, 9 hosts, three gateways and the official OpenAI client):

- A host that had been paused until it was unlisted was told the secret, and its owner's gateway went on.
- Every member was killed and its `secrets` deleted or damaged, and one relay lost its store. The same link got answers 14 s later, and no key was added.
- A newcomer's gateway got the secret from its host. After `expel` and `private` it was refused in 22 s, and could share no link.
- The secrets were in no log or store, and only their owner could read `secrets`.

A node that can't write `secrets` goes on and warns, and shares no link until it is restarted.

## One key

**Problem.** Entries took every listed key. So a colluding founder could add one, first or at any later time, and put it in its own links alone. Its guests then showed another proof than everyone else.
A second tester, also a model, saw both ways work on whole simulated nodes. It weighed these by argument, and built the last, which [the committee's tally](#the-committee-backs-it) has replaced.

| Option | Outcome |
|---|---|
| No key after the first minute | The colluder adds its own within the minute |
| A new key replaces the old | One key at a time, but each founder could then shut out every link by itself |
| An entry takes only a key whose secret it has | The guest still shows the mark to a colluding entry, and blames the honest ones |
| The key that most founders hold, however few they are | One key at a time. But two colluders close the network if only one honest founder's node has been online |
| No key counts until over half of the founders hold it | No mark, ever. But colluders who vote and then keep silent close the network, if the other voters are a bare half |
| That tally as a decree | It saves a record. But nodes would cast their owners' votes, and a recovery would have to forfeit each |
| **Any key counts until over half hold one, and then that alone** | Among them is an honest founder, who tells everyone. Nothing waits for the tally, so it can't close the network |

It took 31 lines. With all founders online the gate settled 1.0 to 1.5 s after the vote was seen (simulated: three seeds with 4 relays and 6 hosts, and one with 14 and 40).

**What that left.** Until it settled, all was as before. A colluder that made the first key could also release it late and have it win, which spoilt the links shared meanwhile.

### The committee backs it

Waiting for the tally ends both, but waiting for founders can close a network, since most may be asleep. All that the tally must show is that one honest node has the secret.
**So it now counts seats, and no key is good before over a third of them hold it.** Colluders have fewer, or they could halt the ledger. And while blocks commit, over two thirds are online, so the honest alone are enough.

| Seconds from the vote until every member has a good secret | Before | Now |
|---|---|---|
| Simulated: three seeds with 4 relays and 6 hosts, and one with 14 and 40 | 0.5 | 1.5 |

The expected failure had also failed for a wrong reason: it asked within the 45 s for which entries still serve everyone. It now waits those out, and fails on the earlier code.

**Left.** Whoever has over a third of the seats and is a founder can make a key good and withhold it, which closes the network as halting the ledger would.
No late key helps if every member has lost the secret and its maker is gone. The founders then vote again.

A third tester, also a model, read this, and ran six people's relays and hosts once on real processes. The network was founded private, and voted so again with one relay killed and one host paused.
Members' gateways went on, and a guest was refused after 17 s. Then five people's nodes were killed, and one relay lost its store and another its `secrets`. Service was back in 10 s, and only a new link let the guest in.

## A second tester's findings

It was a model too, and tested the first one's fixes, and what no one had run.

**The rule for a stalled entry trusted the wall clock.** An entry whose clock was an hour behind still let old links in while its ledger stalled. One whose clock was an hour ahead gave no grace, even with a lease.
Both failed on whole simulated nodes. An entry's time now runs on from its last leased block, by the monotonic clock. The wall clock counts only from its start until its first lease.

**That rule delays no return of service.** These are simulated public networks of 10 relays and 8 hosts, with one query a second and three seeds each:

| Fault | With the rule | Without it |
|---|---|---|
| Half of the relays paused for 97 to 111 s: the first answer after that | 2.5 to 3.2 s | The same |
| ... killed | 2.5 to 3.2 s | The same |
| ... cut off | 2.3 s | The same |
| Two of a gateway's entries stalled: failed of 120, and the slowest | None, 0.7 s | None, 0.3 s |
| Three stalled: failed of 120 | 18 | 74 to 76 |

No query failed after the first answer. A late block changes nothing, by reading: doors refuse when the lease ends, which is sooner.

**The lab's scenarios kept every check** in networks that were founded private: `recovery` with seeds 1 to 4, `restores` with 1, and `random` with 1, 3, 4 and 5. All but the first had a second vote under load, and gateways got each secret at once.
Four had lying relays. The faults were kills, pauses, cuts, full disks, new keys, a wrong clock, fuzzing and overload. Three were also run in public, where they completed 319, 841 and 904 queries, against 320, 837 and 892.

**Recoveries and an upgrade held,** once each on real processes, with the official OpenAI client. The recoveries have a simulated test too.

- After a recovery from the loss of three relays of seven, the same link got an answer 15 s after the survivor's restart.
- After one that forfeited a vote, the earlier secret got answers again, and the forfeited one didn't. Repeating the vote shut out both, and a new link worked.
  As in any network, nodes that had seen the lost blocks needed a link, which brings nothing while the ledger is halted.
- Through a switch between two wire formats (5 relays and 6 hosts), a gateway kept its secret, and gave no answers for 10 s.
