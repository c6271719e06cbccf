# Queries are refused beside very long held answers

Status: open

It has no script and no test. It is two seeds of `hearthnet lab run random` at `e58a92c`, found at the end of [a search](../scenarios-of-change.md#the-search). No fix has been tried, and they may have two causes.
Both have answers of about 7,600 tokens, of which half wait for their audit. Every failure that the checks named is an explicit `overloaded`.

| Seed | What broke | What we know |
|---|---|---|
| 710452 | Behind a home link of 125 KB a second, 39 of 292 queries failed, and service returned 18 s after a stall, where 15 are allowed | The link was already full 30 s before the stall. With a lead of two, 14 fail and it takes 19 s, so six jurors are not the whole cause |
| 710463 | Beside another gateway's surge, with every answer audited, 270 of 2,108 queries failed, where a tenth may. The first was a tool call | It is not the lab's timing: with [the surge judged by its true end](a-drawn-surge-outlasts-its-fault.md), 227 of 1,606 fail at `5ce9692`, and 259 of 1,603 at `e1459e0` |

A third seed showed once surges had their old timing back. In 710236, six or seven of eight hosts are cut off for 150 s, from just before the end of a surge of such answers. At `5ce9692` the surge's gateway
served again 21.7 s after the heal, where 15 are allowed, and the other two within 2 s. At `e1459e0` it takes 13.1 s and passes. We found neither the cause nor why it is shorter, so it doesn't count as fixed.
That gateway's waiting audits may be the cause.
