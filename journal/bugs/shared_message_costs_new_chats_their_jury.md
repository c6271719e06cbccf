# New chats with an app's long message are refused as `no_jury`

Status: fixed

*[Two sides](../two-sides.md) have replaced the rules that this tells of, and closed what they left. Its code and tests are those of commit `25a1af8b`.*

Found by an independent tester, a model, with the script `shared_message_costs_new_chats_their_jury`.

**How it showed.** In a club of six, a standby carried one prompt with an app's fixed user message. Then a host left, and the gateway restarted. With that message, all 16 tool calls, all 16 answers with a link and 3 of 16 plain ones were refused. Other prompts were served, and so were these two hours later.
0.5.0 refuses held answers there with or without the message.

**Cause.** `Filed.may_read` bars a long text's recent carriers even when no other host is left. A gateway can't tell an app's fixed message from a user's own document.

**Why no fix is possible.** Let a user send a private document and a question in the outage, and then the same document with another question. The gateway gets the same sequence as from this app, whose message had been sent once.
The only jury left includes the operator who carried it, so serving one breaks promise 2 for the other. [Counting a text's uses](../pieces-of-texts.md#what-no-rule-can-do) can't help after one use.

**Test.** `test_a_new_call_finds_jurors_among_recent_carriers_of_its_apps_message` is expected to fail with a long message, and passes with a short one.
