*Its refusal of PDFs is replaced by [reading them](documents-and-long-readings.md).*

# Working with the apps that people have

**Problem.** A tester, a model, tried 0.4.0 with common apps. Ollama's clients got a bare 404. LangChain's batches, `n: 2` and text documents were refused.
One pasted picture ended a Claude Code conversation for good, and Codex CLI could not use the demo.

## Ollama's API

It is one more translation into the same request, on the same exchange. Its facts are from Ollama's `api/types.go` and its page on errors.

| Question | Choice | Rejected, and why |
|---|---|---|
| A result often has no call id | Each turn's first result says what ties them: id, tool's name or order | Order alone would give two results that come back swapped to the wrong tools |
| Ollama samples at 0.8, with `top_k` 40 and `top_p` 0.9 | The defaults of `/v1` | With Ollama's, one request and seed would get two answers, by path |
| `context` holds a conversation's token ids | Refused | The gateway has no tokenizer |
| A stream of JSON lines has no comments | A ping is an empty piece of text | Clients parse every line |
| A broken stream | An `error` line, and then a dropped connection | The line alone: Open WebUI's source ignores it, and would add `[DONE]` |

## Several answers

Each choice is an ordinary query, so no host or juror changed. They end together, and one failure fails all. A finish reason for each choice as it ends would be sooner,
but a client that ignores errors would take the reply for whole. The cost is availability: 16 choices fail about 16 times as often as one, and wait for the slowest.

Two mistakes were avoided on paper:

- One random seed, counted up, would tell hosts that a list's prompts came from one user. Each is drawn afresh.
- A short prompt's default deadline can pass while a long one is still read. So the reply is overdue only when every choice is. An audit that fails meanwhile fails the reply.

## Pictures

Replacing an old picture with a note would serve every app. But the model would then answer a question that it hasn't seen, with no error.
So a picture is still refused, in Anthropic's words. Claude Code also has words for a PDF. In an app that knows neither, the user must delete the message.

## Codex CLI on the stand-in

We guessed that [reading its namespace's description](unfreezing-the-stand-in.md) would be enough. Codex then ran a tool, and failed with `max_output_tokens`, since the stand-in's prose never ended.
With tools and no limit, it now ends by itself at 300 tokens. Claude Code always sets a limit, and so still reports reaching it.

## What was run

Each ran against a test network of six relays and six stand-in hosts.

| Client | Seen |
|---|---|
| `ollama` 0.6.5 for Python, 0.6.4 for JavaScript | The reference text from chat and generate. Tools, formats, list and show. A stream cut by its deadline raised our message |
| Open WebUI 0.12.4, in Chromium | Two turns with its own tools. Stopping the gateway in mid-answer showed an error under the text, though in aiohttp's words |
| Codex CLI 0.182.0 | Five runs of five ended with status 0 |
| Claude Code, by the alias `claude-*` | It dropped a picture and a PDF, said so, and went on. A text document was accepted |

## Times

`experiments/api/timing.py` ran five rounds with no pacing, with all 13 nodes on two cores of a busy machine. Replies were whole, and every answer was right. Cells are the median and the worst, in ms.

| Path | 10 tokens in, 20 out | 100,000 in | 5,001 messages | 10,000 out |
|---|---|---|---|---|
| `/v1/chat/completions` | 13, 118 | 207, 804 | 85, 139 | 29, 90 |
| `/v1/responses` | 11, 112 | 355, 720 | 86, 99 | 44, 138 |
| `/v1/messages` | 14, 120 | 202, 581 | 105, 109 | 44, 66 |
| `/v1/completions` | 15, 113 | 98, 374 | | 48, 148 |
| `/api/chat` | 14, 113 | 89, 352 | 91, 109 | 35, 48 |
| `/api/generate` | 13, 112 | 343, 445 | | 47, 145 |
| `n: 16` | 123, 213 | 410, 1,820 | | |
| 20 prompts | 165, 179 | | | |
| 128 prompts | 921, 1,117 | | | |

The long prompt's times vary as much between rounds as between paths, so five rounds can't rank them. With paced hosts, 128 prompts of 100 tokens' answers took 5.4 s, and 16 checked tool calls 0.8 s.
