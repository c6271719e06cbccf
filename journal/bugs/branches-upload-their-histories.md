# Conversations that began alike uploaded their histories at every turn

**Found** by reading the code, after [a harder traffic of agents](../agents-that-fan-out.md) had made relays carry 73 to 80 KB a query.

**Cause.** A host keeps a conversation's last turn under its salt, so that the next uploads only what is new. Conversations that begin with one private text share a salt, and each turn took the place of another's.
So an agent's parallel tasks each uploaded all but their common beginning, up to 110 KB. Answers were right.

**Fix.** Gateways, hosts and jurors keep up to eight conversations for each salt. A turn replaces one whose prompt it begins with, or else the oldest. The host tries each until the request's digest fits, so nothing changes on the wire.
Each expires by itself, or one that went on would keep the others' text in memory for over 20 minutes. Relays carried 45 KB a query on the seed that had 80.

**Cost.** A request that fits none costs its host up to eight digests, and not one. Over eight conversations that take turns at one host upload as before.

**Test.** `tests/overlay/test_history.py::test_conversations_that_share_a_salt_and_take_turns_each_upload_only_what_is_new`.
