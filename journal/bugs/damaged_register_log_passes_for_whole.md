# A register with a damaged log passed for whole

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

An independent tester, a model, found `damaged_register_log_passes_for_whole` in [the new register](../who-has-read.md), before its release.

**How it showed.** A gateway was killed, one bit of `register.sqlite-wal` was flipped, and its entries were cut off. For 4 and 7 of 16 chats, a standby carried what its own host had read.

**Cause.** SQLite takes a frame with a wrong checksum for the log's end. What remains is a sound but older store, and the file `whole` still vouched for it.

**Fix.** The store counts its syncs. After each commit, and before any share leaves, its thread copies the count to the file `syncs`. A store that is behind that file is treated as one that has lost records.

**Check.** The script shows 0 of 16, and a warning. So does its control, without the warning. `tests/gateway/test_register_file.py::test_a_killed_gateway_doubts_its_register_only_if_the_log_is_damaged` fails without the fix.

**Cost.** One small write for each sync, which we didn't time. After such damage the standbys refused all 16 chats, against 6 without it.
The copy is not synced itself. So if a power cut also damages the log, a loss of the last seconds' records can still go unnoticed.
