# A grammar that broke in mid-answer was called an outage

Status: fixed

Found by an independent tester, a model, with the script `word_limit_pattern_is_called_an_outage`. 0.3.0 has it too.

**How it showed.** A `response_format` with the pattern `^(\S+\s*){1,300}$` was accepted, and its answer broke off after about 30 tokens. All six hosts read the prompt and were called late.
After 15 s the query ended in `no_verified_host`, and `/health` went to 503. `.{50,500}`, 600 optional properties, and `patternProperties` that overlaps `properties` break a grammar too.

**Cause.** llguidance reaches some limits only while it follows an answer. A host then withdrew as it does for want of room, which a gateway holds against it.

**Fix.** The host declines as `REFUSED` with the schema's parameter, as it does when a schema is too slow to compile. A gateway takes that after signed tokens too, if the request has a schema or tools.
Three such refusals with no new token between them end the query with a 400, or two if there is no third host. The script's queries now end in 3 s.

A cheat gains nothing by it:
- If the next host goes on, the one that refused is blamed. Its part is always audited, as any is that breaks off for another cause than room.
- It could have written wrong tokens that break the grammar, so that honest hosts refuse for it. So a host first weighs the given tokens up to the break, the breaking one included, and rejects wrong ones.

**Wrong guess.** With only that, a juror gave no grade where the host's last token broke the grammar, as the brace before 600 optional keys does. That would have put an honest host on probation. No token needs the grammar by then, so the juror now grades.

**Test.** `tests/gateway/test_broken_grammars.py` and `tests/models/llama/test_broken_grammars.py`.

**Cost.** The broken part is audited. A schema that uses up the time for following it on three slow hosts is refused, though a faster fourth might have gone on.
With a single host there is no second witness, so the query still ends in `no_verified_host`, as any refused request does.
