# One heavy gateway

## Problem

A heavy user sends 100 queries a second. On a busy machine one gateway spent 13.7 to 16.8 ms on each, fell seconds behind, and refused up to 8%. The target was 9 ms. **We reached 10.0 to 11.2.**

## The roofline

A 300-token answer is 19 frames, and 38 pieces of text for the client. In a loop on that machine a signature's check takes 77 µs and a sealed box 64 µs.
So 19 checks, six to nine boxes and the kernel's 0.6 ms come to about 2.5 ms. With eight checks it is 1.7. Seven tenths of the real time is the interpreter's.
Streaming was about two thirds of the profile: a third for frames, and nearly as much for pieces.

## What we tried

Each row is one run beside its control, on a machine whose other load moved figures by a quarter. So the profile's shares are the better guide.

| Change | Result | Kept |
|---|---|---|
| Collect young objects after 20,000, not 700 | 14.2 to 13.6 ms. The collector's own function fell from 7.8% to 2.0% | Yes |
| One ping timer for a stream, not one for each piece | 13.6 to 13.3 ms | Yes |
| Show each frame whole | 12.5 to 12.0 ms | As part of the next |
| Past 256 streams, check one frame in three, and show text at the frames' pace | 14.9 to 11.5 and 12.2 ms, with the next row. The hosts' CPU, which didn't change, fell 12% between those runs | Yes |
| Remember a host's jury until the roster changes | 3.0% of the profile to 1.5% | [Later](where-a-querys-cpu-went.md) |
| Frames every third tick, for everyone | Not built. It would save on every role, but every user's text would lag more | No |

A signature covers all frames before it, so the unchecked ones wait as bytes, which nothing else can see. The first and last frames are checked at once. Batches grow by one frame at a time, so that there is text to show meanwhile.
A frame is also checked at once if the host's time is nearly spent. With batching forced on, 24 random scenarios broke no check.

## Result

`experiments/heavy.py`, seeds 901 to 903, alternately on an idle 32-core machine. Each API had its own network of 200 hosts and 12 relays, with the default `entry_rate`. The three APIs differ little, so the ranges are of all nine runs.
Every answer was right, and none was refused.

| | 0.4.0 | `bd97aa57` |
|---|---|---|
| 100 a second, 500 tokens: gateway, ms | 9.3 to 10.6 | **10.0 to 11.2** |
| ... relays, hosts | 3.9 to 4.1, 7.6 to 8.6 | **8.2 to 8.6, 9.8 to 11.2** |
| ... first token, s: median, p99 | 0.41 to 0.63, 0.98 to 2.18 | 0.24 to 0.50, 0.39 to 1.84 |
| ... an answer's longest pause, s: median, p99 | 0.41 to 0.48, 0.55 to 0.81 | **0.52 to 0.55, 0.81 to 0.85** |
| 10 a second, 6,000 tokens: gateway, ms | 13.4 to 16.6 | **20.8 to 22.1** |
| ... relays, hosts | 12.2 to 14.0, 19.1 to 22.2 | **15.7 to 16.7, 21.2 to 23.5** |
| ... first token, s: median | 2.41 | 2.41 to 2.42 |

**We had guessed 7.7 ms,** by scaling the busy machine's figure by its time for a signature. That was wrong. We think that 0.4.0's frames, which all came on one beat, shared their wake-ups, and that
[a beat for each stream](bugs/a-hosts-clock-showed-in-its-frames.md) costs the gateway all that we saved. [Later runs](where-a-querys-cpu-went.md) bore that out.

## What is left

- **We won nothing back at relays or hosts.** Three quarters of a relay's samples are its loop and its writes, and opening boxes is 3%. Only fewer wake-ups would help.
- A crowded gateway could read its links every 10 or 20 ms. That would delay first tokens, and saves [5 to 7%](where-a-querys-cpu-went.md#what-we-tried).
- Before the first share of a 6,000-token prompt leaves, a gateway spends 4.7 to 5.0 ms, and 0.4.0 5.1 to 5.2. The largest part is the min-hash, 1.3 ms. We left it.

## Cost

Past 256 streams, text runs 0.9 s behind its host, not 0.3, and comes every 0.4 s. A host that dies loses up to two more frames, which the next writes again.
A host that signs a frame wrongly can see that it isn't left at once, and so that its user is a heavy one.
Cyclic garbage can stay longer on any node, but never over two minutes.

After 0.5.0, checking one frame in three was removed, since [a host could tell](bugs/a-host-can-tell-a-heavy-gateway.md).
