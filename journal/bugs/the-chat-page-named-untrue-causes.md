# The chat page named untrue causes

Status: fixed

Two testers, who were models, found these in 0.5.0 with Chromium. They have no script.

| How it showed | Cause | Fix |
|---|---|---|
| Killing all relays brought lasting advice to upgrade, in 7 of 18 kills | A dying relay hangs up once, as an older release does. The first cause was kept until a link opened. A relay's own links had the same fault | `net/troubles.py` keeps only each relay's last dial |
| A question in an outage failed as "signal timed out" | The page waited 4 s for the list of bans, which the gateway holds back for up to 10 s before it names the outage | That request waits as the query does, until it is answered or stopped |
| A reload that was called off was blamed for a lost connection | Being asked to leave counted as leaving | It doesn't if the user was asked to confirm |
| A key of 9,000 characters gave "Gateway not answering" for good | The server can't read such a header | The key is left out, and so refused as any wrong one |
| Six tabs that answered at once said "Gateway not answering" | Their streams held all six of the browser's connections, so nothing was saved either | Answers share five Web Locks. A sixth waits, and says so |
| Regenerate lost the focus when a badge arrived | The row's buttons were replaced | A button's successor gets its focus |
| Esc took 8 s with a frozen gateway | The checks before a query ignored it | They obey it |
| A question stayed in the box after Regenerate had answered it | Nothing took it out | It goes, unless it has been changed |
| A changed key brought advice about a header | The page showed the API's message | It has its own |
| A stopped answer had a green "audit passed" | The audit was of the part that was written | The badge is grey, and says that |
| Buttons were 19 px high on a phone | No least size | 44 px |
| The count of losses was ten minutes old, "6 s ago" | It was fetched once | It is fetched about every 6 s while shown, and cleared if the gateway is silent |

**Tests.** Each row has one, which failed before its fix. The first is `test_a_hang_up_is_forgotten_once_that_relay_refuses_a_dial` in `tests/net/test_sockets.py`.
The others run in a browser, and are the last in `tests/gateway/api/test_page.py` and `test_page_flows.py`.
We then killed all relays of a real network in mid-answer three times. That answer, the next question and the header named the outage each time. Three kills are too few to show the first row by themselves.

**Cost.** One browser runs five answers at once, where it ran six. An open count of losses has the gateway walk its roster every 6 s. The advice to upgrade can still show until the next dial, and so reach the log once.

**A mistake.** We gave `getJson` a second parameter, and `map` passed it an index, which broke the whole page. The browser tests showed it.

## On plain http

Browsers give locks only to pages on loopback or https, so from another machine six answers still brought the false alarm. We first fetched answers there without credentials, for which a browser keeps other connections.
That [broke proxies' logins](page_takes_a_proxys_json_401_for_the_gateways.md), so empty databases now stand in for the locks.
`test_six_tabs_that_answer_at_once_still_reach_their_gateway[False]` failed before.
