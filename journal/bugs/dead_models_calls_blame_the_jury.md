# Tool calls for a model with no live host blamed the jury

Status: fixed

Found by an independent tester, a model, with the script `dead_models_calls_blame_the_jury`.

**How it showed.** All hosts of one model died while another model was in use. Of the next 24 tool calls for the first, 3 to 5 got `no_jury`, though jurors were there.

**Cause.** [An earlier fix](refusals-blamed-the-living.md) took any host's reply to show that a writer was alive.

**Fix.** Only a reply from a host of the query's model counts.

**Cost.** The gateway keeps one time for each model.

**Test.** `test_tool_calls_for_a_model_whose_hosts_have_died_blame_no_jury_because_another_model_is_served` fails without the fix. The script and its control hold.
