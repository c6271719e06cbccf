# Logprobs

**Problem.** Classifiers and evaluations ask for them, and a host could make them up.
