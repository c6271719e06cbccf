# A prompt's reader became its entry

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

*This tells of 0.5.0. What it left, K31, has been [fixed since](readers-were-filed-under-the-answer.md).*

Found by an independent tester, a model, by reading [the rule for entries](../one-rule-for-paths.md). Each case was then shown in simulated time.

**How it shows.** Five people each run a relay and a host. One of them reads a user's prompt. The user's only entry is then lost, and that reader's relay carries the same text.

| How the gateway forgot | Now |
|---|---|
| The client cancelled the prompt, and sent it again | A cancellation is remembered as a failure is |
| The entry delivered the shares and swallowed the replies, so the host was never heard | A prompt is remembered once any share has left |
| The client rewrote the system prompt, and the reader had moved up to be an entry | A turn is also known by its last message and answer alone |
| The gateway restarted, and the reader had moved up or was newly named in `entries` | Recent readers are kept on disk, and for an hour carry no conversation whose beginning is unknown |

A second tester, a model, found two more:

| How the gateway forgot | Now |
|---|---|
| Two conversations had the same last message and answer, such as thanks. One was taken for the other, as if all its readers were known. The third fix above brought this, and no release had it | A conversation is known only if each turn is, and a shared pair names none. Merging both conversations' sets was rejected, since a common pair would bar a standby's operator from all that have it |
| A client retried a refused prompt for over a minute | Each try renews that minute |

So a conversation that goes on from a cut-off answer now counts as unknown. The same tester saw the test of a restart fail on the code before its fix.

A gateway with `entries` also missed the departure of a relay that it hadn't named. It kept too many entries, and chose hosts that no path reached.

**What 0.5.0 left.** A restart, and then over an hour. [A record on disk](readers-were-filed-under-the-answer.md) has since closed that, unless it is lost. At the time, these ways were weighed, and not built:

- Hashes of turns on disk. Whoever takes the disk has their key too, and can confirm guesses at the text.
- A week in place of the hour. Prompts with example answers have unknown beginnings too. Relays come and go at 10% an hour, so a heavy user's
  entries would nearly always be recent readers, and those prompts would be refused for good.
- Noting every reader, and not only the operators of the first twelve relays. Most prompts would then cost a write, and the disk would say who had read when.

No memory covers text that is pasted into a new conversation. Only refusing every prompt after a change of entries would.

**Cost.** Among five people whose entry has left, a conversation with an unknown beginning is refused for up to 75 minutes. Remembering unheard prompts
cost nothing in 16 simulated losses of a lone entry: 64 of 320 queries failed before and after, and every retry completed.

**Checks.** 60 simulated clubs of five to nine people went through random losses of entries, expiries, returns, restarts and rewritten prompts, with
about 2,600 queries. No operator both carried and read a conversation. On real processes, an old conversation was refused in 3 s after a restart with other `entries`.

**Doors.** The same tester checked the rule that a door's operator may judge. Counting the jurors' paths too, some operator was both a door and a reader of
39 of 40 tool calls among 30 relays and 24 hosts, in 0.4.0 as now. Among 40 relays and 200 hosts it was 5 of 40, and is 15. Colluders gain nothing, since they pool what
they see. One operator learns an entry, which names the user only if no one else would choose that relay.

**Tests.** In `tests/overlay/test_choice.py`: `test_an_entry_that_moves_up_carries_no_conversation_that_it_has_read`,
`test_a_turn_that_two_conversations_share_hides_no_reader`, `test_a_client_that_keeps_retrying_does_not_outlast_the_memory_of_its_prompt`,
`test_a_prompt_that_failed_is_not_sent_again_through_an_operator_that_read_it` and `test_an_entry_that_swallows_replies_does_not_hand_a_prompt_to_its_reader`.
