# `invite` misreported repeats and expelled nodes

Status: fixed

A reviewer, who was a model, saw the first two, and [the sweep of commands](commands-confirm-their-effects.md) the rest.

**How it showed.** Inviting an expelled host exited with 0 and "a member already". Repeating one's own `invite --quota 1` exited with 1, and advised
a grant that would have doubled the quota. An expelled inviter was told to ask for a grant, and that vote, like `add-founder` for an expelled
operator, ended after 7 s with "check its arguments".

**Cause.** A dropped host keeps its mark of membership while it is listed. And the roster does not say whose invitation a member used.

**Fix.** The commands look at standing and [expulsions](conditions-that-name-another-cause.md) first. A repeat succeeds if the node holds just the
quota asked for, and says that nothing was spent. With any other quota it is refused as before, so
[a quota that was never given](invite_reports_quota_never_given.md) is still never reported.

**Test.** `test_an_invitation_may_be_repeated_until_its_node_is_expelled`.

**Limit.** For an unlisted node that is named by its id and not its card, `invite` can't know the operator. It writes the file, and the node says
why it is not taken.
