# One person of five has honest hosts dropped for good, on default invitations

Status: fixed

Script: `one_founders_default_quota_drops_honest_hosts`. Found by an independent reviewer of this release's jury fixes, a model.

**How it showed.** Five people each ran a relay and a host, on real processes. One invited hosts of their own, and all of that person's hosts lied as jurors.

| Variant | Result, in 2 runs of 2 | Control |
|---|---|---|
| Two guests, of three allowed, and one honest host is switched off | All three honest hosts that were up were dropped within 8 tool calls. Every query then got `no_jury` | That host stays on: no verdict in 148 calls |
| Four guests, everyone is up, and an honest founder has two founding hosts | Both hosts were condemned by 5 of their 8 jurors: dropped in one run, and suspended in the other | The second host is a sixth person's: no verdict in 144 calls |

0.3.0 has the first variant too, once its guests have seats, which took short epochs. The second was not run on it.

**Cause.** [The guard against one person](one_founder_of_five_suspends_honest_hosts.md) applied only below a quorum. From there on the court counted hosts, and trusted quotas to keep
one founder short. They don't:

- `_safe_quota` assumes that everyone is up, and that the victim runs one host. It leaves no margin.
- The absent host doesn't count against the drop, as it should. The bar scales by the usual size, which lags at 5 while the peak is 7, so it falls from 4 to 3.
- Each drop shrinks the next jury.

**Our wrong guess.** The threat model said that one of five can't do this. `test_one_person_short_of_a_quorum_has_no_host_suspended` skipped just the cases in which one person is a quorum.

**Fix.** [One person needs a second](../one-person-needs-a-second.md), for every verdict against a host or a juror, while other people can vote. And no one person
drops a member whom they did not bring in. The same three hosts could also have had a host suspended for silence, or unseated the honest jurors first. Both are covered.

**Tests.** In `tests/ledger/test_framing.py`: `test_one_founder_of_five_with_default_invitations_condemns_no_host`,
`test_one_founder_with_default_invitations_condemns_no_host_of_another_who_runs_two`, the three after it, and `test_one_person_has_no_host_condemned_while_others_can_vote`.

**Cost.** Where no other person can vote, one person still suspends. That can't be told from an honest jury of one organiser's guests. The design's page has the figures.
