# Six who had expelled a seventh were told no remedy

Status: fixed

Found by an independent checker of the promises, a model, [on 0.7.0](../promises-of-0-7-0.md#six-who-were-seven).

**How it showed.** With one of the six off, tool calls were refused for want of jurors, and the refusal did not say why six were too few.

**Cause.** Checks allow for the colluders of the highest peak, which is one among seven. The refusal named `shrink` only once the other peak had faded below that, which takes over a week.

**Fix.** It also names the vote whenever the members who are there would allow for fewer colluders. It gives the largest such size, so that all founders name the same one, whoever is off just then.

**Cost.** The vote is also named while members are only away. The text says that it is for those who are gone for good. Tool calls are refused until the vote, as before.

**Test.** `tests/gateway/test_smaller_clubs.py` casts the vote that is named, and then completes a call.
