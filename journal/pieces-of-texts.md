# Readers of texts, found by their pieces

*Replaced by [two sides](two-sides.md). The code and tests named here are those of commit `25a1af8b`.*

## The problem

[The register](who-has-read.md) knew a text only as one whole message in one role, or as the beginning of a raw prompt. Testers, who were models, kept finding other shapes:
an answer sent on as a question, an edit, a placeholder. Each went through a standby whose operator had read it. One patch also joined strangers' conversations, which slowed the gateway.

## The rule

Every message or answer of 64 characters has a record of its readers and carriers. It is filed under 8 to 32 of its pieces, each 28 bytes long, which its own bytes choose.
A later text that has two of those quotes it, whatever its role. That joins no conversations. `overlay/client/pieces.py` finds quotes, and `texts.py` says what follows from them:

| The prompt has | It keeps off that text's readers |
|---|---|
| A whole message, other than a system prompt | Even if it is then refused |
| A quote of a text that under four others have used, unless it is the lesser part of both and the earlier is a long message | The same |
| A raw text of which at most a third is new | The same |
| A system prompt, or any other quote | While any entry or detour allows |
| Either of those, after 16 uses | Not at all |

## Options

| Option | Result |
|---|---|
| Pieces alone, with no records of conversations | Not built. Short chats have no pieces, and jurors' draws and doors belong to a conversation |
| File every piece | Not built. A turn of 500 and 300 tokens has about 300, so a heavy week would have 13 million |
| Refuse when a large share of the prompt is known | Not built. An agent's new chat is nearly all system prompt |
| Pieces begin after two odd bytes and an even one | It missed a Cyrillic quote of 200 characters, whose every other byte is alike |
| Count uses for a whole text only | The first document sent with a template lost its readers. So [each filed piece has a count too](bugs/pieces-missed-texts-and-refused-templates.md) |
| File every sampled piece that no text has | A message with a short field claimed more of its template, and the application's next prompt was refused. So pieces of the last text with that template are left out |
| A template takes six uses, or only quotes make one | `shared_message_costs_new_chats_their_jury` had a new prompt refused in its set-up, which changes an application's message after four |
| After a restart, keep unknown short turns off recent readers too | New `entries` refused short examples, which 0.5.0 serves. They keep off only standbys |

## What a sample misses

Each cell is the share of 300 English texts that were not found. A whole message in the same role is always found.

| Characters | One word edited | Inside 2 kB | Inside 50 kB | Half of it | A tenth of it |
|---|---|---|---|---|---|
| 64 | 69% | 22% | 87% | 100% | 100% |
| 100 | 17% | 1% | 62% | 58% | 100% |
| 200 | 0 | 0 | 13% | 13% | 100% |
| 400 | 0 | 0 | 2% | 4% | 100% |
| 2,000 | 0 | 0 | 0 | 5% | 87% |
| 20,000 | 0 | 0 | 0 | 0 | 16% |

So an edit of a message of about 100 characters, or a small excerpt of any text, can still go through a standby that read it.

## Short raw prompts

0.5.0 refused every raw prompt on a standby, so a missed edit of one was a new leak. A raw text of 64 to 240 bytes is therefore also cut into twelve parts, and filed under each way to take eight of them from its two ends.
An edit within three neighbouring parts spares one of those. That is the rule for longer raw texts, that at most a third is new, without a sample. Of 1,000 English texts:

| Characters | Missed after one word's edit, before | After | After two words' edits, before | After |
|---|---|---|---|---|
| 64 | 685 | 4 | 862 | 665 |
| 80 | 402 | 0 | 666 | 451 |
| 100 | 144 | 0 | 392 | 310 |
| 150 | 3 | 0 | 44 | 34 |
| 200 | 0 | 0 | 3 | 3 |

It costs 0.1 to 0.2 ms and 18 hashes for such a prompt. Texts that are half template are tied no more often than before. Those that are three quarters template now always are, where 38% were at 64 characters.
[Further forms](bugs/pieces-missed-texts-and-refused-templates.md#the-next-testers-finds) now find two edits. Three can still be missed, and so is any edit if either text has under 64 bytes. `test_no_reader_of_a_short_raw_prompt_carries_an_edit_of_it` fails without the rule.

## Cost

**It costs CPU, which we had meant to avoid.** These are the same code with and without it, on a crowded machine.

| For each turn | Before | After |
|---|---|---|
| Hashing and filing 500 tokens, with an answer of 300 | 0.36 ms | 0.77 ms |
| The same for 6,000 tokens | 0.66 ms | 2.6 ms |
| The same in a chat of 100 turns | 3.5 ms | 3.9 ms |
| Keys and rows of a first turn | 640 bytes | 1,040 bytes |
| The same in a chat of 100 turns | 220 bytes | 1,000 bytes |
| A real gateway's CPU, 500 tokens, 20 a second | 15.9 and 15.6 ms | 19.3 and 16.5 ms |
| The same for 6,000 tokens, 4 a second | 25.9 and 24.7 ms | 32.4 and 27.8 ms |

The last two are `experiments/heavy.py` with 50 hosts, on three cores. In the first run with the change, relays and hosts also cost 5 to 16% more. We didn't run its 100 queries a second.
A week of 45,000 turns has about 47 MB of rows. Finding the pieces of a new text of 750 kB held the gateway's loop for 75 ms, in an early version.

- A thief of the folder can confirm a guess at a passage, where it took a whole message. The disk has at most 40 hashes of most texts, of 4 bytes each. [Templates and short raw prompts](bugs/pieces-missed-texts-and-refused-templates.md#the-next-testers-finds) have more.
- While entries are down, or for 75 minutes after new `entries`, a new prompt is refused if its template has had under four uses, and every relay left has read it. 0.5.0 served that.
  So is a raw prompt that is two thirds template, which 0.5.0 refused too.
- For a week after a restart or a sleep, standbys with hosts refuse short examples that under four chats have had. 0.5.0 always refused them.

## What no rule can do

In each row a gateway is sent the same prompts, and has the same disk. Where only a reader can carry, it must serve both or refuse both.

| One user has | Another has | We chose |
|---|---|---|
| A document in the system prompt | An application's system prompt | To serve, or nearly every new chat would be refused in an outage |
| A document that was edited four times | A template with four fields | To serve |
| A first prompt that is sent again, after its record was lost | A new prompt | To serve |
| A document that was edited once | A template's second use | To refuse |
| [An imported chat, edited](bugs/examples_are_refused_after_new_entries.md) | Long examples | To refuse |
| [A document with a new question](bugs/shared_message_costs_new_chats_their_jury.md) | An application's fixed message | To refuse |
| [An edited second question](bugs/new_chat_is_refused_for_an_old_greeting.md) | A new chat with the same first exchange | To refuse |

## Tests

`test_no_reader_carries_a_text_that_was_moved_or_edited_and_no_template_is_refused` draws seven places, four edits and five templates, and checks for both leaks and refusals.
It first used the benchmark's prose, and seed 5 failed: that prose is cut from one corpus, and all sampled pieces of the "private" text lay inside a template. Its texts are now independent, which [hid a leak](tests-replaced-since-0-5-0.md#the-texts-of-the-test-of-quotes).
The single cases, and those that are expected to fail, are beside it in `tests/overlay/test_quotes.py`.
