# Three gaps in the fixes to the sides

Status: fixed

An independent tester, a model, found these on real processes, before their release.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `light_user_is_stranded_for_good` | A user whose entries were gone asked once a day, and was still refused on day 14. 0.7.0 answered on day 8 | Two queries had to come within one waking spell | They may be any time apart. That user is served from the third try after the week |
| `proxied_gateway_cannot_start_on_a_full_disk` | A gateway with a new proxy in its environment didn't start | It couldn't note that proxy | It leaves an empty note, which takes no room. Commands then refuse, and so don't go direct |
| `stopped_relay_folder_takes_commands_to_readers` | A relay had moved to a server. From its old folder at home, four commands dialled a reader | We took every relay's address for public | A stopped relay's commands keep to the gateway's sides. `doctor` then can't test its address |

**Tests.** `test_so_it_does_for_a_user_who_asks_once_a_day`, `test_on_a_full_disk_a_gateway_starts_behind_a_new_proxy_and_its_commands_refuse` and `test_nor_do_those_of_a_stopped_relay_which_may_have_moved_away`.
