# One condition for every view

**Problem.** Each role had a chain of `if`s that returned one sentence, and `doctor`, `status --network` and the commands had chains
of their own. All were written and tested on a healthy network. Used on a sick one:

- A host that had lost its relays, and one whose ledger had halted, both said "Waiting for a fresh roster".
- A closed network's hosts said "Verified and serving", and `/health` was 200.
- A dropped host gave no reason. Once it was unlisted it said "Asking to be listed".
- `status --network` told two users of a healthy network that the ledger had halted, or nearly had. One had set `entries`, and the
  other's proxy was down.

The common fault: a sentence was drawn from whatever the node held, with no check that the node could know it.

## The choice

`node.condition.assess` returns a list of problems, each with a cause, a text, a time, a remedy and a command. The shape follows
Kubernetes' node conditions (reason, message, time of the last transition, and "unknown" as an answer) and Tailscale's health warnings,
where one warning hides those that depend on it. Here that is two rules, and needs no graph: without a lease the roster is not read, and a
role's own "not ready" gives way to any cause that explains it.

| Question | Options | Chosen, and why |
|---|---|---|
| Who judges? | The running node alone, or the command too | One function that both call. `doctor` must work on a stopped node, and merges the two lists by cause |
| Cut off or halted? | Ask an outside address whether the internet works, or count links | Links. A probe would contact a third party, and go round a proxy. So "cut off" admits that every relay may be dead instead |
| Old figures | Show them with their age, or withhold them | Withhold, and give the age of the last block. An hour-old "closed" misleads even with a date on it. The gateway's page dims its table, and calls standings unknown |
| A closed network's relays | 503 like hosts, or 200 | 200, with the problem in the body. They keep the ledger that reopens it, and a supervisor restarts what fails `/health` |
| The page behind an API key | A form and a cookie, a script, or HTTP Basic | Basic, for that one route. Cookies are shared by all ports of a machine, and the page has no script. A browser repeats a password unasked, so it opens nothing else |
| An unlisted host's verdict | Keep it in a file, or read the ledger's history | The history, since a host may be away when it is dropped, and may lose its state. A host reads it only while it is unlisted or banned, or when its owner looks |

The last has a cost: a newcomer that waits over 5 s to be listed fetches all verdicts once, as `hearthnet status` always did.

`assess` runs at every block, to date each problem, so it reads only counts that the roster keeps. The survey, which walks the
roster, stayed in the details that come on request.

## Spare seats in a power cut

On eighty machines `spare_seats` stayed over 40 for 48 s after 70 relays lost power. A heartbeat is good for two and a half
intervals, which is 75 s with 151 seats. Faster heartbeats would cost every seat more messages all day. But a dead leader makes every seat
send to every other, and the kernel drops a link that is unacknowledged for 6 s. So a fallen link now voids a seat's heartbeat until it speaks again.

Simulated with whole relays and 61 seats, of which 20 can be spared, and read every 2 s:

| Cut off in silence | Who | Heartbeats alone | With fallen links |
|---|---|---|---|
| 20 | A relay shows 0 after | 26 s | 10 s |
| 20 | A host shows 0 after | 36 s | 10 s |
| 24 | A relay shows under 0 after | 24 s | 10 s |

In the second case no block comes, and the figure travels with blocks, so a host showed 20 until its lease ran out. It now calls a
positive figure unknown after four unanswered requests, which took 12 s. It keeps a zero, or the warning would flicker just when dead leaders make blocks late.
The members' own set of absent leaders was not used: only a vote or a proposal clears it, and most votes go to the leader alone.

## What went wrong

- The first version showed a host's last verdict as its reason. On a running network a suspended cheat was then also contradicted as a
  juror, and the headline became "Reputation lowered". The reason is now that of the last verdict that set the standing.
- A founding relay that had expired was told that it needed an invitation, as `doctor` had always said. Only the genesis shows that it is a member.
- A relay counted as linked for as long as it had a lease, so one that had lost every link first said that the ledger was about to halt.
  It now counts open links, and a node without one reports nothing else of the network.
- A host that was paused for 14 s, with a lease of 10 s, logged "halted" on waking: its links looked open and no block had come. A look at the
  condition that is over 2 s late now starts the wait anew. Counting from the end of the lease would also do, but tells of every real halt 10 s later.
- A stopping node sometimes logged a traceback from uvloop's `getaddrinfo`. An earlier fix had moved our own look-ups to a thread, but uvloop
  makes another in each `sock_connect`. We first overrode that too, and a script that dialled during shutdown still left 400 tasks pending.
  The cause was that redial timers fire while the loop ends. The runtime now dials nothing once it is closed. A gateway whose 25 relays were all dead
  logged it in 1 of 100 stops before, and in none of 100 after, which alone proves little.
- We aimed for no more code than before, and missed by about 550 lines of Python. The old wording was short because it left out times, remedies and half of the causes.

## What remains

An expelled relay whose operator is no founder can't tell that from a spent invitation, since the roster records neither. An idle gateway may date a closure up to two minutes late.
