# A relay that is upgraded first blames its connection

Status: fixed

The script is `upgraded_relay_blames_its_connection`. An independent tester, a model whose part was the operator's tools, found it.

**How it showed.** Its log and `status` said "Check the connection". A host in the same place named the other release.

**Cause.** A relay's links to other relays dropped what a failed dial had shown.

**Fix.** They keep it until a link opens. No node advises checking the connection when relays have answered as another release.

**Tests.** `test_a_relay_whose_handshakes_are_refused_says_why` and `test_a_node_whose_relays_run_another_release_is_not_sent_to_its_connection`.

**The opposite mistake.** A later tester, a model, saw `recover` blame an older release for a dead relay behind a port forward. Such a forward hangs up just as
an older release does, and sooner than a live relay answers. The log now waits until every dial has failed, and names both causes. The test is
`test_a_hang_up_is_told_of_only_if_no_other_relay_answers`.
