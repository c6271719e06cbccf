# The chat page takes a proxy's refusal for the gateway's

Status: fixed

Found by an independent tester, a model, with the script `page_takes_a_proxys_json_401_for_the_gateways`. 0.5.0 doesn't have it.

**How it shows.** On plain http, behind a cookie login whose refusal is shaped as OpenAI's errors are, every question fails.

**Cause.** The page [tries a request without its cookie](five-fixes-to-answers-brought-faults.md), and looks only at the refusal's shape.

**Fix.** The trial is gone, since this was its third fault. It served only to use a browser's second set of connections where there are no Web Locks. Tabs there now share five empty IndexedDB databases as locks:
none can be made anew while a tab has it open, and a tab that closes lets go. Every request has its cookie again.

That also ends [the false alarm of six tabs](the-chat-page-named-untrue-causes.md) behind a proxy that needs a cookie, which no trial could. Requiring the status 400 would have been one line, and left that.

**Cost.** On plain http a sixth answer now waits, as it does elsewhere. A tab that is closed in mid-answer leaves an empty database, named for its place, until the next answer.

**Tests.** `test_a_page_with_no_locks_is_answered_behind_a_proxy_that_needs_a_cookie`, `test_six_tabs_that_answer_at_once_still_reach_their_gateway` and
`test_a_closed_tabs_place_passes_over_a_stopped_question_to_the_next` each have a case that failed before. The script holds, and so do both of its forerunners, unchanged.
