# One sighting let a stranger test every guess at a field

Status: fixed

A tester, a model, found it by reading how hosts count [texts for listing](../listed-texts.md). It was never released.

**How it showed.** A user whose gateway had drawn the sharing lot began one conversation. Up to a day later, a stranger sent each guess at its field from two false gateways, and the right one was listed.
That found a code among 30 for 70% of drawn users (300 trials). It needed no timing, and the threat model promised one guess.

**Cause.** A host kept the last sighting of each of three gateways. A gateway's new sighting replaced its old one, so two gateways could go through any number of texts and never push out the user's.
The lab's attack found most drawn users for the same reason, but its figure of 3.7% was over all users, and looked small.

**Fix.** A host keeps the last three sightings. A gateway's repeat is merged with its earlier one, and keeps only the texts that both have. Any other text is a new sighting, and pushes out the oldest.
That leaves one guess before the user's prompt, and one after. The same attack now finds 3% of drawn users. Priming before each of five conversations finds 13%, where it found 71%.

**Cost.** A drawn gateway that sends many variants under one tag, such as a system prompt with a clock, pushes out other gateways' sightings there.

**Test.** `tests/lab/test_guessing.py::test_a_drawn_prompts_sighting_tests_only_one_later_guess_for_each_tag`.
