# Checking privacy from the outside

*The code, scripts and commands named here are those of commit `707f28b`.*

**Method.** The check was written apart from the overlay, and doesn't trust it. It records what each simulated node receives,
decrypts, stores and dials, and follows each share by its bytes to learn which views belong together. Four planted leaks
(frames in the clear, a stored address, no filler, unencrypted shares) show that it can fail. The first version missed the frames
in the clear: it searched for an answer's first three tokens, and those never share a frame.

**What held at once:** no text at relays, no address at hosts, no common string or length, nothing on disks or in logs.

**What did not.** None of these was in the cryptography.

| Finding | Before | Fix | After |
|---|---|---|---|
| Entries were kept until they left. Honest ones leave and colluders don't. | Users with a colluding entry: 37%, then 75% after a day and 87% after a week | Always the first six by the gateway's key, so a newcomer can displace one | 37%, 37%, 39% |
| A frame allowed 16 bytes a token, and grew when tokens were longer | Tokens of 8 bytes changed the sizes | Allow the model's longest token for each | Equal from 1 to 128 bytes |
| A host whose operator ran one of the gateway's entries was used, with that entry skipped | 28 of 216 prompts | Never use such a host, from 30 relays up | 0 |
| One juror's hearing went through an entry run by the next juror | 7 of 216 prompts | A case avoids the entries of all who may yet read it | 1 of 1,080 |
| A hearing went through the entry of a host that had failed earlier in the query | 1 of 1,080 | The query hands its readers to the case | 0 |

The first was a wrong guess: that changing entries as seldom as possible must be safest. It is not, even by
the measure of ever having had a colluding entry (87% against 74% after a week), because a kept colluder is never pushed out,
and each honest departure moves it nearer the front.

Giving every host's operator a relay too, as founders will, also showed that a small network could not convict: see
[what-the-court-counts.md](what-the-court-counts.md).

**Linking.** The guess was 15% of hosts times a 39% chance of a colluding entry, or 5.8%. The first measurement gave 8.1%, because
a busy host reads the prompt before it declines, and jurors read some. Routing that offers a query to more hosts raised it
further. So every extra try costs privacy as well as a round trip. The current figures are in the threat model.

We expected other traffic to confuse a timing matcher. It hardly does: the door, the size bucket and the times of a few frames single
out one circuit. The matcher errs mostly where a host declined and there is only one frame to go by (not measured separately).

## The checks and the matcher, as built

These are of commit `138c60b`.

| Check | What must hold |
|---|---|
| Address or prompt | No relay holds text, even from all its shares together. No host holds a gateway's address or id. No disk holds either. |
| Common strings | No 8 bytes are the same at an entry and at the host, or on two paths. |
| Lengths | A share's length at the host gives only its bucket, and doesn't fix its length at the entry. |
| Single shares | A share with both layers removed doesn't compress, and paths that open together share no relay. |
| Operators | No prompt reaches the operator of an entry that carried it, though each host's operator runs a relay. |
| Frame sizes | Tokens of 1, 12 and 128 bytes give the same frames. |
| Names | Gateways with different delays, failures, clocks, load and earlier conversations send the same requests. Every field is the same for all, random, or on its grid above. |
| One hostile node | A host, door or entry that drops, refuses, forges, hangs up or withholds the ledger gets no prompt to an entry's operator. A host or door gains the gateway no new contact, and an entry only its own replacement. |
| Disks and logs | In any scenario with `--dir`, real processes at debug level leave no prompt, answer or user's address in any file or status page. |

The number of frames on a path, and their rounded sizes, are the same at entry and host. That is the timing channel above.

| With 15% of relays and hosts colluding | Share of queries |
|---|---|
| A colluder reads the prompt | 16.3% |
| ... and one of its entries colludes | 5.2% |
| **Linked by timing**: an entry and a reader, two nodes | **5.2%** |
| **Linked by content**, with certainty: the entry, door and reader of one path, three nodes | **0.7%** |
| Tied to the wrong user by the timing matcher | 0.1% |

From `hearthnet lab privacy linking`: 4,000 queries on 40 relays, 200 hosts and 200 gateways in the simulated world, at the peak's
load for each host, with 2% audited and model time emulated, scored for 1,000 random sets of colluders.
About half are large, and so take two entries. If all took three, 6% would be linked (computed).
The matcher compares the door, the size and
the times of the frames, under 10 ms of jitter on every link.

Timing finds nearly every query that it could, so assume that a colluding entry and host always succeed. They could also just
signal to each other with the gaps between frames.

## Fetched texts, unpinned texts and gathered frames

A tester, a model, read these mechanisms at `3794d3ec`. `hearthnet lab run privacy`, `names`, `frames` and `hostile` passed there, so every finding came from reading.

| Finding | Outcome |
|---|---|
| An entry gathered all links' frames by one timer. A stranger's own wait showed when a busy user's frames came, so a host could look for that user's entry | Each link has its own timer and limit |
| A host whose ration for fetching was spent waited 3 s, and was blamed as late. With all rations spent, one prompt took five attempts | It says so at once: one attempt. The entry still sees the text's length |
| A far host's leaving could make every host a text's slot, unnoticed | Hosts look at the widest texts when the pool shrinks |
| A host whose ration runs low keeps a trace of plain prompts, and two silent slots make honest hosts late | [Open](bugs/an-entry-sees-a-listed-texts-length.md) |

**Beside junk that unpins texts, colluders still read more than under 0.4.0.** These are percentages of conversations, from `experiments/routing/readers.py` on seeds 4501 to 4504.

| Colluders | 0.4.0 | Aged, with `spoil` | Readers of a prompt |
|---|---|---|---|
| `modest` | 28.4 | 30.8 | 1.29, 1.37 |
| `greedy+hoard` | 27.8 | 29.5 | 1.11, 1.24 |
| `greedy+hoard+doors+widen+junk` | 36.9 | 37.0 | 1.13, 1.20 |

Each gap in reading is near the noise, but agrees with [other seeds](readers-and-listed-texts.md#against-040).

Ageing now cuts prompts short. That changed what the ideal cache is credited with for none of 1,804 such prompts. It gave 8 of them a text that the whole prompt could not have listed.
