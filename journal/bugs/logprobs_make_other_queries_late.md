# A large reply with logprobs made other queries late

Status: fixed

**How it showed.** A tester, a model, found it. While 64 completions of 2,000 tokens with 20 logprobs each were encoded, other queries ended up to 1.7 s late.

**Cause.** All candidates of all choices were built and encoded in one turn of the loop. So was a slow reader's backlog, and each candidate was searched for triggers anew.

**Fix.** A reply is encoded with marks in place of its large parts, which are filled in 64 KiB at a time as the client takes them. A backlog leaves in small events, and candidates' searches are remembered. None of 246 other queries was late.

Encoding logprobs as they arrive was the tester's suggestion. But a chat's JSON has 1.7 KB a token, which would have doubled the memory that an answer takes.

**Cost.** A reply of over 64 KiB may be chunked. If its deadline passes, or its host is banned, while it is being sent, the connection is reset, as for a slow reader.

**Test.** `tests/gateway/api/test_turns_of_the_loop.py`.
