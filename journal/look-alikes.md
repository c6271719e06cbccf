# Share a part at once, until someone guesses at it

*Replaced by [sharing by lot](sharing-by-lot.md), and then by [listed texts](listed-texts.md).*

## The problem

[A part was shared whole or not at all](salting-the-cache.md), which stops a guess at one of several fields. With one unknown field, a guess
is the whole. A stranger found the door code in a known system prompt in 30 requests, every time. The aim was 15%, the chance that a
colluding host simply reads it, and the peak's p99 had no room to pay for that.

## Two candidates

**By lot.** A part is shared only once some gateway's draw says so, and hosts remember that for a day. It is the commit "Cache a
conversation's branches, and share a part only by lot".

**Look-alikes are private.** A part is shared at once. A prompt that nearly matches it ends that, and from then on its family needs the lot.

| `routesim` at the peak | p99 added, s | Median | Hits | p99 after ten minutes |
|---|---|---|---|---|
| Share everything, as 0.2.0 did | 0.84 | 0.18 | 0.905 | |
| **Look-alikes** | **0.82** | 0.19 | 0.907 | 0.75 |
| By lot, 1 in 16 | 2.23 | 0.28 | 0.711 | 1.50 |
| Look-alikes, with every family contested on purpose | 2.78 | 0.39 | 0.585 | 2.51 |
| Share nothing | 3.23 | 0.47 | 0.489 | |

The first three columns are means of seeds 1 to 3 on 150 hosts, after 110 s. The last is seed 1 on 60 hosts. On `chat`, and on the first 700
lines of Mooncake's conversation trace, the rules changed no figure. On `documents` p99 was 0.69 s for 0.68.

| `hearthnet lab run guessing`: the stranger | By lot (400 trials) | Look-alikes (1,000) |
|---|---|---|
| Reads `cached_tokens`, times refusals, changes other text, or claims the lot | 6 to 7% | 8 to 9% |
| Evicts, and sends each guess twice | 4% | 4% |
| Evicts before each of the user's conversations | 4% | 9% |
| **Primes every guess, and evicts** | **80%** | 9% |

So the lot lost on both counts. Nothing checks a draw. The stranger claims it for all 30 guesses, evicts them, and waits: the user's
own prompt puts the right one back, shared.

## What the attacks changed

Each of these was in a draft, and fell to an attack on paper or in the lab.

| Draft | Attack | Now |
|---|---|---|
| Hosts see look-alikes by their placing key | Append other text, so that the guess gets another key and still matches | A prompt is compared with eight samples of each part that it passes and doesn't match |
| Place by a hash of the part's start | A field there sends each guess to its own host, with a try at each | A min-hash of shingles. Of lines would not do, since a template may be one line. |
| A min-hash of the shingles alone | A template that repeats itself has few, so the field's is often the least | Each is hashed with its place, to 64 bytes |
| Remember each guessed-at part by its hash | The memory answers "was this text ever here?", long after eviction | Remember only the family |
| Remember each drawn part | The priming above | One incumbent for each family, and only if it was drawn before any contest. Claiming that seat is the one try. |
| Anyone's use keeps a drawn part | Prime, flood, and see which guess outlives the rest | Without the lot, a prompt reads a contested part and stores its own copy |
| Share any part that ends a block | A 30-byte second system message is all field, so nothing resembles it | Parts have 256 bytes or more |
| One gateway in 8 draws | 12.5%, plus the one try of 30 and the odd changed key, is over 15% | One in 16 |

The draw is fixed for each gateway and part. A fresh one for each conversation would need no field on the wire, but a daily user would
lose it within weeks.

## The price

A vandal who knows a part's text can contest it at a host with one declined request, and the table's fourth row is the limit of that. The
incumbent saves the parts that were there first, such as an application's prompt that one user has tweaked. It can't save a part that
is too rare to be drawn, or one that the vandal reaches first. Counting a drawn opening as 16 took that row from 2.42 to 1.93 s on one seed
of 60 hosts, and is in the figures above.

We saw no way to tell a popular part from a primed guess, since gateways are free. These were weighed later, with every family contested
(`routesim`, 150 hosts, seeds 1 to 3; with no vandal p99 is 0.83 s):

| Change | p99 added, s | Hits | Why not |
|---|---|---|---|
| None | 2.56 | 0.616 | |
| A user without the lot hangs their conversation below the contested part, and keeps no copy | 2.24 | 0.710 | The part then outlives the other primed guesses, which shows it |
| One gateway in 10 draws | 2.32 | 0.647 | The guesser has 13% on the first day, which leaves no room for a second try |
| Only an admitted prompt contests, so that the vandal pays for a reading | Not run | | A refusal names the wait, so declined guesses would be free and unlimited |
| A contest lasts an hour | Not run | | The vandal renews it with two requests, and the guesser gets 24 tries a day |

So the vandal's request is the guesser's, and what eases one helps the other.
The vandal also raises the share of conversations that colluders read from 15% to 22%, as more prompts are sent to a second host. An admission price
would make both pay, and is untried.

## A patient guesser

Each contest that runs out gives one more try. With the lab's 30 candidates, a user who sends the template daily, and a stranger who
guesses after each use, the field was found in 10% of 400 templates on the first day, 14% by the third and 25% by the seventh.

A contest that each use renewed would stop that. But whoever edited their own system prompt would then have contested it for good, and
would have it read again for every new conversation. The day stays, and the limit is published.

## A wrong guess

We expected that guessing through an ordinary gateway would show the cure. That fails for another reason too. A stranger's
own gateway takes the guesses for [branches](branches-of-a-conversation.md) of one conversation, so all but the first are cached. The lab's
attacks therefore go to the engine, with a new salt each time.
