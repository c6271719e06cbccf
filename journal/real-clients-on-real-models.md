# Real clients on real models

**The problem.** Circles, previews and the cache were tuned on the stand-in, which reads 1,000 tokens a second or more. One core reads Granite at 20, so a few dozen wasted tokens take seconds.
A tester, a model, ran real clients beside llama-server. This page has the attempts, and then [the results](#the-results).

## The agent

| The four calls of one run, in seconds | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Three jurors, as found | 14.3 | 10.6 | 11.1 | 11.5 |
| ... with [more patience](bugs/idle-cpu-hosts-declined-each-turn.md), and so no spare | 14.3 | 11.3 | 10.9 | 11.5 |
| ... and going on from the very token (medians of three) | 13.9 | 9.8 | 9.9 | 10.3 |
| A trusted juror, as found | 20.6 | 13.1 | 12.6 | 11.1 |
| ... with previews | 13.7 | 10.7 | 10.4 | 10.9 |
| ... and going on from the very token (medians) | 13.6 | 9.3 | 10.5 | 9.2 |
| llama-server (medians) | 12.5 | 8.5 | 8.9 | 9.0 |

Other work on the machine moved a step by up to 2 s. One trusted juror was slower than three others, because it was sent no preview. Now it is, so it also reads an agent's last step, which makes no call.

With Granite's own template, llama-server returned the first call as plain text, although one was required. So it is given `experiments/real_models/granite_calls.jinja`, and both first prompts have 141 tokens.
Once it had the code, the model called for a note named "code", until the last note told it to stop.

## How often a token is read

Hosts count a juror's seconds, and not the tokens that it read.

| Seconds of reading in one loop | The writer | Each juror |
|---|---|---|
| The OpenAI Agents SDK | 23 | 30 to 33 |
| Claude Code | 36 | 42 to 43 |
| Codex CLI | 152 | 180 to 183 |

So prompts are read once, and jurors read the answers too. A call is read again at the next step, since the prompt lays it out in other tokens than the model wrote. llama-server kept about 20 of each call's 30.

## Going on from the very token

The cache kept whole blocks of 64 tokens, so a turn read up to 63 again, and so few take a CPU's slow path for attention.

| A second chat with `own`: the prompt's tokens | 2,008 | 2,028 | 2,032 |
|---|---|---|---|
| Whole blocks | 1.17 s | 2.28 | 2.39 |
| **To the token** | 0.70 | 0.86 | 0.62 |
| llama-server, beside each | 0.58, 0.67 | 0.59, 0.76 | 0.65, 0.62 |

Smaller blocks would multiply the cache's records and copies, and still waste some. So a conversation keeps its last, partial block on the device, and a prompt with the same salt went on from where the two parted.
Pins, main memory, hybrid models and the stand-in still go by blocks.

**Cost.** One more block for each idle conversation. And people who share a gateway can share a salt, so an exact `cached_tokens` would confirm one's guess at another's next token.
We rounded that count, and guessed that one token's time would be of no use. **That was wrong:** another tester [read a digit from the time, and got round the rounding](bugs/a-cache-hit-counted-single-tokens.md).
Now only whole messages are taken past the last block. A second chat then took 0.96, 0.52 and 0.73 s, against llama-server's 0.53, 0.39 and 0.39. The other runs here are from before that fix.

In 30 random runs on three tiny families, with edits, pins, audits, cancels and reloads, a fresh juror passed all of 1,270 answers.

## What is left

- With `tool_choice: auto`, jurors get no preview of a first step, so it takes twice as long. That is nearly all of Claude Code's gap.
- Codex CLI made both calls and answered, in 278, 50 and 50 s. llama-server took 53, 20 and 9 s, but it drops tools in namespaces, so its first prompt had about 800 tokens where ours had 2,009. Our run also wrote made-up results beside its calls.
- The host that answers a `public` prompt seems to read the text a second time for its pin: it alone went on reading. A second user who reached it meanwhile waited 6.6 s. The first user's own next chat took 2 to 12 s, while pins were being read.

## The results

These stood in the manual until 0.7.0, and are of 0.5.0 or earlier.

On four cores of a busy AMD EPYC, one stream gets 95 to 109% of llama-server's tokens a second with `smollm2-135m`, and
125% with `granite-3.3-2b`. Sixteen get 82 to 93%, or 143% with `top_p` alone, since a host keeps streams going while it
reads prompts ([the runs](between-two-steps.md#against-llama-server), give or take 10%). Jurors passed all of
192 honest answers in [`experiments/real_models/honest.py`](checking-real-models.md#later-figures).

These are from `experiments/real_models/clients.py`, with six relays and five hosts on seven cores of a busy AMD EPYC,
and no link delays. Each host has one thread, as llama-server has, and the same file. On `granite-3.3-2b`, the OpenAI
Agents SDK makes four required calls and answers, while its prompt grows from 141 tokens to about 400.

| Seconds: medians of three runs, taken in turn | Call 1 | 2 | 3 | 4 | Answer | The loop, and its range |
|---|---|---|---|---|---|---|
| Three jurors | 13.9 | 9.8 | 9.9 | 10.3 | 5.5 | 51 (48 to 52) |
| A trusted juror | 13.6 | 9.3 | 10.5 | 9.2 | 4.6 | 47 (43 to 50) |
| llama-server | 12.5 | 8.5 | 8.9 | 9.0 | 5.5 | 45 (42 to 47) |
| Claude Code with `--bare --tools Read`, three jurors, one run | 60 | 16 | | | 8 | 84 |
| ... on llama-server | 34 | 14 | | | 6 | 54 |

A first call that is not required takes about twice as long, since jurors read the prompt only after it is written.

| Seconds to the first token on `smollm2-360m`, with a system prompt of 2,000 tokens, in three runs | Hearthnet | llama-server |
|---|---|---|
| The first chat | 31, 28, 30 | 33, 30, 27 |
| A second, with `own` | 0.96, 0.52, 0.73 | 0.53, 0.39, 0.39 |
| Another gateway's first, 15 s after chats with `public` | 1.26, 1.25, 0.99 | 0.55, 0.75, 0.63 |

In the first two rows both ran at once, and in the last in turn.
