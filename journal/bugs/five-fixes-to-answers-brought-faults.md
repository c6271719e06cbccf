# Five fixes to answers brought faults of their own

Status: fixed

Found by an independent tester, a model, that was asked to break those fixes. No release had them. Each script now holds, and each test fails without its fix.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `letter_after_an_integer_becomes_an_exponent` | The row of seat 14E became `14E2` | Once an integer may have an E, the model can't back out of it | [Integers' exponents](grammars-changed-values.md) are undone | `test_no_letter_follows_an_integer` |
| `large_object_repeats_its_keys` | With 66 keys, a model looped on one, or overwrote it | We guessed that models seldom repeat a key that has no bit. SmolLM2 did in 4 of 4 | [Such objects](optional_argument_is_lost_to_the_schemas_order.md) keep their order again | `test_no_key_of_a_large_object_is_repeated` |
| `search_tool_cancels_a_required_call` | A required call came as prose | [The demand was dropped with a search](dropped_search_forces_another_tool.md) | Undone | That page's expected failure, which would otherwise pass |
| `long_list_with_a_pattern_is_refused` | 120 right strings gave `invalid_answer` | A large pattern was compiled again for each, which spent the check's budget | That is done only for a key whose doubt would fail the answer | `test_a_long_list_under_a_large_pattern_is_finished` |
| `page_drops_a_proxys_login` | Behind a proxy that lets static files through, every question got a 401 | The page tried a static file without its cookie | It tries a path of the API | `test_a_page_with_no_locks_is_answered_behind_a_proxy_that_needs_a_cookie` |

The first three traded an old fault for a new one in plainer use, so the old ones are back among the known issues.

The next tester's `page_drops_a_login_if_models_are_public` had a proxy exempt that path too. We then tried the very path of the question, and in the end [dropped the trial](page_takes_a_proxys_json_401_for_the_gateways.md).
