# A missed record passed for a new prompt

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

Two independent testers, who were models, found these in [the register of readers](../who-has-read.md), before its release.

**How it showed.** Among six people, a gateway's entries were cut off or renamed. Of 24 chats, so many then went through an operator whose host had just read them:

| Script | 0.5.0 | Before | Now | Now refused |
|---|---|---|---|---|
| `only_a_prompts_last_message_is_filed` | 0 | 4 | 0 | 5 |
| The same with `--edit` | 5 | 7 | 0 | 9 |
| `next_turn_of_a_raw_chat_goes_through_its_reader` | 0 | 5 | 0 | 6, where it stops |
| `sixteen_greetings_erase_a_chats_readers` | 0 | 6, and 0 after an earlier fix | 0 | 3, where it stops |
| `corrected_clock_empties_the_register` | 0 | 6 | 0 | 9 |
| `named_entries_hide_recent_readers` | 13 | 4 | 0 | 24 |
| `documented_leaks_after_one_cut` | 0 | 6 | 0 | 24 |
| The same with `--regenerate` | 6 | 7 | 0 | 11 |

The figures for 0.5.0 are the testers'. The earlier fix also ended `sixteen_greetings_erase_an_old_chats_readers`, but left the leak for an edited question.

**Cause.** The register guesses a prompt's conversation, and took each miss for proof of a new prompt. So every unforeseen shape of prompt, and every row that was dropped unnoticed, was a leak.

**Fix.** There are two rules.

1. A long text has its own readers and carriers, whatever prompt it is in. That is a message of 64 characters from the user or a tool, or the first nine tenths of a raw text. No standby or recent reader that has read it carries it.
2. What is forgotten falls to the safe side.

| How it was forgotten | Now |
|---|---|
| A hash named only 16 conversations | It keeps the readers of the others |
| A new greeting replaced the old ones | [That is undone](new_chat_is_refused_for_an_old_greeting.md) |
| The clock stepped | Records and hourly bars last from the later of the gateway's and the ledger's dates, and lapse by the earlier. A step can still take five minutes off them |
| An old folder was put back | A file that arrived after the date in it is a copy, and counts as a loss |
| Only likely entries were noted as recent readers | Every operator with a relay is |
| `state/` was deleted with the hourly bars | `conversations/` has them too |
| In any other way | A long answer of which there is no record goes through no recent reader, and no standby with a host, as in 0.5.0 |

| Not chosen | Why |
|---|---|
| Make prompts with a common message one conversation | An application's instructions reach every host, so after a change of entries it would be refused for good |
| Count every start as a loss | For a week after each, standbys would refuse prompts with short examples |
| File a raw text under its first 64 bytes | Most raw prompts begin with the same template |

**Cost.** Some new prompts are refused, since they can't be told from edits. While all entries are down, that is one with long examples, or with a long message that every standby has read.
After new `entries` it lasts up to 75 minutes. So `edited_turn_of_an_imported_chat_goes_through_its_reader` has 16 of 16 refused, as in 0.5.0, where it had 4.
A folder that is moved to another disk, or given a new owner, passes for a copy.

Hashing and filing a turn took 0.24, 0.29 and 1.2 ms of CPU in chats of 1, 10 and 100 turns, and now take 0.31, 0.48 and 2.6 ms. That is one run each, with a store in memory.

**A wrong guess.** We first barred every standby from an unrecorded answer. That closed the detour round an entry known to have read it, which then carried it.

**A second fix.** Two leaks that 0.5.0 lacked had remained, and `tests/overlay/test_open_edits.py` shows both.

- An edited raw prompt, or a document in an edited message, is now found by its [pieces](../pieces-of-texts.md). That page has the cost.
- A machine's snapshot leaves no sign. So for a week after any start, or a leap of the date, an unknown turn keeps off standbys with hosts, unless four chats have begun with it.
  That also covers a backup that passes for the folder itself.

A gateway without its `state` also took the genesis's relays for its entries at a loss. It now notes them again until it has a lease.
`test_a_gateway_without_its_state_takes_the_entries_of_a_loss_from_todays_roster` fails without that. All scripts of the table still hold.

**What is left.**

- A first prompt under 64 characters can be sent again through its reader, as in 0.5.0. Otherwise "Hi" would be refused.
- So can a document in the system prompt, or a first prompt whose record was lost, as in 0.5.0. [No rule tells those from new prompts](../pieces-of-texts.md#what-no-rule-can-do).
- An entry that read a long text over an hour ago carries it if there is no detour, unless the prompt is plainly a later turn.
- A short text or a small excerpt [can be missed](../pieces-of-texts.md#what-a-sample-misses).

**A lead that we left.** A new prompt that was on its way during a cut got `no_entry` on 6 of 16 gateways, and so did later prompts with the same words. By the code, it had been sent to the standby's host,
and an entry may deliver a prompt and swallow the reply. The later ones count as retries, until a minute passes without one. We didn't rerun it.

**Tests.** `test_no_shape_of_prompt_takes_a_long_text_through_one_who_has_just_read_it` draws nine shapes, Stop, clock steps, restarts and changes of entry. Nine of its 12 seeds fail without the fix.
The single cases are in `tests/overlay/test_register.py`, `tests/overlay/test_repeated_openings.py` and `tests/gateway/test_register_file.py`.
