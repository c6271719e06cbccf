# The formats of 0.6

**Problem.** The fixes after 0.5.0 change seats, receipts, invitations, listed texts and how JSON is graded. Each change of a format costs every volunteer an
upgrade on the same day. So all of them share one set of numbers, raised before any of that work: link 6, store 8 and transcript rules 6.
[The rules of 0.5](formats-of-0-5.md#rules) still hold.

One flipped bit turns 8 into 0, 9, 10 or 12, and not into 1, the format without checksums. A store that has tables and names format 0 already counts as damaged.

## Who changes what

| Work | On the wire | Stored |
|---|---|---|
| [Who has read](who-has-read.md) | Nothing | A gateway's new folder `conversations/` |
| [Keys for listed texts](keys-for-listed-texts.md) | `Copy` has a proof and no asker. `Placement.texts` and `Omitted.listed` are keys. `Omitted.size`. `padding` in `Generate` and `Hearing` | `Listing.public`, `Wish.public` and the order `BlockTags`. A new entry's seed is empty |
| [Keeping decrees](keeping-decrees.md), and stopped branches | `Past.decrees` and `decreed`. `Follow.forked` and `WantHandovers.forked` | The same two fields in heads, hashed only once they are set. `ledger/fullest`. `ledger/waived` holds a date |
| [Resting gateways](bugs/resting_gateway_is_stranded_when_relays_move.md) | `Outlook` has two digests in place of the models' names | Nothing |
| [Seats](single-seats.md) | The change `Presumed` | `RosterImage.colluding_relays`, which the first new block sets |
| [A stopped relay's answer](bugs/stopped_relays_show_commands_an_old_ledger.md) | `Withheld` | Nothing |
| [Invitations](bugs/revoked-and-used-invitations-still-admitted.md) | `Offer` and `Redeem` count outside a `Join`. `Lapse.KEPT` | `Account.kept`, of `KeptOffer` records. A folder's invitation may be an `Offer` |
| [Readers of long texts](bugs/a-missed-record-passed-for-a-new-prompt.md) | Nothing | In `conversations/`: `Sides.foreign`, rows for texts and former readers, a copy of the hourly bars, and a date in `syncs` |
| [A lost register](bugs/readers-were-filed-under-the-answer.md#after-the-register-is-lost) | None | A row of `register/sides` with the entries at the loss |
| [Pieces of texts](pieces-of-texts.md) | None | `register/pieces` with a count of uses for each, five more fields of `register/sides`, and keyed BLAKE2s for the register's hashes |
| Requests | `Request.raw`. Under rules 6, JSON may have whitespace, and JSON mode's prompt names no schema | Nothing |
| [Withdrawn votes](bugs/a-vote-could-not-be-withdrawn.md) | The transaction `Retract` | Blocks may hold it |
| [A conversation's odds](lineups.md) | Nothing | `Sides.draws`. `Account.suspensions` counts only those that lengthen the next |
| [Keys in any order](keys-in-any-order.md), and other grammars | `Request.any_arguments`. Under rules 6, keys, exponents, listed numbers, nullable values, durations, slashes and required calls are freer, placeholders are never sampled, and a prompt asks for its thought | Nothing |
| [Unlisted hosts' parts](bugs/long_answer_is_lost_when_its_first_host_is_unlisted.md) | `Hearing.unlisted` | Nothing |
| [The count after a halt](bugs/a-sample-hides-a-short-pool.md) | Nothing | `Registers.sampled` and `unsampled`. `sample_weight` is retired |
| [Lost stores](bugs/host_with_an_empty_disk_is_a_witness.md) | `Testimony.time` is 1 or 2 from a host whose store began empty | `ledger/blank` |
| [Fresh recoveries](fresh-recoveries.md) | `Recover.stale` | `ledger/given` |
| [Silent entries](bugs/silent_entries_cut_a_gateway_off.md) | Nothing | `gateway/silent entries` |
| [A trusted juror's doors](bugs/new_writer_is_the_trusted_jurors_door.md) | Nothing | `Sides.doors` |
| [Damaged formats](bugs/damaged_format_number_stops_a_node.md) | Nothing | SQLite's `application_id` repeats `user_version` |
| [Asking through entries](bugs/entries_guard_misses_a_fresh_freeze.md) | `WantVoters`, `Voters`, `CanYouVote` and `CanVote` | Nothing |
| [Votes in a halt](bugs/a-vote-outlasted-a-long-halt.md) | `Aye.time` | The same |
| [Slow disks](bugs/slow-disks-lapse-leases.md) | `Heartbeat.wait` | Nothing |
| [Unlisted ids](bugs/expel_by_an_unlisted_id_skips_the_guard.md) | `Membership.operator` | Nothing |
| [Repeated waivers](bugs/last_relay_can_never_waive_again.md) | Nothing | `Registers.after_long_halt` and `ledger/confirmed` |
