# The day of a prompt

**Problem.** Some chat templates print today's date. A juror must rebuild the host's prompt, so every template was given
1 January 2026, and Granite told users so (the script `model_is_told_a_wrong_date`).

**Choice.** The request has the day. The gateway takes it from the ledger's time, in UTC. A request without one reads as
before, since the self-tests' samples are in records that can't change.

| Option | Why not |
|---|---|
| A blank date | Granite's self-test fails, so no host could start |
| Each host's clock, signed with the answer | A cheat chooses part of the prompt, and an answer that moves to another host at midnight changes its prompt |
| The gateway's clock, or its local day | A wrong clock or a time zone would name it |
| The ledger's day when the query arrives | A gateway that has rested has an old head, and would send the day of its last use. So the day is set when the first host is chosen, which takes a lease |
| Today's in every turn | The date stands near the prompt's start, so each conversation would be read again at midnight |
| The day follows the conversation's salt | With `--cache own`, each new chat inherits a salt, so one day would live for weeks and name its gateway. Only a next turn or an agent's next step inherits the day |
| The day in a listed text's name | Every listing would end at midnight, even of texts that have no date. Founders' blocks would lapse too |

**Pins.** A text's name covers no day. A slot reads its pin for the ledger's day, and never for a prompt's, so no user
changes what another finds. After midnight it tokenizes each pin again, at its next review, and reads it again only if the
tokens differ. On Granite they do only for a text with no system message. Until then, which is up to 20 s and the
reading, a new day's prompts miss such a pin. `tests/gateway/test_days.py` runs whole nodes through a midnight.

**On Granite.** Its prompt now has the day, but at 2B and 4 bits it often doesn't read it. Asked greedily in two wordings on
three days, it gave the right date in three answers of six, and otherwise a made-up one or a placeholder. On a running
network at the default sampling, one API of four got the right date, and none got 1 January 2026. The script holds, which
shows little: here its question gets "2023-03-15" without a day too. So the tests look at the prompt.

**More of the kind.** Llama 3.2's template falls back on 26 July 2024 if it has no clock, and 3.1's takes a `date_string`.
Both now get the day too. They print it before every system message, so there each pin is read once a day.

**What it costs.**

- Hosts share a template's own opening between all chats. It now ends before the date, which on Granite leaves 20 tokens
  of 54. So a first turn with no system message reads 34 more. An opening that followed prompts' days would let one user
  see that another had asked. One that followed the ledger would not, but no engine knows the ledger yet.
- A gateway remembers a conversation for an hour after its last turn, as hosts do. After that, or a restart, the next turn
  gets the new day.
- A conversation that never pauses keeps its first day for good. A host can then tell on which day it began.
- Near midnight, two gateways' heads can differ by a lease, which is 20 s.

## What a tester tried

A tester, a model, read the code for a way in which a request's day or thought could reach another user's pin, or outlive its
conversation. It found none: pins take the ledger's day, and `Mark.cut` drops both. It ran only the existing tests of midnight.
