# The chat page takes a proxy's refusal for the gateway's

Status: open

Found by an independent tester, a model, with the script `page_takes_a_proxys_json_401_for_the_gateways`. 0.5.0 doesn't have it.

**How it shows.** On plain http, behind a cookie login whose refusal is shaped as OpenAI's errors are, every question fails.

**Cause.** The page [tries a request without its cookie](five-fixes-to-answers-brought-faults.md), and looks only at the refusal's shape.

**Why it stays.** No fix has been built. The page should also require the status 400.

**Test.** `test_a_page_with_no_locks_is_answered_behind_a_proxy_that_needs_a_cookie` is expected to fail.
