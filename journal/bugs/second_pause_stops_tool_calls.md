# A second pause or leave stopped tool calls in silence

Status: fixed

A lead of a tester, a model. Our script is `second_pause_stops_tool_calls`.

**How it showed.** Six people ran hosts, and one had paused. A second `pause`, or a `leave` without `--force`, then had tool calls refused as `no_jury`. Neither command said so.

**Cause.** Both asked only whether plain answers go on. Held answers need more readers, and a user's entries take two away.

**Fix.** `held_refused` in `node/losses.py` names the models whose held answers some user is refused, by the worst cases that `status` counts. `pause` prints them, and `expel` warns of them.
`leave` needs `--force` if it would add one. It looks again once it is shown as gone, so two who leave at once turn back.

**Tests.** `tests/cli/test_pause.py`, and two in `tests/node/test_leaving.py`. On real processes, the first pause said nothing and calls went on. The `leave` was refused, and the second pause told of the refusals that followed.

**Cost.** In a club of five, a host's `leave` can need `--force` with everyone present. The count is for the user with the costliest entries, so others' calls may go on.
It can't know of a gateway's [former entries](a-former-entry-costs-a-juror.md) or trusted jurors.
