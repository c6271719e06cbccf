# Share a part of a prompt whole or not at all

*In part replaced: the salt stands, but only [listed texts](listed-texts.md) are shared.*

## The problem

The release's cache was a chain of 64-token blocks that anyone could match. A stranger who knew a form's template found three
3-digit fields in 3,000 requests, one field at a time, from the wait in a refusal. The count of recent sightings that hosts
returned with every reply (`heat`) confirmed a prompt's start in the same way.

## Options

| | Hits at the peak | What a stranger can test |
|---|---|---|
| Salt everything | 0.36 (from an earlier study, as are the next two) | Nothing |
| Salt from the first user message | 0.62 | System prompts, block by block |
| Salt from 256 tokens before the end of a long first message, and chain the blocks before that | 0.81 for 0.83 | A long form, field by field |
| **The same cut, but each shared part is named by the hash of all its text** | See below | Only a whole part |

A salt alone was not enough, since the leak is in the chain. But "whole" has a catch: a document and a question come in one
message with nothing between them, so two users don't agree where the document ends.

- *Both must cut at the same place.* With cuts every 128 tokens and questions of about 80, we computed that a quarter of pairs disagree, and a
  pasted text always does. Cutting at a power of two agrees more often but shares only 38 to 75% of a document.
- **Only the writer cuts.** A prompt registers one mark, and a later prompt may use any mark that lies on its own text. It then
  holds that user's whole body, which is all that the rule allows. Chosen.

So the cache is a tree of parts with conversations as leaves, and tokens are compared outright. Blocks are never shared by
content, even silently: the saved room would show in the pressure that a host reports.

## What it costs

In one endless cache, on 150 hosts' traffic, the share of prompt tokens held falls from 0.942 to 0.940 at the peak, and from 0.972
to 0.959 on `documents`. `chat` and `agents` lose under 0.004. The cost is in the tail: the first turn on a shared document reads
about 200 tokens more, which is 0.2 s on a slow host. A tail of 128 tokens in place of 256 gained nothing measurable (p99 0.66 s
either way), nor did cuts every 64 tokens (0.66 for 0.64, with more marks to look up).

## Wrong turns

- We meant to put a tag of the routing key in each quote. That key covers only a body's start, so the reply would have confirmed
  the start by itself. Tags name whole parts only, and the key stays at the gateway. The price is that a host can't recognise a known
  document with a long private text after it. Such a prompt goes to the document's first slot and hits there all the same.
- Tags of every 128 tokens would fix that, and would let each host that is asked for a quote test guesses offline.
- One salt for a conversation let a former host, or a juror, probe the next host for later turns. Each is sent its own.
- A juror's reading of the cache was harmless, but a prompt without a salt must leave nothing: probes and sampled audits have none.

## What was left

[Look-alikes](look-alikes.md) later dealt with this.

A body with one unknown field is confirmed by guessing that field: it is a text that the stranger holds entire. Seen through a
second gateway, `cached_tokens` was 1,856 for the right guess and 704 for a wrong one. Sharing a body only after two conversations
have sent it would not cure that, since the stranger can send each guess twice.
