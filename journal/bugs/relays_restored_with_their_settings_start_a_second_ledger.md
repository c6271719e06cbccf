# Relays that were restored with their settings started a second ledger

Status: fixed

Script: `relays_restored_with_their_settings_start_a_second_ledger`. Found by an independent tester, a model.

**How it showed.** Five of six relays came back from their keys and `config.toml` while the sixth was off. They began again at the
genesis, without a ban.

**Cause.** Only a missing `config.toml` told a restore from a founder's first start.

**Fix.** The command that makes a relay's key also writes a `floor` that names the key. Any key without its `floor` is restored,
unless the folder is whole but for that, as those of earlier releases are. That covers keys that are copied over a new folder's too.

**Test.** `test_a_relay_knows_that_it_is_restored_whatever_came_back_with_its_keys` in `tests/node/test_failed_starts.py`.

**Cost.** If most founding relays' cards were made by 0.3.0, or their folders were moved without `floor`, the new network starts only
with a recovery. Running `card` again before `network create` spares that.
