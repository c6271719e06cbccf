# Proxies

## One rule for how a command dials

**The problem.** A command that runs from a host's folder shows the same address as its user's gateway. In 0.6.0, commit `25a1af8b`, each command had to ask to be hidden, and `--dir` switched that off.
So [one command](bugs/status_goes_round_the_proxy_beside_a_host.md) after [another](bugs/members-commands-went-round-the-proxy.md) went round the gateway's `proxy` and `entries`.
The last was `calibrate --propose`, which handed its vote a `--dir`. The script `proposal_goes_round_the_proxy` found it.

| Option | Result |
|---|---|
| Have `calibrate` leave out `--dir` | It fixes one command. Remedies that `status` prints have `--dir` too, so whoever pasted one showed their address |
| Hide every folder on the machine | A test network on loopback would be dialled through Tor |
| **The folder decides** | Chosen. `Folder.hidden_by` works it out from the folder and its neighbour, so a new command can't forget to ask |

Only a node's own start opts out, since the node then dials by its own settings anyway. The script now sees no relay dialled directly.

**Cost.** `--dir` is no longer a way past a gateway's dead proxy. The error names that gateway's file. `doctor` can't test a stopped relay's address beside such a gateway, and the relay does so when it starts.

## One function for every dial

That rule covered the proxy, but 0.7.0's commands still filtered their own relays, and [one forgot](bugs/recover_sign_dials_outside_entries.md). None knew of [a proxy from the gateway's environment](bugs/commands_go_round_a_proxy_from_the_environment.md).

| Option | Result |
|---|---|
| Filter in the command that forgot | The fourth such patch |
| Bind running hosts and relays too | The ledger draws a host's doors, so it couldn't serve |
| **The runtime asks `Dials.permits` before each connection** | Chosen. It knows `entries` and the gateway's sides, and the same object picks the proxy. A careless command's dial fails, and shows nothing |

`tests/test_connections.py` reads the source, and fails if any other code makes a runtime that dials, or opens a socket or a download of its own.

A host's commands now keep to the sides of the gateway beside it too, unless that has a proxy. With those alone, a member whose gateway had lost its entries couldn't vote. So they may also dial the running host's doors, which see its address anyway.
We first left a relay's commands free, since the ledger gives every reader that address. A tester, a model, showed that [a stopped one's folder may lie elsewhere](bugs/seven-gaps-in-the-fixes-to-the-sides.md).

## A proxy for hosts

A [trusted juror](trusted-jurors.md) often runs at its user's home, so hosts now have the gateway's setting. Links never take it from the environment, where a forgotten variable would send a volunteer's whole traffic through it.
Model downloads take the route that a gateway's embedding model does. It is set once for the process and never restored, since a download's thread can outlive whatever began it.
A join file at an https address is refused with a proxy, as for a gateway.

A new host and a gateway joined a local network by short links, through a mock that took 20 s for each connection. Under `strace` neither connected to anything but the proxy. The gateway was ready after 66 s,
and the host was verified after 181 s, since its start makes several visits in turn. Tor itself is untried.

## What we had assumed of others

| Assumed | Found | Now |
|---|---|---|
| A proxy connects within the watchdog's 6 s | On a mock, 4 s opened a link and 6.5 s never did, with no cause given. Tor allows two minutes | The proxy gets two minutes, and the watchdog begins after them. `status` says what it waits for |
| python-socks fails only with `ProxyError` or `OSError` | It encodes a SOCKS login as ASCII, and an HTTP one as Latin-1. With `päss` a dial failed with no cause | Such a login is refused, in the settings and in the environment |
| python-socks 2.7 is enough | Up to 2.8.1 it gives an HTTP proxy an IPv6 address without brackets. We read 2.7.3, 2.8.1, 2.8.2 and 3.0.0 | At least 2.8.2 |
| aiohttp keeps two private attributes | They are in 3.14.5, and a renaming would fail silently | Under 3.15 |
| Keep-alives every 2 s get 6 s | See below | Data in their place |

The watchdog was not the only short wait. A question to a relay had 15 s from its dial, and a command's wait for a lease began before any link was open. Both now count from the link's opening.
We missed a third, of 8 s for the question about an invitation, until the run above warned that the ledger had not taken it.

**Cost.** Behind a proxy that never answers, a relay that is down is given up after two minutes, and not after 6 s. A scout's round still ends after 32 s at most, so a slower proxy finds no relay that way.

### Keep-alives

Linux's `tcp_keepalive_timer` closes a connection if a probe is unanswered and `TCP_USER_TIMEOUT` has passed since the last packet that it received. After 60 idle seconds that is always so, and one lost probe ends the link.

| Option | Result |
|---|---|
| Drop `TCP_USER_TIMEOUT` | Links would stay dead for minutes after a partition |
| Probe after 2 idle seconds, so that four fit in the 6 | Thirty times the packets on idle links. Only computed |
| **The link's own pong, each minute** | Chosen. TCP repeats data for the whole 6 s. It also crosses a proxy, where a probe ends |

On real sockets in a network namespace, with all packets dropped from 59 s after a link opened, one run each:

| Dropped for | 0.6.0 | Now |
|---|---|---|
| 3.2 s | Closed at 62.1 s | Stays open |
| 20 s | Closed at 62.1 s | Closed at 66.5 s |

It costs each end 20 bytes and one wake-up a minute for each link.

## A deletion is a write too

`power_cut_undoes_a_resume` showed that `resume` deleted a file without syncing its folder. `remove_file` now stands beside `write_file`, and a test fails if a node or command changes a file by any other way.
The script lost 0 of 3 resumes afterwards. Only a host's totals and a `leave` request stay unsynced: the first are for show and the daily cap, and a start discards the second.

## What a tester tried

The tester, a model, did not write this. It found two faults, which `tests/cli/test_hidden_address.py` now covers:

- **A name could still go round the gateway.** With `--dir` as a link to the host's folder, or ending in `..`, a command looked for the gateway in the wrong place, and dialled every relay directly. It now looks beside the real folder too.
- **Only a command's first dials waited for a slow proxy.** With its entries down, and a proxy that took 50 s, it gave up on the standbys and said that no relay could be reached. Each round of dials now waits.
  The cost is that a proxy which never answers can hold a gateway's command for three such rounds, or six minutes.

The manual also said that any gateway beside the folder counts. Only one in a folder named `gateway` does.

These held. A gateway behind a proxy that took 40 s refused each query within 3 s, named the proxy while it waited, and served after 48 s. Under `strace`, `self-test` connected only to its host's proxy, against `NO_PROXY` and `ALL_PROXY`.
Of 4,000 cut or damaged replies from a proxy, none raised an error that a dial doesn't catch, which would now leave a link waiting for ever.
All 58 links of a local network's hosts and gateway lasted through 130 s without a query, and so two keep-alives.
