# Forgery that looks like noise

Status: partly fixed

This is the rest of K11, known from the journal and from a tester's reading (a model). It has no script.

**Spoiling a fingerprint.** A token was proof only if its margin was far beyond its spread, so a cheat could blur its fingerprints and be merely doubted. Now the medians of margin and spread
[count each by itself](../crafted-requests.md), so junk fails however it is blurred, and twelve different wrong tokens suspend however few they are among the rest. Fewer are still only doubted, since
[an honest model can be tipped](../one-token-is-no-proof.md) at a few, and then looks just the same.

**`fixup`** runs the true model, and takes a cheaper model's token wherever that would pass. All 16 of its answers pass. Its margins stay within what calibration saw between honest machines, and it can lower them as far as any new
limit asks. A test on their sum was built and dropped, because [a crafted schema of near ties](../noise-is-not-proof.md) reached it. Each token that it takes is one that an honest machine could have taken, so no fix is possible
short of arithmetic that is the same on every machine. The cheat saves no work.

**Tests.** `test_an_error_counts_once_it_shows_in_enough_free_tokens` and `test_one_forged_token_in_five_counts_though_its_fingerprint_is_spoilt`, in `tests/models/llama/test_crafted_requests.py`.
`tests/models/llama/test_cheats.py::test_a_cheat_does_not_pass` is expected to fail for `fixup`.

`fixup` is K24 of the list for 0.5.0, which proposed testing the sum only on probes. That was not tried. It needs limits measured between different machines, and the cheat could lower its margins to meet them.
