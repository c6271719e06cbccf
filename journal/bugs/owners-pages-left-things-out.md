# Hosts' and relays' pages left things out

Status: fixed

Two testers, who were models, found these in 0.5.0 with Chromium. They have no script.

| How it showed | Cause | Fix |
|---|---|---|
| A pause that stopped the network showed only "Paused." | `assess` skipped the network for a resting host, which used not to follow it | With a lease, such a host tells what the network lacks |
| A dropped or expelled host was offered `resume` | The pause was listed beside the ban | A ban replaces it, and the page has no button. `hearthnet pause` leaves the offer out too, which has no test |
| A killed host had lost up to a minute's answers from its totals | They were written once a minute | New work is written whenever it is counted: before it is shown, and every 5 s |
| A relay with no seat did not say so | The clause was only for those with one | "of which this relay has none" |
| Pause lost the focus every 10 s | The page reloaded itself | A script, allowed by its hash, replaces only the parts that have changed |
| "Paused. Since" began again at each restart | It was when the process first saw the pause | It is the date of the file `paused` |
| Such a host said that its newest block was 1 | It did not follow the ledger | It already did when we tried |

**Tests.** `tests/end_to_end/test_owner_pages.py` runs real processes and Chromium. `test_a_paused_host_that_is_expelled_is_offered_no_way_back` and `test_a_relay_says_whether_it_has_a_seat` are in `tests/node/test_condition.py`. All five failed before the fixes.

**Cost and limit.** A busy host writes a small file every 5 s, and whenever its status is read. A kill still loses the last 5 s of totals if no one has seen them.
We chose that over a write for each answer, which on a slow disk would hold up other streams for a figure that is only for show.
