# An audit with no room ended users' streams

Status: partly fixed

Half of K26, known from [the journal](../a-line-for-audits.md). It has no script.

**How it showed.** With three streams in a pool of two contexts, an audit of a long answer broke off the newest. Another host continues such a stream, so it costs time and one more reader.

**Cause.** Streams could fill the whole pool, and an audit may not wait for them.

**Fix.** In a pool of two contexts or more, no prompt is read into the last context's worth of cells. The cache uses them meanwhile.
Otherwise the newest stream [pauses](../one-owner-of-the-cache.md#an-audit-that-doesnt-fit), if the audit and the stream's return will take under 4 s. On a GPU its cells wait in main memory.

**What is left.** On a slow machine that takes longer, and a small pool can't keep a context apart and still answer. Letting the audit wait or decline there would let anyone disable a juror with long answers. Answers that grow far past their prompts can also reach into the reserve.

**What failed.** We first built a pause in place of every break: the newest stream gives up its cells, and is read again after the audit. On `smollm2-135m` with one context of 8,192, two streams and an audit of 3,000 tokens each, no stream broke.
But one stood still for 51 s, 32 of them for the audit, on two threads of a busy machine. A gateway gives a stream up after 8 s and complains, so the break, which is announced at once, is better.

No fix is left for a small pool on a slow machine. A stream and an audit may each need a whole context, so one must give way, and the rules say that it isn't the audit. Keeping the stream's cells elsewhere would pass `memory_gb`, or put a prompt on disk.
Refusing pools of under two contexts would shut out hosts that work today. Such a break [no longer brings further checks](short_memory_breaks_streams_in_a_cascade.md).

**Test.** `tests/models/llama/test_pool.py::test_an_audit_ends_no_ones_stream`, which is expected to fail for a small pool with no time to pause.

**Cost.** A pool that `memory_gb` keeps small runs fewer long prompts at once: half as many at two contexts. The default pool has sixteen.

What stays open is K91 of the list for 0.5.0.

## Passing the audit on

We let a juror decline a sampled audit that would end a stream, so that the gateway asks another. In simulation, a cheat answered a prompt of 9,500 tokens. Some of its seven jurors had pools of 10,000, each with one long stream. Three seeds:

| Full jurors | Today | Passing it on |
|---|---|---|
| Two | Two streams break, and the cheat is banned in 14 s | None breaks, and it is banned in 14, 16 and 33 s |
| All seven | Seven break, and it is banned in 14 s | None breaks, and it is still verified after 90 s |

A network of small hosts is where streams break, and there one long answer at each juror would protect a cheat. So it was not kept.
