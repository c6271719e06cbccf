# Nodes' pages hide a remedy, and whether the node serves

Status: fixed

Found by an independent tester, a model, on 0.7.0. The last two rows showed while the others were fixed.

| How it showed | Cause | Fix |
|---|---|---|
| After a switch, the open page of a node that lacks the release said that it had stopped, and hid the remedy | The page's script took every status but success for silence | It shows any reply that is such a page, or that is the node's refusal |
| So did a page whose node now wants another key | The same. The refusal also asked the browser for a password, and a request waits for that dialog | The script marks its requests with `X-Requested-With`, and their refusal asks for none. The page says to reload |
| A reload gave bare text that never updated | `node/late.py` replied with plain text | It gives the same page. A gateway's becomes the chat once the release is there |
| A late relay was told that it needs an invitation | A relay that stays away is unlisted, but the ledger keeps its record, and lists it again with no invitation. `assess` saw only the roster, which has no absent members | The relay's ledger process says whether its book has it as a member. Hosts, commands and relays with an empty store can't know that, so their words now begin "If it has never been a member" |
| Any warning hid whether the node still serves | The page said that all is well only if it had no problem to show | Below its problems, it always says that, or that it is not ready |
| An open chat page called a late gateway "not answering" | It took every refusal but a wrong key's for silence | It shows the refusal, with its remedy |
| With a changed key, Pause gave JSON about a Bearer header | Only the page itself asked for the password | So does its button, of a browser |

**Tests.** `tests/node/test_page.py` swaps the node under an open page in Chromium. The relay's are
`test_a_member_s_relay_that_returns_late_is_not_sent_for_an_invitation`, and on real processes `test_only_a_relay_that_was_never_a_member_is_sent_for_an_invitation`. Each failed before.

Pages of a relay, a host and a gateway also stayed open through a real switch that those three were late for. Each showed the remedy, and was well again
after `hearthnet upgrade`, with its chat and draft. The changed key was tried in Firefox and WebKit too.
