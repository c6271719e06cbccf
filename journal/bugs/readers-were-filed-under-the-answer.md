# Readers were filed under the answer, and forgotten

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

Independent testers, who were models, found these on real processes, and a reviewer traced them to one cause. K31 was [known](a-reader-becomes-the-entry.md).

| Script | How it showed among six people | Now |
|---|---|---|
| K31 | An hour after a restart, a reader's relay carried the conversation | Its test passes |
| `cut_off_answer_hides_its_reader` | The same within seconds, after Stop or a call that reached `max_tokens` | Neither is carried |
| `changed_entries_carry_what_they_read` | 6 to 8 of 10 conversations, after a restart with other `entries` | 0 of 10, and 1 refused |
| `damaged_store_lets_an_entry_read` | A standby's owner read up to 9 of 24 that it had carried | 0 of 24, also with `--lost` |
| `full_disk_lets_an_entry_read` | The same after a stop on a full disk | 0 of 24 |
| None | After `n: 4`, another choice's writer carried the chat | Refused, in simulation |
| `new_completion_is_refused_as_no_entry` | On a standby, 8 of 8 new raw prompts were refused | All served |

Each script's control holds too.

**Cause.** A turn's readers were filed under a hash of its whole answer, in memory. Every assistant's message that wasn't found there counted as a forgotten turn.

**Fix.** [A register on disk](../who-has-read.md), written before the prompt leaves. That page has the cost, and what is left after the register itself is lost.

**Our wrong guesses.** The first version didn't wait for the disk, since the gap seemed to be a few milliseconds. On a full disk it is the whole run. It also looked only at prompts,
and so took a chat for new if its client had wrapped the last question in sources, which 0.5.0 had kept from standbys.

**Tests.** `tests/overlay/test_sides.py` draws restarts, changes of entry, branches, rewritten histories, Stop, retries and choices among five to eight people. All 12 seeds fail on 0.5.0.
`tests/overlay/test_register.py` and `tests/gateway/test_register_file.py` have the single cases. In the first,
`test_after_the_loss_of_its_disk_a_gateway_lets_no_new_entry_carry_what_it_has_read` is expected to fail.

## After the register is lost

A gateway now notes its entries at the first start after a loss. While one of those is in use, or a relay without hosts, no later entry carries a conversation with unknown turns.
Such a conversation may so have only one entry. `test_after_a_loss_old_conversations_keep_to_the_entries_of_that_time` fails without this.

That leaves entries that changed before that start, or that have all gone. We tried letting no operator with a host carry an unknown turn. The open test passed. But five people's gateway,
upgraded with every node up, then refused 10 of 10 prompts, nine of them new ones with short examples, and would for a week. So we took that out.
