# Weakened promises and contradictions

A reviewer, who was a model, listed 23 promises that 0.5.0 had weakened (W), and 23 places where its documents disagreed (X). This is what became of each.
We compared each with today's manual, and with the code where a row says so. No figure was measured again.

**Restored** means that a fix made the stronger words true. A **trade** bought safety or a feature, and the manual states it. **Open** ones are [known issues](../docs/known-issues.md).

## Weakened promises

| Id | What 0.5.0 conceded | Outcome |
|---|---|---|
| W20 | Listing a text publishes it | Restored. A host gets a text only by [a key from a prompt](../docs/cache.md#keys). The user guide and `--help` still called such texts public, and no longer do |
| W21 | Relays alone don't resume | A trade: without [witnesses](witnesses.md), a rollback loses verdicts |
| W22 | Three relays can have a quorum | Restored by [single seats](single-seats.md). The price is that a founder with over 70% of the relays can have a third |
| W23 | Old keys and one member can stop the ledger | A trade. Their evidence looks like that of a witness who has a lost verdict |
| W24 | Held answers have more readers | A trade for the bound on forgeries, and open as a leak |
| W25 | A lease can last 28 s | Open. A ban still holds within 30 s. See X2 |
| W26 | `no_entry`, even for good | Partly restored: an old entry [carries the conversation](../docs/protocol.md#when-entries-change) if it is up. Otherwise the refusal keeps promise 2, and needless ones are open |
| W27 | A host's operator may see your entry, and a standby's may read | The first is the price of [the middle relay](the-middle-relay.md). A standby reads only until it carries, as the protocol now says. That tests show it the address is open |
| W28 | Paths can share a relay | A trade where too few relays work, since the other choice is refusal. No relay can open a share. See X18 |
| W29 | A sealing key lasts up to an hour | A trade, whose price the threat model gives |
| W30 | More marks of a gateway | The mark of over 256 streams is gone. The byte and the cache mode are the price of [sharing by lot](sharing-by-lot.md) |
| W31 | The stand-in is frozen only for plain chats | A trade, so that its tools and schemas can be mended |
| W32 | Penalties count the prompt | A trade for llama-server's meaning. `repeat_last_n` sets the window |
| W33 | Queues wait longer, and new tool conversations are refused at 5 s | The wait is [a trade](a-queue-that-waits.md). The refusals are open |
| W34 | Links are held, and refused where no lead is safe | A trade that promise 5 demands. `Hearthnet-Hold: calls` lets them stream |
| W35 | Less room for JSON, raw and uninvited hosts' answers | Open. More room is work on speed |
| W36 | Colluders can have an honest host suspended | They can't have one dropped, or lengthen its suspension. The deep night's suspensions are open. Two of six are a third, and beyond the promise |
| W37 | A colluding circle can forge until a sample | Partly restored: a sampled step [waits for its outside juror](bugs/a-sampled-forgery-was-released.md), and the odds hold for [a whole conversation](lineups.md) |
| W38 | A resting gateway's `/health` goes by its entries | A trade, since waking would show them each check. No query relies on their word |
| W39 | A host takes more memory and disk, and stays connected | Trades. Both have a setting, and a resting host must bear witness. See X25 |
| W40 | Networks of over 318 relays halt sooner | A trade for the committee's odds |
| W41 | Uneven load and more CPU | Open. It is work on speed |
| W42 | Parameters can change, lab commands are gone, and private addresses need a setting | Trades, which the changelog lists. No vote lengthens a lease or weakens a jury |

## Contradictions

| Id | About | Outcome |
|---|---|---|
| X2 | A lease of 20 s, or 28 | The promises still say 20 s, and name the 28 as a known issue |
| X7 | Once in a million epochs, or 6% of networks | Restored, as W22 |
| X8 | Whether a host can draw work in | Routing now says that it can't become a first choice, and can win what others decline |
| X14 | A majority, or two thirds | The promises now define the one as the other, and say why |
| X15 | A doubtful ledger halts, or resumes | The ledger's page now points to the exceptions, and the changelog says "seldom". [No rule closes them all](witnesses.md) |
| X16 | Old keys | The ledger's page now says "without a member's help" |
| X17 | Entries' operators read nothing | Restored across restarts, for a week. The changelog and the protocol now say that it holds for what they carry. A lost record is open |
| X18 | Three relays on each path | The README and the changelog now name the limit in small networks |
| X19 | 1 forgery in 25,000 | The lab's check allowed 1 in 10,000, and now allows 1 in 25,000. The changelog now names the 15%, which two founders' guests in a club exceed |
| X20 | Whether links are held | The README and the user guide now name the exception for apps that load nothing |
| X21 | Disks that take 3 s | The changelog now says "if all seats vote". The rest is open |
| X22 | Slow links, and returns within 15 s | The ledger's page now speaks of open links, and it and the lab's point to the open misses |
| X23 | No honest host is punished | Membership now promises only that none is dropped. The lab's words are now about one run |
| X24 | One gross token suspends | The changelog meant a blunder, and now says so. Cheats that are never dropped are open |
| X25 | The default of `--memory-gb` | The help was wrong, and now gives both shares |
| X26 | `reserve-text` lists "for good" | The help now says that it keeps the text's place |
| X27 | `shared` keeps only public texts | The leak is fixed, as W20. The help now says that hashes are public, and that others can get your text listed |
| X28 | Branches of a `private` prompt | The code gives it none, and the cache's page now says so |
| X29 | Batches lose nothing | The architecture and the changelog now name the open case of under four streams |
| X30 | Four people | They need `min_jurors=4` to begin, and the table now says so |
| X31 | The middle relay's cost | Both are true: an aged network saves more on listed texts than the hop adds, as the table now says. A new one's median fell by 0.04 s, and its p99 rose |
| X32 | Releases can't talk to each other | A trade. Folders, keys and links are kept, and the changelog has each step. Two protocols at once would be a feature |
| X33 | Late endings without CPU | Partly restored. The promises now point to the open rest |
