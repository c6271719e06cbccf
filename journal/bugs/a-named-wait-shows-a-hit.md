# A host's wait showed whether another's prompt hit

Status: partly fixed

It has no script. A model found it by reading, while planning [the sharing lot](../sharing-by-lot.md).

**How it showed.** A stranger claims the lot, plants half of the candidates at an idle host, and asks for a wait just as the user's prompt arrives. A hit makes the wait shorter. Five conversations found 68% of fields
among 30 candidates (`hearthnet lab run guessing`, 400 trials), whether the stranger read the named wait or timed a prompt of their own.

**Cause.** The queue held what was really left to read.

**Fix in 0.4.0.** An undrawn prompt is quoted, admitted and queued as a miss. It borrows the part only when its turn comes, and its answer begins at once. But it keeps its turn for the time that it saved, during which the host reads nothing.
Gateways give such prompts the patience for a miss. Declined prompts and audits borrow nothing. The two attacks now find 4%, all of them drawn users.

| Option | Why not |
|---|---|
| Only add the saved time to the wait that is named | Whether a host accepts or declines at a chosen patience tells the same, with no noise |
| Hide a hit only if the patience covers a miss | A part in the bulletin gets a short patience, and a stranger can have any part listed |
| Lend only one part for each placing key | It leaves a guess for each conversation, and lets a vandal take the place |

**Cost.** Sharing no longer saves a host capacity, but for drawn prompts. In `routesim` at the peak (100 hosts, seed 1), p99 added went from 2.16 to 2.65 s and hits from 62 to 58%. In a flash crowd p99 went from 3.35 to 4.72 s.
On 60 hosts a draft cost 9 to 14% of p99 over two seeds.

**What timing still shows.** On a real model, reading slows the other streams. A stranger's stream on `smollm2-135m` got 39 to 89 tokens in the second after a hit, and 5 or 6 after a miss of 900 tokens: all 16 tries were told apart.
An answer that begins sooner also ends sooner, and a borrowed prefix shares cells. To hide these a host would have to do the work that the cache spares it. Only `private_cache` closes this.

**Now.** Only [listed texts](../listed-texts.md) are shared, so a prompt can hit one guess for each tag, and no others that are planted. A hit is quoted as one again.

**Tests.** `tests/models/test_prefixes.py::test_a_queue_is_the_same_whether_a_stranger_has_planted_the_right_guess_or_not`.
`test_a_host_does_not_show_whether_a_prompt_hit_a_listed_text` is expected to fail.

## After 0.5.0

This is K39. A slot now [gets its text from its first prompt](../keys-for-listed-texts.md). That is a new trace: a stranger lists a guess, and times its slots later, with no need to know the user's moment.

We tried to limit the guesses. Using only texts that were listed before a gateway first saw them would deny every text to the users who made it popular.
So a gateway shuns, for a day, only a text that follows a variant of its own under the same tag.

| `lab run guessing`, 30 candidates, five conversations, 300 trials: the stranger | Without that rule | With it |
|---|---|---|
| Lists guesses once, and is told each hit | 2.0% | 2.0% |
| Lists another each hour, and sees which slots fill | 16% | 5.0% |
| Lists others each hour, and is told each hit | 10.3% | 9.7% |
| ... counting only trials in which the right guess agrees with what they were told | 10.3% | 1.7% |

At commit `85cfde30`, with `--seed 8101` and 300 trials, the first three rows were 2.7%, 3.7% and 14%. We did not repeat the stricter count of the last.

**Cost.** Whoever used an edited or newly dated system prompt during its predecessor's hour of notice misses the cache for a day, and uploads it as an unlisted text.

**What is left.** The first guess, another each day or restart, and counting against drawn users. `test_a_slot_does_not_show_that_an_undrawn_gateway_has_used_its_text` in `tests/routing/test_text_keys.py` is expected to fail.
The rule's test is `test_a_gateway_does_not_confirm_a_guess_that_follows_a_wrong_one` in `tests/routing/test_listed_texts.py`.
