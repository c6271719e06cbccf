# A model that an earlier release calibrated has no marks for thoughts

Status: open

Found while fixing the script `thought_in_other_tags_is_shown_as_the_answer`.

**How it shows.** A model such as Gemma 4, which 0.6.0 added to a network, still has its thoughts shown as the answer.

**Cause.** Gateways know a model only by its record, which is hashed, and so can't gain [its marks](../a-models-own-thoughts.md).
No built-in model has other marks.

**Not tried.** Hosts could find the marks in the template, and refuse such a model. That would stop a released network at
its upgrade. Founders can calibrate the file again, and vote for it under a new name.

**Test.** `test_a_model_that_an_earlier_release_calibrated_has_its_own_marks` is expected to fail.
