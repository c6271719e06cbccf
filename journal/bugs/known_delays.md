# Four known delays also show on real processes

Status: open

Found by an independent tester, a model, with the script `known_delays`, on 0.7.0. Three of its cases have [run on 0.8.0](../holding-back-at-the-source.md#on-real-processes).

**How it shows.** Its five cases try refusals and delays that were known from simulation, and four showed. Six hosts refused over a quarter of two tool calls a second, and a question waited 70 s behind its user's batch.

**Causes.** Beside the question behind a batch, its cases are those of [small networks' tool calls](small-networks-ask-one-juror-more.md), [a slow batch](a-batch-with-few-streams-is-refused.md), [one user's overload](a-heavy-user-outwaits-light-ones.md) and [an overload's backlog](tool_calls_stay_slow_after_overload.md).
The [known issues](../../docs/known-issues.md#refusals-and-delays) name their tests.
