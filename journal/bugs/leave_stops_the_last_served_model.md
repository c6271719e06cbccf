# An unforced `leave` stopped the last served model

Status: fixed

**Script:** `leave_stops_the_last_served_model`. Found by an independent tester, a model, who reviewed the fixes to commands.

**How it showed.** Five hosts served one model, and the founders added another that none could judge. One host left without `--force`, and every query was refused.

**Cause.** `leave` compared the number of things that the network lacks. When the last model goes, one lack of jurors replaces those of each model, so the number didn't grow.

**Fix.** It compares the number of refused models first. `/network` lists them.

**Test.** `tests/node/test_needs.py::test_leaving_harms_the_last_served_model_though_another_is_refused_already`.
