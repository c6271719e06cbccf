# A shared system message evicted stored responses

Status: fixed

An independent tester, a model, found this on real processes, with the script `shared_system_message_evicts_stored_responses`.

**How it showed.** 500 conversations began with one system message of 20 KB in `input`. That is 0.1 MiB of distinct text, yet 83 of the first 100 were
gone within seconds, though each had said `store: true`.

**Cause.** [The earlier fix](one_conversation_evicts_stored_responses.md) shared whole inputs. A common beginning inside an input was kept once for each conversation.

**Fix.** An input is cut after each message that brings its piece to 256 bytes. Equal beginnings are cut alike, so under 256 bytes are kept twice.
A piece for every message would have been exact, but a history of tiny messages would then reach the limit on pieces long before that on text.

**Test.** `test_messages_that_conversations_begin_with_are_counted_once`, with one long message and with 200 short ones. The script now loses none.

**Cost.** Up to 33,000 more pieces, within the same limit. Two messages that merely begin alike are still two.
