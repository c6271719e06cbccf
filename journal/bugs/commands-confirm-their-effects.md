# The sweep of commands, outages and files

Status: fixed

A command must report only what it has seen take effect, and lose nothing. Single cases had been fixed, but no one had tried every command in the
same four ways. A model did so on real processes, in test networks of 10 to 14 founders with blocks of 0.5 s.

- **Full** is a real tmpfs with no page free. For commands that make a folder we also left 1 to 14 pages, which fails each write in turn.
- **Starting** is a node that was frozen just after it took its folder's lock.

## Commands

Bold marks a bug. All are fixed, and the table gives what happened first.

| Command | Twice | Two at once | Full disk | Node starting |
|---|---|---|---|---|
| `card` | The same card | The same card | Names the file, and works once there is room. **[A traceback](commands-on-a-full-disk.md) if it is the output that doesn't fit** | Names the process |
| `gateway`, `host`, `relay`, with `--join` | Starts | One runs, and the other names its process | A first start names the file, and works once there is room. A restart works, **[but not with an invitation](commands-on-a-full-disk.md)** | As two at once |
| `network create` | **[Replaces the first network's file unsaid](out-replaces-any-file.md)** | **The same** | Names the file. **A traceback for its output** | Uses no node |
| `network share`, `invite --out` | Written again. **[So is a key](out-replaces-any-file.md)** | One whole file | Names the file. **A traceback for its output** | Works |
| `network invite` of a listed host | **[Exits 1, and advises a grant](invite-misreports-repeats-and-expulsions.md)** | Both succeed, and one invitation is spent | Works | Works |
| All eight votes | Counted once | Counted once. Of two last voters one carries it, and the other is told that it is done | Counted | Counted |
| `leave` | Has left | Both see it leave. **[Of different nodes, a false message](leavers-at-once.md)** | Names the file, and the node runs on. A stopped node leaves | Leaves once it has started. **[Waits for ever if it never does](leavers-at-once.md)** |
| `recover draft` | Refuses to replace the file | **[Both succeed, and one draft is lost](signers-at-once-lose-a-signature.md)** | Names the file | Drafts |
| `recover sign` | One signature | **[One signature is lost](signers-at-once-lose-a-signature.md)** | Names the file, which stays whole | Signs |
| `recover apply` | Succeeds until the ledger runs, and then says that it does | One applies, and the other names its process | Says to free space and apply it again | Names the process |
| `devnet` | Names the running process | One runs, and the other names its process | Names the folder | As two at once |
| `calibrate` | Refuses to replace the file | **[Both succeed, and one result is lost](calibrate-loses-its-result.md)** | **[Names the file, after all its work](calibrate-loses-its-result.md)** | Its vote is counted |

`status`, `doctor`, `chat`, `self-test` and `reference` change no ledger and no node's folder. The lab's commands do so only through `devnet`.

Three things were odd, and we left them:

- A founder who cast different votes at once had one of them lost twice. The command exited with 1, and now says that votes count one at a time.
- A `shrink` to fewer hosts than are present carries, and the size grows back. So a late voter opens a new vote, and is told just that.
- A running node can't be asked to leave on a full disk, since the request is a file. The error says so.

## Outages

Seven relays and six hosts. We compared a query's refusal with `/health`, `hearthnet status` and the page in Chromium. The last three show one
function's result. They agreed at 17 of 18 looks. The other was in the first seconds with six relays frozen, when the condition is still changing
and we read them one after another.

| Outage | Refusal, after 30 s or more | Condition |
|---|---|---|
| Three or six relays killed, or six frozen | `no_committee_majority` | `halted` |
| All relays killed or frozen | `no_relays`. **It blamed this machine's connection** | `cut_off`, with both possible causes |
| Three hosts killed | `no_jury` | `lacking`, in the same words |
| Four hosts killed | `no_jury` | `closed`, in the same words. A founder's node prints the `shrink` vote, which carried as printed |
| All hosts killed or frozen | `no_verified_host`. **It left out the closure** | `closed` |

[Both are fixed](refusals-and-conditions-disagree.md). In an outage's first seconds a query can learn more than the ledger knows: 3 s after all
hosts died it was refused, while `/health` still gave 200. [That is fixed too](health-lags-behind-refusals.md).
A relay that is the last one alive says `cut_off`, rightly, as no other relay answers it.

## Files as people save them

We wrote sample files again in the ways that editors, Windows and chats change them, and read each with the product's own reader.

| File | Variants | Read as expected | Refused with the cause | Other |
|---|---|---|---|---|
| Two `config.toml` | 56 | 37 | 18 | 1 |
| A card | 42 | 24 | 12 | 6 |
| A join file, and a link in a file | 60 | 25 | 35 | |
| A scenario | 49 | 26 | 18 | 5 |
| A workload | 33 | 13 | 19 | 1 |
| A recovery file | 8 | | 8 | |

None was misread. Of the others, four were our own script failing to print in an ASCII locale, and the rest were values changed on purpose and read as
changed. A card whose address was spoilt is refused by `network create`. A join file whose accents were decomposed is refused as edited, and must be,
since its bytes name the network. A recovery file that had been passed through a text channel got only the advice to draft it again, which would have
cost every signature. It now gets its name, and the advice to send it as an attachment.
