# A founder restored from its keys was refused

Status: fixed

Script `founder_restored_from_keys_is_refused`. Found by an independent tester, a model.

**How it showed.** An unlisted founding relay, with its two keys and a fresh join file, exited with "a relay needs a member's invitation".

**Cause.** The command took a relay that was off the roster, with no invitation and no store, for a stranger.

**Fix.** A folder that is [marked as restored](founder_restored_from_keys_starts_second_ledger.md) starts, and the ledger decides. That covers an invited relay too. A relay whose keys are new is still told at once to ask for an invitation.

**Test.** `tests/cli/test_restoring.py::test_an_unlisted_relay_comes_back_from_its_keys_and_a_fresh_file_without_an_invitation`.
