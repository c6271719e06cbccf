# Any failing address let a node start its old network

Status: fixed

It has no script. A reader of this release's fixes, a model, left it as a lead. It came with
[the fix for short links](short_link_keeps_relays_down_after_a_power_cut.md).

**How it showed.** `--join` with a mistyped address of another network printed a note, and the node served its old one.

**Fix.** A short link names its network, and an address doesn't. So the folder keeps a digest of the last address that worked,
and only that one may fail.

**Test.** `test_a_member_starts_without_its_download_only_if_that_address_has_worked` in `tests/node/test_failed_starts.py`.

**Cost.** A node of 0.3.0 needs its address to work once under this release. It needed that at every start before.
