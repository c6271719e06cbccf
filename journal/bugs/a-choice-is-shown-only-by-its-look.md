# A PDF's choice that is shown only by its look is lost

Status: partly fixed

It was listed as a limit when [ink came to be compared with text](../comparing-a-pdf-s-ink-with-its-text.md).

**How it showed.** A form says `Smoker? Yes/No`, with one word underlined or red, or a survey shades one cell of each row. The model got all the options alike.

**Cause.** Colours, grounds and underlines were all taken for furniture, so that prose and tables have no marks.

**First fix, since replaced.** Each word has a look: its colour, its ground's, and whether it is underlined. A few plain words are marked, as in `Yes/[Underlined: No]`, if their look differs from that of words beside them, or a number's from that of numbers.
A label up to its colon or question mark doesn't count, nor a row's heading, nor running prose. We counted the lines that gained a mark, of 4,757 in the first three pages of 46 manuals. None is a form, so all are needless.

| Marked | Lines |
|---|---|
| Any words that differ from their like, bold ones too | About 65, with marks inside words and code |
| Only up to four, after a space | 66, of which 36 were bold: mostly headings that change their font |
| Only plain words, and no bold, in rows with just two looks | 24 |
| **The same, with any number of looks** | 33 |

The last was chosen since a black question may have one red option and grey others.

In three alternating runs on a busy core, the reader took 3.2 to 3.8 s for 20 pages of prose before, and 3.4 to 3.9 now.
Ten pages of tables took 2.0 to 2.3 s and now 2.3 to 2.5, and ten that are all underlined 2.6 to 3.2 and now 3.4 to 3.8.

**Second fix.** That [missed common forms](pdf_common_choices_still_get_no_mark.md). Now [every word that stands out is marked](../marking-a-pdf-s-looks.md), bold and italic ones too, unless it is prose or a table's style.

**Open.** These can't be told from headings, stress or a table's style, which get no marks:

- A choice that differs only in the size or family of its type, or that is a whole line in a size of its own.
- A whole row of a ruled table, and first cells that differ in words and share a look.
- An option within a sentence of prose with no slash beside it, a long paragraph in bold or colour, or a line that passes for a heading.
- An underlined number between two others, in a column of labelled amounts.

Nor is bold seen in a Type 3 font, which has no name. Chromium makes one for a font that has no bold of its own, and for Nimbus and P052.

**Tests.** The choices in `test_printed_pages_are_read_as_they_were_written`, and `test_a_choice_in_bold_type_is_marked`.
`test_a_choice_in_larger_type_is_marked`, `test_a_choice_within_a_sentence_of_prose_is_marked` and `test_a_chosen_row_of_a_ruled_table_is_marked` are expected to fail.
