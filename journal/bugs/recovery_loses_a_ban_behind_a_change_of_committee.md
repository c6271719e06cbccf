# A recovery lost a ban that lay behind a change of committee

Status: fixed, but for what is left below

Script `recovery_loses_a_ban_behind_a_change_of_committee`. Found by an independent tester, a model.

**How it showed.** A relay left, a host was expelled, and all 14 hosts listed that. The power failed, and the surviving relays came back from older snapshots. The founders signed a plain recovery while most hosts were off.
Those hosts then started, and confirmed the halt. The ledger ran without the ban, and the expelled host took 9 of 80 queries.

**Cause.** A witness signed only the time of its newest head, and a recovery gives up all that is older than its draft. Its heads held caretakers back only if their own committee had certified them.
One beyond a lost hand-over [bound only the commands](recovery_drops_a_ban_that_witnesses_have_shown.md), and those had run. Where the committee is drawn anew each epoch, most lost verdicts lie beyond one.

**Fix.** A witness also signs its head's counts of verdicts and decrees, and the chain of verdicts. It confirms no recovery that would lose more of those than the founders forfeit.
If more hosts say so than may collude, the caretakers wait however many others confirm it, and their status names the number.

| Option | Why not |
|---|---|
| Check the lost hand-overs one by one | That takes the lost committees' keys, and hosts kept only their digests. It was [built later](../proofs-from-anyone.md#keys-for-3) |
| Let one member's word bind | One colluder could stop a recovery after each signing |

**What is left.** If the hosts that saw the verdict are off while the founders sign, and at most 15% of the peak are back among them when enough others confirm the recovery, it still committed.
Hosts now keep what proves their word, so that also takes the loss of over 32 hand-overs.

**Cost.** A testimony is about 80 bytes longer. Founders may have to sign again. Among six hosts or fewer, one liar can make them, until they forfeit the largest number.

**Tests.** In `tests/ledger/test_lost_decrees.py`: `test_a_host_confirms_no_recovery_that_loses_its_verdict_beyond_a_hand_over` and `test_a_recovery_waits_for_more_hosts_than_may_collude_however_few_witnesses_it_takes`.
