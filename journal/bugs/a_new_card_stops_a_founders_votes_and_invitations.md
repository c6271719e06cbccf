# A new card stopped a founder's votes and invitations

Status: fixed

An independent tester, a model, found this on real processes, with the script `a_new_card_stops_a_founders_votes_and_invitations`.

**How it showed.** A founder with a host made a card for a relay. Then `invite`, `share`, every vote and `status --network` said to join a network first.

**Cause.** Without `--dir` they took any folder with settings, and a card makes one.

**Fix.** Commands that need the network pass over a folder that has yet to join, if there is another. `status` and `doctor` still show it.

**Test.** `test_a_card_that_has_yet_to_join_is_passed_over`.
