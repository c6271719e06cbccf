# Three clients' plain requests were refused

Status: fixed

Found by an independent tester, a model, with the script `common_clients_requests_are_refused`.

| Client | Cause of the 400 | Fix |
|---|---|---|
| OpenAI's Agents SDK for JavaScript | It copies a message's `role`, thought and calls into the text part | They are dropped there |
| Ollama's for Python | It leaves out an empty `content` | That is the default in Ollama's API |
| Vercel's AI SDK with an Ollama provider | It sends `max_output_tokens` | Ollama's API takes every name of the limit |

**Cost.** None known.

**Tests.** The last three of `tests/gateway/api/test_spellings.py`. The script, which replays recorded requests, holds with its control. The clients themselves were not run again.
