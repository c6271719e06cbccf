# A forged call was released while an outside juror read it

Status: fixed

This is K14, with the loosened test T1. A reviewer, a model, found it by comparing the tests of 0.4.0 and 0.5.0.

**How it showed.** Where a whole circle colluded, a forged step was released even if the lottery had drawn it. 0.4.0 withheld it.

**Cause.** [Circles](../circles.md) moved the sample to after the release, because an outside juror needs 24 s for 60,000 tokens. The sample could also go to one of the circle itself.

**Fix.** `audit/steps.py` has the rule. A step is drawn when its check begins, and its juror comes from outside the circle. Once the circle has passed it, the step waits up to 2 s for that juror.
A fail or a doubt goes to the writer's jury, and the conversation's steps wait until the jury has cleared or refuted the answer. If it is refuted, that circle releases nothing more, and another is drawn.
A trusted juror's pass waits for no sample, unless one is already disputed.

**Cost.** A sampled step can take 2 s longer. That is 2.5% of a member's steps, and 25% in a host's first five minutes. A sampled juror that lies holds up one step until three others have read the conversation.

**The rule's limit.** The bound on forgeries rests on the circle alone, and the sample only adds to it. A context that takes the juror over 2 s longer than the circle is still released first. So are further steps, until the fail comes. Waiting for every sample would hold up each fortieth step of a long conversation for up to a minute.

**Tests.** `tests/audit/test_sampled_steps.py` fails on 0.5.0. It has 0.4.0's `test_a_fresh_juror_catches_a_host_whose_kept_jurors_all_collude` again.

**A test that we changed.** Drawing the lottery sooner shifts a simulation's random numbers. The test of an overload of tool calls then counted 73 answers in its window, where it needs over 74.
With that draw taken out, both rules give the same counts on five seeds. Over twelve seeds the count was 74 to 79 before and 73 to 80 after, with hosts nearly always busy, since it depends on how many calls are open at the window's edges.
The test now credits each completed call with the part of its service that lies in the window, against the same limit, on five seeds. That gives 75.7 to 79.0, and a mean of 77.4 where the count's is 76.4.
