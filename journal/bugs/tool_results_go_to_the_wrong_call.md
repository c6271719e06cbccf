# Calls that shared an id had their results given to the wrong tool

Status: fixed

Script: `tool_results_go_to_the_wrong_call`. An independent tester, a model, found it.

**How it showed.** With ids that were all blank, or `call_0, call_1, call_0`, results left the gateway under another tool's
name, and in the second case in another order.

**Cause.** Calls were kept in a dictionary by id, so a later one replaced an earlier.

**Fix.** An id has a list of places, and its results are given to them in order. If a turn has more calls with one id than
results for it, nobody can tell whose they are, and the request is refused. An id that an abandoned earlier turn also used
goes to the latest turn. A plain "oldest unanswered call" queue, as the tester proposed, would get that case wrong.

Refusing every repeated id would be simpler. But real models read only the order, so blank ids worked rightly on them, and
some servers write such histories. The stand-in also reads the tools' names, so its right answer would differ from the
released one. It alone refuses these.

**Test.** `tests/gateway/api/test_tool_results.py`.

**Cost.** None on real models.
