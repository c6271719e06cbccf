# `doctor` displaced a running relay's links

Status: fixed

A reviewer, who was a model, read it in the code. We then showed it in simulated time.

**How it showed.** After a check from beside a running relay, that relay's links to the others had been replaced.

**Cause.** `doctor` asked up to sixteen relays to dial back, over links in the node's own name. A relay's newest link wins, so each took the check's
link for the relay's, sent votes and shares into it, and dialled again when it closed. The old links stayed open and unused, until the limit of four
closed them with whatever they still carried.

**Fix.** The question now travels over an anonymous link, and names the node. Proof of the id protected no one, since ids are free. What keeps the
dial harmless is that it goes only to the address that asked, and is rationed.

**Tests.** `test_checks_from_beside_a_running_relay_leave_its_links_alone`. `test_a_dial_goes_only_to_the_machine_that_asked_whichever_node_it_names`
replaces the test that an anonymous link is not dialled back.
