# An alias stopped the terminal chat

Status: fixed

Found by an independent tester, a model, with the script `an_alias_stops_the_terminal_chat`.

**How it showed.** With the guide's aliases, `hearthnet chat` demanded `--model` on a network of one model.

**Cause and fix.** `/v1/models` lists aliases too. The chat now counts distinct values of `display_name`.

**Test.** `test_an_alias_is_not_taken_for_a_second_model`. Its first form passed without the fix, because its alias named no model of the test's network. It now fails without it. The script holds.
