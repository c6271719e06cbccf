# An audit with no room ended users' streams

Status: partly fixed

Half of K26, known from [the journal](../a-line-for-audits.md). It has no script.

**How it showed.** With three streams in a pool of two contexts, an audit of a long answer broke off the newest. Another host continues such a stream, so it costs time and one more reader.

**Cause.** Streams could fill the whole pool, and an audit may not wait for them.

**Fix.** In a pool of two contexts or more, no prompt is read into the last context's worth of cells. The cache uses them meanwhile.

**What is left.** A smaller pool can't keep a context apart and still answer. Letting the audit wait or decline there would let anyone disable a juror with long answers. Answers that grow far past their prompts can also reach into the reserve.

**Test.** `tests/models/llama/test_pool.py::test_an_audit_ends_no_ones_stream`, which is expected to fail for the small pool.

**Cost.** A pool that `memory_gb` keeps small runs fewer long prompts at once: half as many at two contexts. The default pool has sixteen.
