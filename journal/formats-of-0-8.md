# The formats of 0.8

**Problem.** The fixes after 0.7.0 change masks, the ledger's rules and what doors are told. Each change of a format costs every volunteer an upgrade. So
all of that work shares one set of numbers, raised before it began: link 8, store 12 and transcript rules 8. [The rules of 0.5](formats-of-0-5.md#rules)
still hold.

One flipped bit turns 12 into 4, 8, 13 or 14, and never into 1, the format without checksums. No release has format 11.

## Who changes what

| Work | On the wire | Stored |
|---|---|---|
| [Caught cheats](caught-cheats.md) | Nothing | `Node.checked`, `Account.checked_epochs` and `Registers.wary_of_young_until`. A host that 0.7.0 suspended returns unchecked once more |
| [A dropped cheat's relay](bugs/dropped_cheat_is_told_every_later_secret.md) | Nothing | `Node.barred`, which each vote for `private` sets, so it covers earlier bans too |
| [Deleting complaints](deleting-complaints.md) | An `Onion` always has a share, and `tolerates` goes up to 2 | Nothing |
| [Lost jurors](thirty-seconds-without-jurors.md), and [a switch that waits](bugs/switch_halts_a_ledger_that_had_its_quorum.md) | New rules for which calls count. `Body.gone` may name a ready relay, which puts a switch off | Nothing. Stored blocks replay by their effects |
| [What the model meant](what-the-model-meant.md) | Masks, budgets, endings and some prompts change, under transcript rules 8 | A new model's record may have a `tokens:` entry, and a `calls:` entry whose `pairs` is `true`. Older records are read as they are |
| The two sides | | A gateway's file `proxy`. Its record of sides may have a reader `anyone`, and gains `lead`. Its store gains the doubted entries, and the ledger's date of each silence |
| [Proofs from anyone](proofs-from-anyone.md) | `WantKeys`, `Branch.signers` and `Inquiry.enacted` | A follower's table `S` of committees, and a relay's `beyond`. An upgraded follower has the keys only from its checkpoint on |
| [Sentinels](bugs/a-juror-behind-five-dead-doors.md) | Eight seats may call a few hosts whose doors they are not | A relay's `Account.callers` holds the hosts that it has so called |
| [What witnesses sign](bugs/recovery_loses_a_ban_behind_a_change_of_committee.md) | `Testimony.past`, which the signature covers | Nothing |
