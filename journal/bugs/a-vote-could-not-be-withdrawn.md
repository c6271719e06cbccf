# A vote could be completed after its voters had changed their minds

Status: fixed

K30. It was in the threat model, and a reviewer, a model, listed it as fixable.

**How it showed, and cause.** A vote stayed open for four weeks, and nothing took it back.

**Fix.** `hearthnet network withdraw-votes` sends a `Retract`, which ends all of that founder's open votes. It shares the votes' time stamp, so neither can be replayed over the other.
It names no order, so it also reaches votes whose words an old release didn't keep. The command says if one carried first.

**Tests.** `test_a_withdrawn_vote_completes_no_decree_even_if_it_is_replayed`, and the end of `test_leave_and_expel_count_only_relays_that_answer`.

**Unchanged.** Founders who are away for four weeks lose their say, which is [a choice](../founders-who-change.md).
