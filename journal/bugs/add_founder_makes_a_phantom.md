# `add-founder` makes a founder whom no one can vote as

Status: fixed

The script is `add_founder_makes_a_phantom`. An independent tester, a model whose part was the operator's tools, found it.

**How it showed.** Founders named a newcomer by a node's id while that node was off the roster. The vote carried, no one got a vote, and the threshold
rose from 6 to 7.

**Cause.** The command turned only listed nodes into their operators, and took any other id for an operator's.

**Fix.** It refuses a bare id unless that is a listed node, a known operator, or the subject of an open vote. The last is needed because the first
voter may have used a card, and the others are shown the operator's id. Resolving absent nodes in the ledger, as `expel` does, would still miss a node
that never joined.

**Test.** `test_an_id_that_no_one_is_known_to_vote_with_is_not_made_a_founder`.

**Cost.** The first vote for an operator with no listed node needs the card. A phantom that an earlier release made stays until it is expelled, or is
four weeks unseen.
