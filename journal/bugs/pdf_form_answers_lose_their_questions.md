# A form's ticked No reached the model as Yes

Status: fixed

A tester, a model, found it by using 0.7.0 as a demanding user would.

**How it showed.** With No ticked, the page was followed by `[Field Check Box2: Yes]`. Granite and SmolLM2 both said that the patient was allergic. Two forms with income and debts swapped gave the same text.

**Cause.** Entries were listed after the page, under names and export values that no one sees.

**Fix.** What annotations show is laid over the page, and lines are made from places. A box or button is `[x]` or `[ ]` where it stands.

**Cost.** A field's name and description are no longer sent.

**Test.** `test_what_an_annotation_shows_is_sent_in_its_place`, and LibreOffice's forms in `test_printed_pages_are_read_as_they_were_written`.
