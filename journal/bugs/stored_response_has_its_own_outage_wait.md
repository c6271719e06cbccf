# A turn that named a stored response had its own wait in an outage

Status: fixed

Script: `stored_response_has_its_own_outage_wait`. Found by an independent tester, a model, whose record showed refusals after 10 s where 3 are promised.

**How it showed.** A laptop woke, and its network came back 10.5 s later. Turns with `previous_response_id` were refused after 10 s, and the same turns with their own history completed. In a halt they were refused after 10 s, and not 3.

**Cause.** Such a turn first looks for bans of the hosts that it builds on. That needs a lease, and comes before there is a query. So it waited out the timeout for a page of verdicts, and not a query's grace. `/hearthnet/bans`, which both chats ask, did the same.

**Fix.** Both wait through the same grace as a query, and ask for verdicts only once the gateway is no longer cut off.

**A regression of that fix** (`chat_says_no_gateway_answers_after_waking`, by a tester, a model). After waking, `/hearthnet/bans` waited 18 s, and `hearthnet chat` said after 15 that no gateway answers.
That route now waits 10 s at most, as it did before: `test_a_gateway_names_its_outage_before_the_chat_takes_it_for_absent`.

**Tests.** `test_a_conversation_outlasts_an_outage_that_a_query_would`, `test_a_conversation_waits_for_no_verdicts_once_a_query_would_be_refused` and `test_what_needs_a_lease_before_its_query_begins_waits_as_long_as_a_query`.
An older test had its scripted gateway read verdicts while it was cut off. It now ends the outage first.

**Cost.** A turn whose outage ends, and is followed at once by another, has a grace for each.
