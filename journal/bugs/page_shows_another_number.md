# The chat page showed another number than the model wrote

Status: fixed

Script: `page_shows_another_number`. Found by an independent tester, a model. 0.5.0 has it.

**How it showed.** Asked for a year, Granite answered "1912.", and the page showed "12." beside a passed audit. Lines that began with 1914 and 1939 were shown as 14 and 15.

**Cause.** Markdown takes such a line for an item of a list. The page counted on from the first number, and clipped all but two digits.

**Fix.** Each item shows its number as written, and has room for it.

**The same mistake elsewhere.** Markdown took other characters that had a meaning. `__init__` and backslashes now stay as typed. An answer is shown as plain text if a table would drop one of its cells, as after the bar of `ls | wc`.

**Cost.** A list whose items are all numbered 1 is shown so. Bold text between underscores shows them, and an escape shows its backslash.

**Tests.** `test_a_list_shows_each_number_as_written_and_whole`, and three cases of `test_markdown_takes_no_character_out_of_a_name_path_or_command`, failed before. The script holds.

**More stars.** A later tester's `page_drops_the_star_of_count` lost them from `/home/*/cache/*.tmp` and `COUNT(*)`. A star that touches such punctuation now stays too. Two more cases of the second test failed before.
