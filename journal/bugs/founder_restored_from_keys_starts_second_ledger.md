# A founder restored from its keys started a second ledger

Status: fixed

Script `founder_restored_from_keys_starts_second_ledger`. Found by an independent tester, a model.

**How it showed.** A network's only founding relay was restored from the documented backup and `network.json`, after it had been unlisted. It made blocks from height 1, and a new gateway followed them.

**Cause.** Nothing told a restore from a first start.

**Fix.** A folder with `node.key` and no `config.toml` is a restore. That is written to `floor` before anything else, and stays there until the relay's nonce is committed. Such a relay
[vouches for nothing](../halting-not-forking.md) in a roll call, and says that it needs a new link.

**What was rejected.** Marking new keys as "never run" fails closed, and would cover a backup that includes `config.toml`. But cards that 0.3.0 made could then found no network.

**Tests.** `tests/cli/test_restoring.py::test_the_only_founding_relay_starts_no_ledger_when_it_is_restored_from_its_keys` and
`tests/ledger/test_restarts.py::test_relays_that_are_restored_from_their_keys_start_no_second_ledger`. The way out is in `test_a_committee_that_has_lost_too_much_halts_until_the_founders_recover_it`.

**Cost.** A committee of which most are restored from keys needs a recovery, even if one relay has every block.
