# One long chat jammed every host

Status: fixed

**How it showed.** A tester, a model, found it. On a template that looks back from each message, as Gemma 4's does, a chat of 5,001 short messages went from host to host for 43 s. Another user's short requests for JSON then all missed 20 s.

**Cause.** Rendering had no limit, came before the check of the context, and held each host's one thread for such work. Chats of up to 1,000 short messages counted as quick, and were rendered on the loop.

**Fix.** All renderings of one request share 2 million steps: turns of loops, look-ups and calls. Seconds would not do, since hosts and jurors must refuse the same prompts. Chats of over 32 messages leave the loop.
The chat is now refused after 5 s, by three hosts in turn, and the other user's requests take 0.1 to 0.2 s.

A namespace's attributes also skip Jinja's checks, which took most of the time. These are seconds of processor time for a whole prompt, with the 85 or so templates in llama.cpp's source:

| Messages | 31 | 801 | 4,001 | 32,767 |
|---|---|---|---|---|
| Gemma 4 | 0.010 | 1.2, where the tester saw 4.7 | Refused after 1.5 | Refused after 2.4 |
| The slowest other | 0.006 | 0.14 | 0.67 | 4.7 |
| Qwen3 | 0.001 | 0.025 | 0.13 | 1.2 |

**Cost.** Gemma 4 takes no chat of over about 1,000 messages, though its context might hold it. A chat of 32,767 messages still holds a host's thread for 1 to 5 s. Queries of other sizes wait behind one such at a time.

**Test.** `tests/models/llama/test_sandbox.py`.
