# Audits with experts

## The problem

Rounding can make a model pick another expert, so its tolerances are wide. On Granite 3.1 1B-A400M at Q4_K_M, the margin's is 3.3 and the mean spread's 0.53. The dense 2B has 0.8 and 0.11.
The limits at which [one answer suspends](convictable-or-checked.md) were multiples of those: 39 and 1.07. A loop's margin is at most 30, and six of eight experts give a median spread of 0.7.
So a cheat that answered probes honestly stayed for good.

All figures are of that model, converted by llama.cpp's script, on one Xeon. Half of the hosts and jurors ran the 8-bit copy that imitates a GPU. `experiments/real_models/experts.py` repeats them.

## A blunder's limit

| Option | |
|---|---|
| A multiple of the worst honest margin. The study proposed 6.8, which 29 of 32 cheats' answers passed | A requester crosses it in minutes. Only 2^20 windows of noise exist, so a seed can be found that turns a spread into a margin about eight times as large. On ordinary places that gave 3.0 to 5.4, and after 250 mutations of a text's last six tokens, 9.1 |
| Eight times the spread's tolerance, which is 18.3 | We took that to be safe, and built it. Then a fresh search of the same length reached 15.7. With 700 mutations, in ten minutes of one core, it reached **19.5** |
| **The same, but only if the token's own fingerprint is right** | A tipped token has a spread of 1.6 there, and a forged one about 0.25. It cost 2 of 30 suspensions |
| Count only tokens whose noise is ordinary | Not built. A tipped model changes its favourite too, which needs no seed |

To get past the third, a requester needs a seed whose 16 logits show a quarter of the true spread, and whose noise is right as well. That is about 10^11 hashes (computed, for normal errors), on a host whose rounding
it can repeat exactly. It would bring one rationed suspension. A cheat gets past it more easily, by spoiling that one fingerprint, and is then probed as before.
We chose that side, since no request may count against an honest host.

The spread's tolerance rests on one worst token: 1.53, where nine answers in ten stayed under 0.66. So the limit is never under eight times the spread of unrelated logits, nor under the dense models' 9.6.

## A drift's limit

It is twice the worst honest answer's median, which gave 0.72. It is never under 0.5, unless the old limit is, so quiet models keep theirs. Crafted requests had medians of 0.32 at most, and the tipped token of the longest search left the text after it at 0.33.
A machine that only just passes the self-test has twice the usual noise, and would come near it. No GPU has been tried.

## The check

We set the rules on other seeds, but for the condition on fingerprints, which these prompted.

| Answers | Count | Suspend, before | Suspend, now | Worst unexcused margin |
|---|---|---|---|---|
| Honest | 1,008 | 0 | 0 | 2.7 |
| Crafted: runs, cycles, penalties and odd texts | 64 | 0 | 0 | 1.2 |
| Searched, with both machines' logits in hand | 7 | 0 | 0 | 19.5 |
| A loop | 32 | 0 | 15 | 28.2 |
| An early end | 32 | 0 | 13 | 27.7 |
| Six of eight experts | 32 | 0 | 18 | 7.2 |

All honest and crafted answers passed. The tuning runs had 80 more crafted ones and 8 searched, and none of those suspends either.

In the tuning runs, one loop of 32 failed, by the older rule for three tokens that contradict their right fingerprints. The new limits drop no one, but on a probe.

On a network of ten real hosts, three cheated and answered probes honestly. The OpenAI client asked two at a time, with every answer audited. The early ender was suspended after 197 s, the host with
six experts after 231, and the looper after 530. None was dropped, no honest host got a verdict, and all 112 answers that the client got were honest hosts'. That run came before the condition on fingerprints.

## A second reading

A tester, who was a model, read the rules and ran nothing. A record without limits is graded as in 0.6.0, and no fail rests on the new limits. A token after a steered one could count as a blunder, which is fixed.
The rule for three tokens stayed at first, so a user's answer could drop a looper.

## Three tokens only suspend

To frame a host by that rule, one seed must give three tipped tokens each a gross margin and a fairly quiet fingerprint. No search has done so. But one token's reached 19.5 and was still climbing, and a drop is for good.

| Option | |
|---|---|
| Spare the models whose own limits are under the usual ones | So are those of a dense model whose margin's tolerance is over 0.8, and older records have none |
| A new entry in the record | Older records would stay exposed |
| **Ask the weights' file whether it has experts** | The record's digest fixes the file, so all jurors agree, and no record changes |

With experts, the three tokens are now a gross slip: a rationed suspension for a user's answer, and a drop for a probe's. Dense models are graded as before.
A user's answer still drops its host for an exact error, such as a false text, or a gross one in most of 24 different tokens, which no search moves.
The next host still calls such tokens wrong when it is asked to continue them. This was tested on a tiny model with planted margins, and Granite was not run again.

## Seven of eight experts

We tried again for 0.8.0, and failed. The idea was that rounding tips only some tokens, while a missing expert shifts them all. So an answer's quietest tokens might tell the two apart where its median doesn't.

We converted the model anew at Q4_K_M, and had it write 256 honest answers of up to 48 tokens and 256 with seven experts, across the four pairs of CPU and imitated GPU. These are the spreads of those with 24 different unsteered tokens:

| | Answers | Lowest tenth: least, typical and worst | Median: least, typical and worst |
|---|---|---|---|
| Honest | 218 | 0.00, 0.16, 0.25 | 0.08, 0.22, 0.35 |
| Seven experts | 216 | 0.18, 0.31, 0.49 | 0.30, 0.44, 0.69 |

The lowest tenth does no better than the median. A limit at the worst honest answer would catch 189 of the 216. With the room of 1.5 that every tolerance has, it catches 19, and with the 2 of a drift's limit, none.
Pooling many answers wouldn't help either. The cheat has twice the usual noise, and so has an honest machine that only just passes the self-test. A rule that suspends one suspends the other.
It would take a stricter self-test, and so measurements on real GPUs first.

## What is left

- A record from before 0.7.0 keeps its wide limits.
- Seven of eight experts [mostly pass](#seven-of-eight-experts).
- The searches were short, on one model, and changed only a text's end. The longest was still climbing. None sought a quiet fingerprint.
