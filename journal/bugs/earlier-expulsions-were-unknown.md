# Commands misreported an operator whom 0.3.0 had expelled

Status: fixed

A tester, a model, saw this on an upgraded network, and left it as a lead.

**How it showed.** For a relay's operator whom 0.3.0 had expelled, `invite` exited with 0 and wrote a useless file, `leave` said how to come back, and
`add-founder` and `expel` waited 22 s and then blamed simultaneous votes.

**Cause.** Commands see only the roster. [0.4.0 records expulsions there](conditions-that-name-another-cause.md), but earlier ones were only in the committee's book.

**Fix.** The first block after the upgrade publishes each operator who has a dropped relay and no other node left. No jury drops a relay, so those were expelled.

The same mistake was made for an operator whose host a jury had dropped: the ledger takes no new node of theirs, and makes them no founder. `invite`
and `add-founder` now say so at once while that host is listed. Afterwards the vote's error names the ban as a possible cause.

**Not chosen.** Publishing every ban would let strangers grow each gateway's roster, by 32 bytes for each key that they get dropped. So once the dropped host
was unlisted, `invite` still wrote a useless file for it, or for its operator's new node. It now [asks relays](invite_hands_no_quota_to_a_member_that_is_away.md), and refuses if most say so:
`test_no_invitation_is_written_despite_a_ban_whose_host_is_no_longer_listed`. If none answers, an invitation without quota is written as before.

On real processes, after 0.3.0 had expelled a relay and the network was upgraded, the three refusals came in 2 s each, and `leave` named no way back.

**Tests.** `test_an_upgrade_publishes_whom_an_earlier_release_expelled` and `test_no_command_takes_an_operator_whose_host_was_dropped`.
