# Batching and caching on llama.cpp

*Its cache is replaced by [one owner of the cache](one-owner-of-the-cache.md).*

*The code, scripts and commands named here are those of commit `707f28b`.*

## Where prefixes live

llama.cpp can keep a prefix in its pool of cells under a spare sequence number. Sequence numbers are few, the pool is on
the GPU if there is one, and sharing would follow whole sequences. Instead each block of 64 tokens is copied out as soon
as it is whole, in about 1 ms, and kept in the same cache class that the stand-in uses. Queries with a common prefix
read it once even while it is in flight, and a task that is pushed out of a full pool resumes from its own blocks.

A wrong guess was that one shared pool makes attention slower than a buffer for each sequence. With 16 streams of 170
tokens on SmolLM2-360M and one thread, a step took 0.379 s against 0.376 s (medians of 12, alternately). Without flash
attention it took 0.616 s. Separate buffers would need 16 full contexts, so the pool is shared.

## Slices

Prefills run in slices sized by time, from measured costs. Three things went wrong.

1. **Slices shrank to nothing.** Under 64 tokens, attention on a CPU takes a slower path: at position 3,000 a token cost
   10 ms in a batch of 64 and 21 ms in a batch of 32. A slow slice made the next one smaller, and an 8,000-token prompt
   was being read 8 tokens at a time. With no stream running, a slice is now at least 128 tokens.
2. **One speed doesn't describe a host.** On SmolLM2-135M a token cost 3.3 ms at the start of the context and 13.4 ms at
   position 4,000. A gateway abandons a host that overruns its announced wait by half, so a flat estimate would have
   failed every long prompt. Costs now grow with position, at a rate that follows from the model's shape.
3. **The cap on streams turned work away.** A slow machine runs fewer streams, to keep each over the gateway's two
   tokens a second. The first cap assumed that sixteen cost sixteen times one, and a burst got a 503. They cost about
   four times one.

## Against llama-server

The first comparison gave 84, 86 and 123% at one stream and 78, 87 and 87% at sixteen (SmolLM2-360M, 4 threads). Its
prompts shared all but their last few tokens, which llama-server reuses and a host, by the block rule, doesn't. Python
was the suspect, but costs 0.45 ms of a 20 ms step. With unshared prompts, sixteen streams still gave 78 to 100% (135M,
one thread). The cause was the start of a burst: once the first stream ran, the other prompts came in 0.1 s slices, and
took 2.4 to 4.5 s where two full batches take 1.4 to 2.2 s. Slices now stay long until a stream is past its third token.

With over a hundred runnable processes on the machine, the same single-stream code measured anywhere from 73% to 146%.
Just after the last change, run concurrently on that overloaded machine, sixteen streams on 135M and one thread gave 84,
82, 97 and 86%, against 94, 74, 97 and 73% before it. So the change's own gain was not resolved. The figures in
[a later table](checking-real-models.md#later-figures) were taken under less load.
