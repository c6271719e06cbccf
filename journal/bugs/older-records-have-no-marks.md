# A model that an earlier release calibrated has no marks for thoughts

Status: fixed

Found while fixing the script `thought_in_other_tags_is_shown_as_the_answer`.

**How it showed.** A model such as Gemma 4, which 0.6.0 added to a network, still had its thoughts shown as the answer.

**Cause.** Gateways know a model only by its record, which is hashed, and so can't gain [its marks](../a-models-own-thoughts.md).
No built-in model has other marks.

**Fix.** Hosts look for the marks when they load such a model, as `calibrate` does, and refuse it by name. A network with only
that model stops answering at its upgrade, until founders add it again or choose another.

| Option | Why not |
|---|---|
| Hosts use the marks that they find | Gateways render the signed tokens, and have no template to find the same marks in |
| Hosts refuse only requests that may think | That is every default request and probe, and some such models have no switch |

**Test.** `test_no_host_serves_a_model_whose_record_lacks_its_marks`
