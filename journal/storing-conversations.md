# Storing conversations

**Problem.** The Responses API confirms that a response is stored, and its client may then keep only the id. A gateway has 8 MiB for that, and
[one chain of 0.2 MiB filled it](bugs/one_conversation_evicts_stored_responses.md). The figures are computed, for that chain: 150 KB, and 60 turns of 1 KB.

| Option | Charged | |
|---|---|---|
| Each response has its whole conversation | 11 MB | As it was |
| Evict superseded responses first | 11 MB | Loses confirmed responses, to which a client may go back |
| A parent's id, and the new messages | 0.2 MB | But still 11 MB if the client sends its history each turn, as most do, with `store` on by default |
| A tree with a node for each message | 0.2 MB | Hundreds of bytes for each two-letter message. A call or a continuation changes the last message, which would be stored again |
| **Pieces of steps, found by their hash** | 0.2 MB | |

**Choice.** A conversation is a list of steps that never change: a message, more of its text, a call or a result. A piece is the packed steps of one
input or one item of output, and points to the piece before. A running hash finds the longest stored beginning, so a client that names a response and
one that sends it again take the same path. Pieces are counted by their users, and go with the last. Items point to the same pieces, where they used to
be a second copy with a second 8 MiB.

**Two limits.** Charging bookkeeping to the 8 MiB would again evict text that is under the stated limit. So pieces are limited apart, to 100,000: 50,000
plain responses, where 0.3.0 kept the items of 8,192 at most.

**Not shared.** A history whose beginning is cut or edited is stored again, since that text is then really kept twice.
