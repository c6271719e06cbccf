# Where every honest answer misfits, only a cheat's completes

Status: partly fixed

Found by a tester, a model, who read [the design of masks](../masks.md#a-testers-attempt) in 0.7.0.

**How it shows.** A schema forbids the true value, so honest hosts' answers fail the gateway's check. A cheat's forged JSON fits. The gateway asks a second host after a misfit, so a cheat had two draws.

**Cause.** The second answer was only sampled, as the first is.

**Fix.** Jurors must pass the second answer, with the lead that a tool call needs.

**Cost.** A retry waits for its jurors, who read its prompt. Where too few can be had, it fails.

**Left.** The first host may be a cheat, as for any query. Its forged JSON then completes as often as [any other does](../../docs/threat-model.md#wrong-answers), and no more often for the schema.
Nothing shows that an honest answer would have misfitted, short of asking for one. So only checking every answer helps, which `Hearthnet-Audit: always` does.

**Test.** `test_jurors_must_pass_the_answer_that_follows_a_misfit`
