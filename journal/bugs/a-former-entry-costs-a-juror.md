# A former entry costs a club a juror, and refusals named untrue causes

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

Testers, who were models, found these in 0.5.0. They have no script.

## The former entry

Five people ran hosts, and four of them relays. A gateway's entry was stopped for 20 s. Its page then said that tool calls "go on with any 1 person off", but one pause had them refused as `no_jury`, under a header of "Ready".

**Cause.** The standby that carried prompts meanwhile has seen the user's address, so its operator reads nothing for an hour. `node/losses.py` counted only the entries that a roster shows.

**Fix.** A gateway's count now includes the operators whom it has barred. If it refuses only held answers, that is among its problems, in the refusal's words, and its page says "Plain answers only".
The check looks at up to 32 hosts of each model, and stops at the first that has its readers.

**Still open.** The call is still refused, and other nodes' counts can't know of it. No fix is possible. Of five people, two have seen the address, one is off and one writes, which leaves one juror where two must pass.
Letting the standby's operator read would break promise 2, and telling other nodes would publish a user's entries.

## K100

| Untrue cause | What we found |
|---|---|
| "Ready" while tool calls are refused | Fixed, as above |
| `no_verified_host` for a broken schema | We had a model's only host refuse a request, and the user was told that no host could be reached. One host's word is not believed, so the code and the 503 stay, but the message now tells of the refusal. We did not break a real grammar in mid-answer |
| `no_verified_host` for `no_jury` | [Fixed later](refusals-blamed-the-living.md). We first guessed at an only host that is skipped after an unchecked answer, but that test passed with no change |
| A slow write logged as a full disk | The relay knows only that a write is late. It now says so, names all three causes, and no longer asks for space. The wording has no test of its own |
| `no_relays`, once in 24,889 queries | [Fixed later](refusals-blamed-the-living.md) |

**Tests.** `tests/gateway/test_true_causes.py` has them, in simulation. Three failed before the fixes, and `test_a_club_of_five_serves_tool_calls_with_one_off_after_an_entry_s_restart` is expected to fail.
