# A strict date could be 29 February of any year

Status: fixed

Script: `strict_date_may_not_exist`. An independent tester, a model, found it.

**How it showed.** With `format: date`, the answer `2023-02-29` was finished and passed.

**Cause.** llguidance's pattern for dates knows no leap years.

**Fix.** A strict `date` or `date-time` must also match a pattern that does. Schemas had been adapted by a hook on every JSON
object, which would have put that pattern into a constant such as `{"format": "date"}`. They are now walked by keyword.

**Test.** `test_a_strict_date_exists` in `tests/models/llama/test_grammar.py`.

**Cost.** One more pattern to compile for each date.
