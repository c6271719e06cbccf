# A turn in several pieces was continued as another text

Status: fixed

A tester, a model, whose part was the clients, found it with the script `prefill_in_several_pieces_is_continued_as_another_text`.

**How it showed.** A client of `/v1/messages` went on after `max_tokens` twice, by appending each reply. "import num" and "py as" then went on with " num", and not " np", in 8 of 8 chosen seams on SmolLM2-135M.

**Cause.** Text blocks were joined by a line break, and each message began a turn. Anthropic's client documents that consecutive turns are combined. [Stored responses](stored_continuation_becomes_two_turns.md) had had the same mistake.

**Fix.** An assistant's adjacent text blocks, and its consecutive messages, join with nothing between. That holds earlier in a conversation too, or the next turn would show the model another history than it wrote. Blocks with a call or a thought between them keep their line break, and so do a user's.

**Cost.** Such a request gets another answer than before, on the stand-in too.

**The same elsewhere.** We first left OpenAI's APIs alone, and a second tester, a model, showed the same 8 of 8 there with `prefill_in_pieces_is_still_changed_in_openais_apis`. An assistant's parts now join with nothing in every API, as OpenAI's client joins them.
Its consecutive messages join only where they end the request. Earlier ones can be separate remarks, and "12" and "34 items" must not become one number.

**Test.** `test_the_pieces_of_a_continued_turn_join_with_nothing_between`, and the one after it.
