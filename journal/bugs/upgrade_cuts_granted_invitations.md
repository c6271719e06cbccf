# The upgrade cut granted invitations

Status: fixed

Script: `upgrade_cuts_granted_invitations`. Found by an independent tester, a model, whose part was the operator's tools.

**How it showed.** An invited member had been granted 30 invitations under 0.2.0, and had 4 after the upgrade.

**Cause.** The upgrade capped every invited member's quota, so that a founder could not park its old 64 with a guest. An account doesn't say where its
quota came from.

**Fix.** An invitation either becomes a member or is handed on. So whatever a founder and all below it hold, or have spent, beyond its first 64 was
granted. The upgrade leaves that much to the guests, on top of the cap.

**Test.** `test_an_upgrade_leaves_invited_members_what_decrees_granted_them`.

**What it can't know.** Which guest of one founder got the grant, if another holds parked quota: the earlier member keeps it. Quota that a conviction
burned counts against the grant. A network that 0.3.0 has already upgraded has lost those grants, and must vote for them again.
