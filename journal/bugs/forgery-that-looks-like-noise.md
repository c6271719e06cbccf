# Forgery that looks like noise

Status: partly fixed

This is the rest of K11, known from the journal and from a tester's reading (a model). It has no script.

**Spoiling a fingerprint.** A token was proof only if its margin was far beyond its spread, so a cheat could blur its fingerprints and be merely doubted. Now the medians of margin and spread
[count each by itself](../crafted-requests.md), so junk fails however it is blurred. A cheat that forges and blurs under half of its tokens is still only doubted on users' answers, and suspended only if it does so on probes too.
An honest model that a crafted prompt has tipped looks just the same at those tokens, so counting them would bring back [the conviction of honest hosts](one_completion_gets_honest_hosts_dropped.md).

**`fixup`** runs the true model, and takes a cheaper model's token wherever that would pass. All 16 of its answers pass. Its margins stay within what calibration saw between honest machines, and it can lower them as far as any new
limit asks. A test on their sum was dropped once before, because [a crafted schema of near ties](../noise-is-not-proof.md) reached it. Only arithmetic that is the same on every machine would close this. The cheat saves no work.

**Tests.** `tests/models/llama/test_crafted_requests.py::test_an_error_counts_once_it_shows_in_enough_free_tokens` has what was fixed. Expected to fail are
`test_one_forged_token_in_five_counts_though_its_fingerprint_is_spoilt` there, and `tests/models/llama/test_cheats.py::test_a_cheat_does_not_pass` for `fixup`, which used to be left out by name.
