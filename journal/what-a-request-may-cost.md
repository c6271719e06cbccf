# What a request may cost

In 0.2.0, twenty requests with a 300 KB schema froze 8 of 8 stand-in hosts for up to 29 s, and failed 49 of another user's 150
queries. A request of 1 MB took 979 MB of a gateway's memory. Each limit had been set on one dimension, and the costs were products.
Afterwards the same loads froze no host and failed no query, and the gateway grew by 4 MB.

Looking for other products found more than had been reported. Times are CPU on one core of a shared machine.

| Where | The product | Cost in 0.2.0 | Now |
|---|---|---|---|
| Gateway | A tool's name for each result, and a namespace for each tool | 979 MB | Names have 256 characters at most, and lengths are added up before anything is encoded |
| Gateway | Kept responses didn't count their calls' ids | 4 MB held for each 1 KB counted (by reading) | Counted |
| Gateway | An answer was copied for each piece added | 32 s for a test's 10 MB | Under 5 s |
| Stand-in | A schema's keys for each option, for each reference | About 20 s | One budget of steps for a request |
| Any host | 32 stop strings searched again for each given token | 5.3 s for 131,000 tokens | One search for each string |
| Stand-in | Given tokens checked in one turn, at 48 µs each with a penalty and `top_p` | 6 s for 131,072 (scaled from 20,000) | 512 a turn |
| Real host | Compiling a schema | Over 4 s for 2.5 KB, and a crash for 130 KB | Tried in a helper first |
| Real juror | Following earlier hosts' tokens through an ambiguous grammar, on the host's loop | 8 s for 10,000 tokens | On the model's thread, a token at a time |

## The stand-in must keep its answers

The obvious cure is to charge more of the writer's work to its existing limit. But a tool that passes that limit is skipped, and
the next is called, so the same seeded request would get another answer. Memoising each costly step would keep every answer, but not
bound them: 16 tools may each draw 10,000 words and fail, and those draws move the state that the next tool depends on.

So the new budget only refuses. Which tool is tried first depends on the prompt, so a request is rehearsed with all 16 and a fixed word,
before it is accepted. Of 3,000 random requests, many of them odd, 2,382 got the answer that 0.2.0 gives and 615 were refused by
both. Three that it answered are now refused, and none differed.

A mistake on the way: batches first took their place from the draft's position. The routing simulator's engine accepts tokens without
moving the draft, so it looped for ever.

## llguidance needs a process boundary

Its limits held against the classic bombs: 30 levels of doubled `anyOf` took 0.1 s. These got through:

| Schema | Size | Compile time |
|---|---|---|
| 300 times `[\s\S]`, ignoring case | 2.5 KB | Over 4 s |
| 300 `patternProperties` | 3.5 KB | Over 4 s, where 100 take 0.06 s |
| `allOf` with 300 patterns | 10 KB | Over 4 s |
| 8,000 properties | 87 KB | Over 8 s, where 4,000 take 1.75 s |
| A chain of 3,000 references | 133 KB | A segmentation fault |

Limits on shape would have been the same on every machine, but a short search found five unrelated shapes, and there will
be more. A thread can't be stopped, and doesn't survive a stack overflow. So a helper process compiles first, with half the stack and an
allowance of CPU that grows with the size. The host then compiles again, since a matcher can't be moved between processes.

- It doubles the cost of ordinary schemas: 100 tools take 0.27 s, of which the trial is 0.14 s. A cache of trials would save that, but would
  let a stranger time a guess at a private list of tools.
- Time differs between machines, so a juror that runs out gives no grade. A fail would let a user frame a fast host before slow jurors.
- So a cheat can answer such a schema and never be convicted for it. Honest machines seldom disagree: fifteen single tools, with formats, patterns,
  wide bounds or long enums, each used at most 6% of their allowance.
- 512 tools with formats used 0.72 s of the 0.9 s. A slower host refuses them, where 0.2.0 stalled and served.

## What was left

*Both have [since left the loop](bugs/tokenizing-holds-the-event-loop.md).*

Tokenizing is linear, but on the host's loop: 1.15 s for 500 KB of spaces, and 1.8 s for 32,768 messages, if the context is large enough to
let them past the first check. 60,000 took 4.7 s, so hosts now keep the API's limit too. The wait for the helper is on that loop too. Both belong on another thread, which needs a scheduler that admits a
job in two steps.

The test counts lines run and bytes allocated, so it doesn't depend on the machine. It doesn't see time spent inside one native call.
