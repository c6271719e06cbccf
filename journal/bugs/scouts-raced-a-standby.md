# Scouts and commands passed over a standby that worked

Status: fixed

An independent tester, a model, saw it in `kept_short_link_dials_every_relay` and its control, after [that script's own bug](fixes-to-schemas-and-starts-had-gaps.md) was fixed.

**How it showed.** A club's gateway that started while its one entry refused connections sometimes dialled all five relays. So did every command that read the ledger.

**Cause.** We timed the dials of eight gateways on busy cores. Each dialled its entry at 0 s, its standby at 2 s, and all relays at 4 s.
Scouts set out after 4 s without a lease or a linked entry, and a standby is no entry until it has been tested. So it had 2 s to bring a lease.
If the entry was silent, they set out before the standby was even dialled. A command's visit knew nothing of standbys.

**Fix.** Scouts treat a standby that has answered, or has yet to be tried, as they do a linked entry, and wait 30 s. The checkup keeps its links while it awaits the lease that its test needs.
A visit asks the entries, then the standbys, and only then others.

**Check.** With the script's trial, 8 of 8 gateways dialled every relay, and now 0 of 8 do. The script and its control each give 0 of 4.

**Cost.** If all entries and standbys are silent at a start, scouts wait until those dials have timed out. If a standby answers but has no ledger, they wait 30 s, and not 4.
In a halt, a command from a gateway's folder takes about 10 s longer, and a start with a kept short link about 5 s.

**Tests.** Both failed before the fix:

- `tests/overlay/test_scouts.py::test_a_gateway_that_starts_without_its_entry_dials_no_further_than_a_working_standby`
- `tests/cli/test_hidden_address.py::test_a_command_goes_no_further_than_standbys_while_entries_are_down`

We first tried to show the race with slower blocks, but the lease still came in time. It takes a slow standby.
