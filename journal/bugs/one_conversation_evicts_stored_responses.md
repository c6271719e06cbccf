# One conversation evicted all stored responses

Status: fixed

Script: `one_conversation_evicts_stored_responses`. Found by an independent tester, a model, whose part was clients and APIs.

**How it showed.** An agent's chain of a 150 KB document and 60 turns, 0.2 MiB in all, lost five other conversations that were seconds
old. Their clients had only the ids.

**Cause.** Each response was charged for its whole conversation, so a chain's charge grew with the square of its turns. A client that
sends its whole history each turn did the same, since `store` is on by default. Each item was also charged a kilobyte, so 8,192 small
answers filled the memory.

**Fix.** [Conversations are chains of shared pieces](../storing-conversations.md), and only bytes that are really kept count. A response
that could never fit says `store: false`, and evicts nothing.

**Test.** `tests/gateway/api/test_stored.py`. Its first version passed on the old code, because it lowered the limit after the gateway
had read it.

**Cost.** A stored conversation is hashed once a turn. Bookkeeping is outside the 8 MiB, and has a limit of its own.
