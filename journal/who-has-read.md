# Remembering who has read a conversation

*Replaced by [two sides](two-sides.md). The code and tests named here are those of commit `25a1af8b`.*

## The problem

No operator may both read a conversation and be its entry. 0.5.0 filed a turn's readers under a hash of its answer, in memory, once that answer had ended. A cut-off answer,
another of `n` choices or a restart lost them. Hourly bars covered for that, but failed with new `entries` or a damaged store, and refused new prompts.
[The bugs](bugs/readers-were-filed-under-the-answer.md) had that one cause.

## The rule

A gateway files a conversation under each prompt as it arrives, and keeps it on disk for a week after its last turn. `overlay/client/register.py` finds a prompt's conversation,
and `exposure.py` alone decides who may carry and read it. Finding it is a guess, so [long texts have records of their own](pieces-of-texts.md).

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What finds a conversation | The longest filed prompt that the new one begins with, and its rarest filed message. An answer of 64 characters finds its own behind any message | Prompts alone miss clients that rewrite the system prompt, drop old turns, or add sources for one turn. Short answers would tie a prompt's examples to strangers |
| What is hashed | The messages | The routing digest has the model and the tools, so changing either lost the readers |
| A repeated first prompt, if it is short | It keeps to its twin's sides while a path is left, and otherwise begins anew. Choices, and retries within a minute of a failure, never do | Always sharing refuses "Hi" for a week once its reader is the entry. Never sharing lets the first writer carry a regenerated chat |
| Where | `conversations/`, beside the keys | `state/` is documented as safe to delete |
| When | Shares wait for the sync, for 0.3 s at most. Then the file `whole` is deleted, which a full disk allows, and they leave | Not waiting loses records unnoticed. Always waiting refuses every query on a full disk. A mark of a clean stop would put every killed gateway in doubt |
| If no entry may carry it | A detour through one of its old entries, or a standby, if held answers can do without that operator | Any further relay would let a reader push users onto more relays. Without the limit, old conversations would use up the readers of new ones |
| How long a hash | 4 bytes | At 2 or 3, a heavy user's 327,680 hashes match 99% or 2% of lookups, and new prompts are refused for strangers' readers. At 4 it is 1 in 13,000 |
| The hourly bars | Kept, but a carrier of an earlier run may read new conversations if held answers need it | Without them, an operator carries one conversation and reads the next a minute later. Kept whole, they refused six people's tool calls for an hour after new `entries`. Lifted within a run too, they let an entry make itself needed by adding a host |

**What a thief of the disk learns.** The key is on the same disk. A thief can confirm a guess of a message, an answer or a passage of the last week, and sees which operators had a part,
and in which hour. Four bytes give little doubt to a user with few conversations. A stopped gateway deletes nothing until it next starts.

## Cost

On real processes, with six relays, six `instant` hosts and 200 one-token queries in turn, on a crowded machine. Both versions ran at once, twice. The newer one has the other fixes since 0.5.0 too.

| | Median query | Gateway's CPU for each |
|---|---|---|
| 0.5.0 | 17.2 and 16.8 ms | 6.1 and 6.0 ms |
| Now | 25.4 and 23.6 ms | 9.1 and 8.7 ms |

Queries that arrive together share a sync. With 600 sent 200 at a time, each took 8.3 and 6.5 ms of CPU, against 7.5 and 5.7 in 0.5.0, and 8.2 and 6.2 without the wait for the disk.
Those runs failed 0 and 90, 24 and 0, and 0 and 26 queries, for causes that we didn't record. Spinning disks were not measured.

- A chat that opens as an earlier one did inherits its readers, so in a club it is more often refused while all entries are down.
- A detour's operator reads nothing for an hour.
- A folder that is read-only while the gateway runs has every query refused.
- For a week after records were lost, a prompt with unknown answers is treated as in 0.5.0, and keeps off standbys' hosts too. That follows an upgrade, a stop on a full
  or slow disk, and over about 45,000 turns in a week.

## What is left

- After such a loss, a reader who has since become one of the gateway's own entries can carry an older conversation, once no entry of that time is in use. Nothing tells that from a new prompt with examples, so the only
  cure is to refuse those for a week.
- A machine's snapshot passes for a whole folder, so its unknown short turns keep off only standbys. The same may follow a disk that loses power while it is too slow to keep the deletion of `whole`.
- An edit of an imported chat looks like a new prompt with examples, so it is [only partly kept from its readers](bugs/edited_turn_of_an_imported_chat_goes_through_its_reader.md).
- [Pieces](pieces-of-texts.md) miss small excerpts, and a document in the system prompt is never refused.
- Only a prompt's first and last 128 messages are looked up, and a message that many conversations share finds the latest 16, and only the readers of the others.
