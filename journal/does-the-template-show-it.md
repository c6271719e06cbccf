# Does the template show it?

## The problem

A chat template is a small program that a model's makers wrote for the conversations that they had in mind. Given others, it
may raise, or leave text out in silence. We gave 54 requests to each of the 82 templates in llama.cpp's source. Of the 74 that
can hold a chat, 16 dropped a system message or the text beside a call, and 7 refused conversations that clients send every
day. Jurors use the same template, so no audit can see this.

## Options

| Option | |
|---|---|
| Always join and alternate the turns | Changes the prompts of the templates that were right, and makes a user's words of a system message that they could show. It still trusts the template. |
| Try a few conversations when the model loads | Finds only what we thought of. Mistral Nemo shows its system message unless the last turn is the assistant's. |
| Search each prompt for its messages | A short message is found anywhere, and a trimmed or escaped one is not found. |
| **Render each request with labels for its texts** | Exact for whatever depends on the turns' roles and order. It takes a second rendering. |

## The choice

`models/llama/turns.py` makes a twin of the request in which each text is a unique label. The prompter tries three shapes: as
sent, with one system turn and alternating speakers, and with no system turn. It tries them with the template's own layout of
tools, and then with plain turns. The first whose rendering has every label, with the messages in order, is used for the real
request. If none has, the request is refused. All of this follows from the request and the template, so jurors agree, and the
ledger needs no new feature.

Tools and the first system messages need only be present, since some templates put them in the last user turn on purpose.

## Results

All 74 now show all 54 requests. The other eight are for speech or translation, or demand fields that no API has. They refuse,
and drop nothing. We also read how each shows a system message in mid-conversation: none passes it off as the assistant's.

## What it doesn't see

A template that treats a text by what it says, such as one that removes `/no_think`, or that leaves out part of a tool's
schema. The templates' vocabularies were not at hand, so the test guesses their end tokens.
