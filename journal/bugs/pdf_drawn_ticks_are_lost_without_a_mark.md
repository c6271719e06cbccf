# A printed form's ticks were lost with no mark

Status: fixed

A tester, a model, found it by using 0.7.0 as a demanding user would.

**How it showed.** Chromium's print-out of a web form read `Diabetes  Asthma  Epilepsy`, whichever was ticked. Granite said that the patient had all three.

**Cause.** Only pictures were marked. Shapes counted only on a page with no text.

**Fix.** All ink that is no rule, ground or underline gets a mark in its place. An outline with a plain middle is `[Empty box]`, so a model can usually tell which option has something in it.

Our first version took the sides of boxes in a close list for two dashed rules, and lost a cross between them. It also let an empty middle speak for a tick in the box's corner.

**Cost.** Shadows and other ornaments get needless marks. A choice that is shown only by an underline, bold type or a colour still gets none.

**Test.** `test_whatever_is_drawn_at_one_of_two_options_is_marked_there`, `test_boxes_in_a_close_list_are_not_taken_for_rules`, `test_a_tick_in_a_large_box_s_corner_is_marked`, and the forms in `test_printed_pages_are_read_as_they_were_written`.
