# A founder's year

Can a community keep a network by following the guides? The tester was a model. It read the README and the guides, but
not the source, and typed only documented commands. No person has tried this.

**The worst step was a change of model, which took a restart by every host's owner. Members now follow by themselves.**

## The walk

It used a `pip install` outside the checkout (24 s), and real processes on five busy cores, each person with a home
folder and loopback ports. Six founders ran six hosts and four relays. Fifty people joined: 3 relays, 27 member hosts and
20 users. Answers came through the official OpenAI client, on the stand-in. Epochs were 30 s and not 600, so a real
upgrade waits up to ten minutes longer. The later release had other wire and store formats, and was installed once for all.

Each column is one run. Times are the machines', and leave out people. Counts leave out commands that only look, and
the tester's own repeats. A restart is a stop and a start.

| Step | Before | After | Time, before and after |
|---|---|---|---|
| Found it, private | 10 cards, 1 `create`, 10 starts | The same | 29 s, 32 s |
| Bring in 50 | 4 votes, 2 `share`, 36 `invite`, 56 starts. **Six were turned away** | 4 votes, 1 `share`, 30 `invite`, 50 starts. One user had to try again | About 3 minutes with the detour, 59 s |
| Shut out a link | 4 votes, 1 `share`, a restart by each of the 18 users who stay, and nothing by members | The same | Shut out after about 20 s, 24 s |
| Lose ten, of whom seven vanish | 3 `leave`, and 4 votes to expel a founder | The same | All 18 users got answers 25 s later |
| Change the model | 6 votes, and **a restart by each of 24 owners** | 6 votes | Refused until owners act. Then 8 s to the first answers, and 18 s until all 24 serve |
| Upgrade, with seven late | 3 votes, and by each of 44 people an install and 1 `upgrade` | The same | Refused for 21 s, and at most 19 s |

That is 21 votes in all. A decree took four of the six founders, and after the expulsion three of five.

## What got in the way

| Friction | Done |
|---|---|
| After `retire-model`, 23 of 24 hosts stood idle, though each held the new model as a juror. All eight users who were tried were refused. The guide gave no order of steps | Members change by themselves, and the guide has the steps |
| A founder with four invitations could make five links. The fifth guest found out, and not the founder | The guide says to grant first, and that a refused link works afterwards |
| Lists of who is missing or not ready name operators, and no command showed a person their own | `status` and the node's page do |
| The notice of an upgrade gives a command with `--dir`, so someone with three nodes would ready only one | It says to leave that out |
| No guide said how a member starts a first gateway | One line in the volunteer guide |
| A host of a retired model was also told that members can invite more | Removed |
| One of 20 gateways that used a short link at once, from one address, was told to ask for a join file | It is told to try again too. The cause was not traced |
| A network's first seconds are logged as a halt, with advice to recover | The guide says so |

In headless Chromium, the chat page showed the cause and the command when it was shut out, and it and a host's page
announced the upgrade. A late gateway's page is three plain lines that say what to install.

## Following a change of model

A member starts again with another model when its own is retired, exactly one is left, and it holds that one as a juror.
So it downloads nothing new, and the model has passed its self-test within the owner's limits. It saves the setting,
stops as for Ctrl-C, and takes over its own process, as at an upgrade. The ledger sees an ordinary restart.

| Option | Why not |
|---|---|
| Only describe the steps | Service still waits for volunteers to read their logs |
| Any host takes the only model | An uninvited host would download gigabytes unasked, past `disk_gb`. One whose `weights` names the old file would fail to start, and stop judging |
| Swap engines within the process | It would keep jurors present, but a host's application, cache and self-test are all built around one model |
| A vote that names the successor | A new kind of decree, for what `add-model` and `retire-model` already say |

Only the chosen one was built. It took about 40 lines.

**Its cost is that all restart together.** With six hosts that changed from the stand-in to `smollm2-135m`, on one thread
each and with default epochs, the network closed meanwhile. An answer came 25 s after the vote, and all six served after
34 s. The first two were verified without a challenge, by the rule for proven members of a closed network. A larger model
takes longer, and none was tried. A host that restarts may also begin to load the retired model, since its stored roster
is a few blocks old.

A wrong guess: the guide first said to retire the old model once `status` counts the new one's jurors. It counted all six
3 s after the vote, because a member that is loading isn't counted as lacking for a minute. The guide now says to wait.

**A tester,** who was a model and wrote none of this, found three faults in the restart. A stop signal during its drain cut
the running answers, and a request to leave ended the process without leaving. One that came while the model was being
closed was lost, so the node started again, at an upgrade too. A signal during that drain now stops the node as usual. One
that comes later, or the file `leave`, calls the restart off. These are tested with a mocked service.

Five real hosts then went from SmolLM2-135M to 360M, in one run. Each restarted once, and the first answer came 29 s after
the vote. In another, `memory_gb` left no room for the new model, and a host that was looked at stayed and said why. A
read-only `config.toml` was not run. By the code, the host stays, since it can't save the setting.

## A newcomer's walk

Another reader, also a model, followed the rewritten manual at `278a3f0b` without seeing the source. On one machine it ran
the demo and the official client, founded a private network of six, and added a seventh's host and relay. It shut a
user's link out, and joined by a new one. Then it voted SmolLM2-135M in, and got an audited answer from an eighth's host.
All of that worked. Of the known issues' remedies, `start-afresh` and `trusted_jurors` worked too.

| Where the manual misled it | What changed |
|---|---|
| Naming other `entries`, a listed remedy, stopped all queries. The error advised `start-afresh`, which shows the address to a reader, and no page said how to empty the setting | The guide warns, and gives the undo. The message now names the setting |
| "Give the batch an API key of its own" gets a 401 once `api_key` is set | The remedy says so |
| A trusted juror whose owner ran an entry made every tool call fail | The guide's row says so |
| It thought that one invitation would do for a host and a relay | The guides say that it admits one node |
| Promise 2's summary said that no one learns who asked. Its section left out two keys, a restored folder and `start-afresh` | The summary says "no one party", and the section names them |
| "Unchecked" means one thing in promise 5, and another in the user guide. "Verified", "suspended", "dropped" and the deadline were not explained on that page | Each is explained there |
| "Member" and "resting" have several meanings | The glossary gives them |

A founder who joined by a file still drew their own relay as an entry. That is [meant](two-sides.md#a-links-relay-stays-an-entry):
a file only makes it no likelier than another. Recovery, upgrades, `expel`, proxies and the chat page were not tried.

## Left as it is

- **Every user needs a new link after a leak,** and a restart. Anything that handed them one would hand it to the leak too.
- **`grant-quota` refuses the short ids that `status --network` prints,** since one can be imitated. `invite` prints the
  whole command once the invitations run out.
- **A founder can still make more links than will work.** The ledger learns of a link only when it is used.
- **Founders match operators to people by hand.** The ledger has no names.
- **Apps that name the retired model get a 404,** which lists the new one. An alias mends that, and guessing would not be safe.
- `hearthnet chat` announces an upgrade when it is interactive, and not for a single question.
