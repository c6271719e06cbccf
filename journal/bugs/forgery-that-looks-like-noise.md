# Forgery that looks like noise

Status: partly fixed

This is the rest of K11, known from the journal and from a tester's reading (a model). It has no script.

**Spoiling a fingerprint.** A token was proof only if its margin was far beyond its spread, so a cheat could blur its fingerprints and be merely doubted. Now the medians of margin and spread
[count each by itself](../crafted-requests.md), so junk fails however it is blurred, and twelve different wrong tokens suspend however few they are among the rest. Fewer are still only doubted, since
[an honest model can be tipped](../one-token-is-no-proof.md) at a few, and then looks just the same.

**`fixup`** runs the true model, and takes a cheaper model's token wherever that would pass. All 16 of its answers pass. Its margins stay within what calibration saw between honest machines, and it can lower them as far as any new
limit asks. A test on their sum was built and dropped, because [a crafted schema of near ties](../noise-is-not-proof.md) reached it. Each token that it takes is one that an honest machine could have taken, so no fix is possible
short of arithmetic that is the same on every machine. The real model must read every token. But a host that [drafts](../speculation.md) can keep a guess at a near tie, and so save some passes. That is reasoned, and not measured.

**Tests.** `test_an_error_counts_once_it_shows_in_enough_free_tokens` and `test_one_forged_token_in_five_counts_though_its_fingerprint_is_spoilt`, in `tests/models/llama/test_crafted_requests.py`.
`tests/models/llama/test_cheats.py::test_a_cheat_does_not_pass` is expected to fail for `fixup`.

**The sum on probes.** `fixup` is K24 of the list for 0.5.0, which proposed testing the sum of margins only on probes, since no requester crafts those. `experiments/real_models/near_ties.py` takes that sum for 16 probes of
SmolLM2-135M, on one CPU.

| Host | Median sum | Greatest | Tokens that the juror would not have chosen |
|---|---|---|---|
| Honest | 0.33 | 0.51 | 3.8% |
| `fixup`, using 70% of each tolerance | 1.03 | 2.04 | 4.8% |
| Using 30% | 0.43 | 1.08 | 3.9% |

A limit of twice the worst honest sum would doubt about half of the first cheat's probes, and hardly any of the second's, which still changes the text. And that limit leaves no room for another kind of machine. It was not kept.
