# One person could drop a host where juries have two or three seats

Status: fixed

This is K29. It was [a lead](leads-not-followed.md) from reading, and a test showed it on the real ledger.

**How it showed.** An old network has a `jury_size` of 2 or 3, and one organiser invited everyone. A guest's two hosts are drawn for one jury, and drop a fellow guest for good.

**Cause.** One person's jurors may drop that person's own guests. The organiser stands behind both jurors and the accused, so the guest's word counted as the organiser's.

**Fix.** In a jury that was drawn by lot, the hosts of one operator speak for that operator alone. They can still suspend a host.

**Not chosen.** Raising the size at the upgrade would change who judges in the epochs that are open, and overrule the founders.

**Cost.** A cheat whose jury is such a pair is only suspended, until a later jury hears it.

**Test.** `test_one_person_drops_no_host_where_an_old_network_has_juries_of_two_or_three` fails on 0.5.0.
