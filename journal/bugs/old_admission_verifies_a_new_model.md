# An old admission verified a new model

Status: fixed

Script: `old_admission_verifies_a_new_model`. Found by an independent tester, a model, whose part was suspected wrong answers and leaks.

**How it showed.** A host changed its model in the epoch of its admission, and was "verified by 5 of its 8 jurors" when two had heard the new
challenge.

**Cause.** Passes were tallied by epoch and host, and did not say which challenge they were for.

**Fix.** A change of model voids the tally's passes, and a pass names the model as its case. The first alone, which the tester suggested, falls to
anyone who submits the old findings again, as jurors themselves do when a network reopens.

**Test.** `test_passes_of_one_models_challenge_verify_a_host_for_no_other`, with and without the replay.
