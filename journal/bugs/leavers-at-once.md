# Leaving beside others, or a frozen node

Status: fixed

A reviewer, who was a model, saw the first and read the second. [The sweep of commands](commands-confirm-their-effects.md) found the third.

**Several who left at once** were all told that "others have just gone", though all had stayed. Each comes off the roster, sees that the network now
lacks something, and turns back. The message now says so, and to try again. We did not make them retry by themselves, since each clash refuses
queries for a few blocks. `test_two_who_leave_at_once_do_not_stop_the_network` also passed if both stayed for good. It now follows the advice,
and demands that exactly one has gone.

**A third could slip out.** A node may leave a network that lacks something already. It took a lack that lasted only until another leaver turned
back for such a one, left, and made it permanent. The reviewer's six tries missed it, and so did our first test: with five hosts the rule against
closing the network catches the third. It shows with seven hosts of which six are needed. Now a node that sees a lack watches for 20 s, and goes by
the fewest that it sees. The test is `test_a_node_does_not_slip_out_while_another_is_about_to_turn_back`.

**`leave` waited for ever on a frozen node.** It now gives up after the node's `drain_seconds` and 160 s more, takes its request back, and says
what to do. The test is `test_the_wait_for_a_frozen_node_ends_and_takes_the_request_back`.

**Cost.** Leaving a network that can't serve takes 20 s longer without `--force`.
