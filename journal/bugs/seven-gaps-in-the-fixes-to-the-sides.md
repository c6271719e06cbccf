# Seven gaps in the fixes to the sides

Status: partly fixed

An independent tester, a model, found these on real processes, before their release.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `light_user_is_stranded_for_good` | A user whose entries were gone asked once a day, and was still refused on day 14. 0.7.0 answered on day 8 | Two queries had to come within one waking spell | They may be any time apart. That user is served from the third try after the week |
| `proxied_gateway_cannot_start_on_a_full_disk` | A gateway with a new proxy in its environment didn't start | It couldn't note that proxy | It leaves an empty note, which takes no room. Commands then refuse, and so don't go direct |
| `stopped_relay_folder_takes_commands_to_readers` | A relay had moved to a server. From its old folder at home, four commands dialled a reader | We took every relay's address for public | A stopped relay's commands keep to the gateway's sides. `doctor` then can't test its address |
| `open_page_makes_an_offline_gateway_give_up_entries` | A desktop whose line was down for eight days gave up its entries, though no one asked | Its open page counted as a query | Only queries count |
| `no_proxy_for_founders_takes_a_hosts_commands_round_the_proxy` | `NO_PROXY` covered the founders, and a host's `doctor` dialled a later entry directly | Only the founders' addresses were tried against the variables | Any proxy binds the commands, and so do the sides if it exempts anything |
| `short_link_chooses_an_entry_among_people_with_two_hosts` | Six people with twelve hosts got the short link, and 20 of 20 gateways kept its relay | We counted hosts | A short link takes twelve people, and a sender with at most a twelfth of the hosts. One that 0.7.0 printed still plants its relay |
| `clubs_link_strands_newcomers_once_relays_have_moved` | Three of four relays moved after a link was posted, and 3 of 6 newcomers were refused. 0.7.0 served all | The long link is a frozen roster, as a join file always was | **None.** The refusal names a fresh file. Asking further relays would bar four of six hosts for a week, and undoing the long link would bring back a leak |

**Tests.** `test_so_it_does_for_a_user_who_asks_once_a_day`, `test_on_a_full_disk_a_gateway_starts_behind_a_new_proxy_and_its_commands_refuse` and `test_nor_do_those_of_a_stopped_relay_which_may_have_moved_away`.
For the next three: `test_a_line_that_is_down_before_and_after_a_holiday_costs_no_entry`, `test_exempt_founders_take_a_hosts_commands_round_neither_the_proxy_nor_the_sides` and `test_only_among_twelve_people_is_a_shared_link_short`.
The last shares `test_a_clubs_gateway_finds_entries_that_have_all_moved_by_itself`, which is expected to fail.
