# Ordinary prose and ruled tables got marks

Status: partly fixed

A tester, a model, found it in commit f21fadc2.

**How it showed.** Italics and links in prose were marked, and each line of grey prose with a black page number. So were a table's rows of one cell, and words close over a rule.

**Cause.** We marked every word that stands out, because a needless mark is the lesser error. But that rule goes on: an ordinary page of prose or a ruled table gets none.

**Fix.** [Prose, labels and more of a table's style are spared](../marking-a-pdf-s-looks.md).

**Open.** A bold head in a table of one column keeps its mark, since a list of options with the first chosen looks the same. Coloured code keeps its marks too.

**Test.** `test_ordinary_prose_and_ruled_tables_get_no_mark`. `test_the_head_of_a_table_of_one_column_gets_no_mark` is expected to fail.
