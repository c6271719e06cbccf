# Only a fresh recovery skips the witnesses

**Replaced in 0.7.0** by [counted witnesses](counted-witnesses.md). This page is of commit `25a1af8b`.

**Problem.** A recovery must work with no host, so caretakers took silence for a halt. But a recovery can lie on a disk for any time. Meanwhile the old committee may
[have gone on](bugs/lapsed_recovery_forks_a_running_ledger.md), or the disk may be [a snapshot](bugs/an-unused-waiver-never-lapsed.md) whose recovery was committed long ago.

Only the last option was built.

| Option | Trouble |
|---|---|
| Always ask witnesses | Founders couldn't recover a network whose hosts are gone |
| Wait until any one node answers | That node may be cut off too, and a lone survivor would wait for ever |
| Let the signatures expire | Founders may need days to gather them, and would have to sign again |
| `apply` runs the relay, and stores nothing | It changes the founders' steps, and a crash would lose the recovery |
| **Skip the witnesses only in a run that starts within a minute of `apply`** | That minute remains |

`apply` sees for itself that the ledger has halted, and stores the date. A relay that starts within a minute of that, or of the draft, holds the recovery as *fresh* until it stops
or pauses for a lease. So does each relay that it tells. Any other caretaker that has restarted needs witnesses as a seat does, though they may have seen blocks from before the draft. If there are none, the operator applies the same file again.

The seats that the recovery's block draws follow the same rule, or go by that block's date.

**Why some time remains.** A disk just after `apply` is the same whether its relay starts for the first time among dead peers, or is restored, or is cut off. In all three it hears nothing, and in the first it must commit.
Only its clock can differ. A colluding relay can also call a recovery fresh, which brings back the old rule and no more. A late witness still stops the ledger in each case.

**Cost.** Where the hosts are gone, a slow operator runs one command twice. Otherwise a stale recovery waits for its hosts, as relays do after a power cut.
