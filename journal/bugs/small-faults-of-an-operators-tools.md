# Small faults of an operator's tools

Status: fixed

A tester, a model, left these as leads. They have no scripts, and each was shown by its test alone.

| How it showed | Fix | Test |
|---|---|---|
| After `shrink --hosts 1` had carried, `status` advised that vote again, which the command refuses | It is advised only while it would change something. Otherwise the advice is to invite | `test_no_vote_is_advised_that_has_carried_and_can_do_no_more` |
| A host that was killed just after it had used its `daily_gb` served again, since totals were saved once a minute | They are also saved as it begins to rest | `test_a_host_saves_its_totals_as_it_begins_to_rest` |
| A joined gateway didn't start if its command kept a short link whose relay isn't among its `entries` | It starts from its folder, as when that relay is down | `test_a_joined_gateway_starts_although_its_short_link_names_no_entry_of_its_own` |
| `leave` of a resting host judged by its old roster, and could say that others were leaving | A node with no link and no lease serves no one, and goes. The command has looked at today's roster | `test_a_resting_host_is_not_kept_by_its_old_roster` |
