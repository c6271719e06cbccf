# A stored answer was built on after its host was banned

Status: fixed

A tester, a model, gave this as a lead from reading the code. It has no script.

**How it showed.** Most of a cheat's answers are never audited. Once it was banned, the page and the terminal took them out of their
conversations, but `previous_response_id` and `item_reference` went on putting them in prompts.

**Cause.** [The earlier fix](stored-answers-that-are-disproved.md) looked only at an answer's own audit.

**Fix.** A completion notes the ledger's time ([at first, its count of verdicts](a-recovery-frees-the-number-of-a-ban.md)). A stored response keeps one unpassed completion for each host of its conversation.
Before it is used, the gateway reads the verdicts since, as the page does, and a ban gives 400 `answer_disproved`. Watching blocks would have
been shorter, but a gateway that slept gets a snapshot, which skips them.

**Tests.** `test_no_conversation_goes_on_from_an_unchecked_answer_whose_host_was_banned_later`, and the two after it. On real processes, a host was
dropped while the gateway was frozen. On waking it refused that host's conversation in 0.3 s, and went on with another's.

**Cost.** Such a chain must go on from before that host's first unchecked answer, even if the answer was right. Tool calls have passed jurors, and
end no chain. In a halt, a request that names an unchecked answer waits up to 10 s for its refusal.
