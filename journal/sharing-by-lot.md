# Only a prompt that drew the lot leaves anything for others

Replaced by [listed texts](listed-texts.md), which keep the lot.

This undoes [the look-alike contest](look-alikes.md).

## The problem

The contest gave a guesser one try, by unsharing a part when a near match arrived. But the part's author could see that,
and chose what "near" meant. So each planted part was a free question about the next prompt, and
[a stranger read fields every time](bugs/planted_parts_reveal_a_field.md). Any rule by which an ordinary prompt changes what
others can find has this shape.

## The rule

One gateway in 16 draws a part's lot. Only its prompts add the part, keep it cached, or count for the bulletin. All others
read it and leave no mark. The first design by lot had fallen to "prime every guess, and evict", because hosts remembered which
parts had been drawn, and let anyone bring those back. Nothing is remembered now, and that attack finds 4%, all of them drawn users.

There were four places where a reader still left a mark:

| Place | Mark | Now |
|---|---|---|
| The tree | Its conversation hung below the part, and kept it alive | It is stored whole under its salt, so it takes the same room on a hit and a miss |
| llama.cpp's pool | A read refreshed the part's shelf, and the reader's shelf served the part's states | It gets new names for the states, which lead to the lender's cells until it has its own |
| Jurors | An audit without a salt was outlined, though its prompt might be private | It has no outline, and reads nothing shared |
| The bulletin | Every first turn counted | Only drawn ones, and a gateway sends one in 100 s for a part |

## What it costs

`hearthnet lab routesim --hosts 100`, seed 1, against the commit `46d3afd`:

| | Before | By lot |
|---|---|---|
| `peak`: tokens cached | 86% | 62% |
| `peak`: reading a query | 0.19 s | 0.49 s |
| `peak`: median and p99 added | 0.18 s, 0.85 s | 0.36 s, 2.16 s |
| `peak`: conversations that colluders read | 18% | 25% |
| `flash`: p99 added | 1.06 s | 3.35 s |

[Hiding hits from the queue](bugs/a-named-wait-shows-a-hit.md) then took the peak to 58% and 2.65 s, and the crowd to 4.72 s.

A user's own system prompt [misses in each new conversation](bugs/system_prompt_before_a_document_is_not_cached.md). Audits that
keep no cache read all of their prompt. A model with recurrent layers needs two drawn prompts before a part is of use, since the
second makes its checkpoint.

Four limits in `tests/lab/test_routesim.py` were reset to what 30 hosts now give: the median from 0.25 to 0.45 s (measured 0.41), hits
from 0.85 to 0.5 of an infinite cache's (0.54), the crowd's p99 from 1.5 to 3.6 s (3.35), and the busiest host from 2 to 3 times the
mean (2.92). The last moved because fast hosts take the misses that others decline. It is 3.1 without any crowd.
A model that checked the change refused that one, since it is a limit on load, and [the limit of 2 is back as a known failure](bugs/a_flash_crowd_piles_up.md).

## What was tried

| Change | Result | Kept |
|---|---|---|
| A claim each 27, 107 or 427 s, with a slot's rate to match | p99 at the peak was 2.00, 2.03 and 2.09 s | 100 s |
| Two drawn gateways widen a part, and not three | No gain that one seed could show | No |
| Doors let drawn first turns through | In a crowd on 30 hosts, four seeds, hits rose from 43% to 51% and twice as many slots were added. p99 stayed at 3.6 s | Yes |
| Marking a gateway's repeats with a new field | Not built: the field would link them. Sending them as undrawn hides them among fifteen sixteenths of all prompts | No |

Before doors let them through, one crowd on 60 hosts gained no slot at all: it was scattered over so many hosts that none saw three drawn
prompts. We had expected more slots to bring the crowd's p99 down. In a run of 36 s they don't, because a new slot is cold until a drawn
prompt comes by.
