# A chat keeps an answer that failed its audit

Status: fixed

The script is `chat_keeps_an_answer_that_failed_its_audit`. An independent tester, a model whose part was clients and APIs, found it.

**How it showed.** A cheat's answer was shown as pending and then failed. After 100 queries from another program, `hearthnet chat` sent it on as
history with no note. The page had the same fault.

**Cause.** Both looked only among the gateway's last 100 queries, and among dropped hosts. A short jury can only suspend.

**Fix.** The gateway also remembers up to 1,000 older queries whose audit is pending or failed, and both chats ask for their own by id.
An unchecked answer is also left out once its host is suspended for wrong answers. The first way of knowing that, a list of suspended hosts, [missed some](idle_chat_misses_a_ban.md). If a
restart has lost a pending audit, the terminal says so, as the page did.

**Tests.** `test_a_failed_audit_is_noticed_however_many_queries_other_programs_ask`, the two after it, and
`test_an_answer_is_marked_when_its_audit_fails_after_many_other_queries` in a browser.

**Cost.** About a megabyte at most. A pending
answer that over 1,000 other pending or failed ones have pushed out is marked as unknown, and stays in the conversation unless its host is banned.
