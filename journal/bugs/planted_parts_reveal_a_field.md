# Planted parts let a stranger read a field

Status: fixed

Script `planted_parts_reveal_a_field` (K28). Found by an independent tester, a model.

**How it showed.** A stranger with an unchanged gateway cached one decoy for each of 30 candidate codes. The user's one request
unshared only the right decoy, in 8 of 8 trials, even for a 400-byte user message that is never shared. A sliding decoy spelled out a password.

**Cause.** Every prompt was compared with eight samples of each shared part, and a match ended its sharing. The part's author chose the
samples and saw the result.

**Fix.** The comparison is gone, and [only a prompt that drew the lot](../sharing-by-lot.md) changes the shared cache. With the stranger claiming
every lot, the script finds 0 of 8. `hearthnet lab run guessing` has three attacks with decoys. Two of them found 43 and 50% of fields
before, and none finds any now. Its best attack on the cache finds 6.8% in 400 trials, which are the drawn users.

**Tests.** Only [listed texts](../listed-texts.md) are shared now. `tests/lab/test_guessing.py::test_a_prompt_that_did_not_draw_the_lot_leaves_no_trace` runs the three attacks, and allows no undrawn user's field to be
found. `tests/models/test_cache.py::test_which_pin_a_user_hit_changes_nothing_of_the_pins` covers the cache of both engines.

**Cost.** Hits and p99, as that page measures. The earlier tests missed this because every attack in the lab sent whole guesses, and none
asked what the defence itself gave away.
