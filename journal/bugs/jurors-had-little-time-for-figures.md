# Jurors had little time for figures

Status: fixed

A tester, which is a model, left it as a lead. It has no script.

**How it showed.** A case's patience went by four bytes a token, and SmolLM2 takes a token for each digit. So for a table of figures a juror had one reading's time, not four, before others were asked too. We saw the estimate, and not its effect.

**Fix.** For a real model it goes by [the count](counting-a-real-models-tokens.md) that takes each digit and mark for a token. The test is `test_a_juror_is_given_time_for_every_token_of_a_table_of_figures` in `tests/models/llama/test_counts.py`.

**Limit.** Georgian still gets 1.6 readings. The host's own count would be exact, but it could lie to hold its case up.
