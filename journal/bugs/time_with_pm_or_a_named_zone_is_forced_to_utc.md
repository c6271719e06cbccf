# A time with PM or a zone's name was forced to UTC

Status: fixed

Script: `time_with_pm_or_a_named_zone_is_forced_to_utc`. Found in 0.7.0 by an independent tester, a model.

**How it showed.** Under `format: date-time`, "10:30 PM" completed as `10:30:00Z` on SmolLM2.

**Cause.** After a time's digits, the mask allowed only its punctuation.

**Fix.** A word may follow the minutes or seconds, and the answer then fails, by [the one rule](../what-the-model-meant.md). A model that would itself close the string with no zone must still choose one.

Six of the script's eight cases now fail as `invalid_answer`. In the two with EST, SmolLM2's own favourite is `Z`, so no mask is at fault.

**Test.** `test_a_time_with_words_is_not_forced_into_its_layout`
