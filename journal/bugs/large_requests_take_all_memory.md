# Large requests killed a gateway with 1 GB

Status: fixed

**How it showed.** A tester, a model, found it. Of 500 prompts of 3.5 MB at once, 395 got a bare 500 and 98 no reply. 2,000 valid ones of 500 KB killed the process. One request for 128 long answers took 2.6 GB.

**Cause.** Every body was read whole before any queue, and the only limit counted parsed queries. Answers were counted nowhere, and each candidate of a logprob had its own copy of its id, text and surprise.

**Fix.** Requests are [counted](../counting-what-requests-cost.md) in bytes. Large bodies wait unread, answers are counted as their tokens come, and candidates share their parts. The 500 now all get 400, within 146 MB. Of the 2,000, 696 are answered and the rest get 503 within their 30 s, in 274 MB.

**Cost.** One request's answers can have about 1.8 million tokens, or 240,000 with 20 logprobs each, however much memory the machine has. One program has about 64 prompts of 500 KB open at a time.

**Test.** `tests/gateway/api/test_room.py`.
