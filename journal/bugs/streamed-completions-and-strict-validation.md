# A streamed plain completion fails strict validation

Status: no fix is possible

This is part of K37, a known issue of 0.3.0. It has no script.

**How it shows.** With its private option `_strict_response_validation`, OpenAI's Python client raises on the first chunk of a streamed
`/v1/completions`. Without the option it works.

**Cause.** The client uses one type for a whole completion and for a chunk, and it demands a `finish_reason` of `stop`, `length` or
`content_filter` wherever there is text.

**Why it stays.** A chunk that passes says that the answer has ended. So either each chunk claims an end, and a broken stream reads as complete,
or nothing is streamed. Both are worse.

**Test.** `test_a_streamed_plain_completion_passes_the_official_client_s_strict_validation` is expected to fail.
