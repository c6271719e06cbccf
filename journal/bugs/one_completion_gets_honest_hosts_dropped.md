# One completion got honest hosts dropped

Status: fixed

Script `one_completion_gets_honest_hosts_dropped`. Found by an independent tester, a model.

**How it showed.** A raw completion of one word and fifteen control tokens, with a chosen seed, dropped three of eight honest hosts for good and suspended a fourth.

**Cause.** On such a prompt the model magnifies the difference between llama.cpp's two attention paths. One token that contradicted its fingerprint was proof, and the seed chose both
the token and the fingerprint's logits.

**Fix.** On a request that the juror didn't choose, only exact errors count, and errors in several [tokens that no requester could steer](../crafted-requests.md). The script now drops and suspends no one.
Our first rule, a median over the whole answer, fell to a longer search. That page has the figures.

**Tests.** `tests/models/llama/test_crafted_requests.py` has the tester's prompts, and also spoils every fingerprint of each kind of crafted request, so that it doesn't depend on one CPU's rounding.
`tests/audit/test_grades.py` follows the grades to the ledger.

**Cost.** Some cheats that were dropped on one answer are now dropped by the probes that it brings, and not at all if they spare those. A host still refuses to continue after such a token, so the
crafted query itself may fail.
