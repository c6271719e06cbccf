# Marking a PDF's looks

**Problem.** A form may show its answer only by an underline, a colour or bold type. Our [first fix](bugs/a-choice-is-shown-only-by-its-look.md) marked what seemed to be an option.
A tester, a model, then found [forms that it missed](bugs/pdf_common_choices_still_get_no_mark.md), and [prose that it marked](bugs/pdf_prose_with_a_colon_gets_marks.md).

We are bound by two rules. What a page shows reaches the model, or a mark stands there. And "a needless mark is the lesser error, but an ordinary page of prose or a ruled table gets none".

## Options

We read 82 pages of seven technical manuals, with 3,193 lines. None is a form, so every mark is needless. Times are the reader's processor time, in three alternating runs on a busy machine.

| Option | Choices that it misses | Marked lines | Characters, without padding | Seconds | Lines of source |
|---|---|---|---|---|---|
| The first fix | The tester's, and all that follow | 0 | 179,269 | 5.0, 4.2, 4.4 | |
| Guess better, by slashes, labels, capitals and full stops: [the patch](../experiments/guessing-a-pdf-s-choices.patch) | Bold, italic, long ones with no slash, and those on their own lines | 1 | 179,287 | 6.4, 4.4, 5.1 | 76 more |
| Mark every word that stands out | [Those that look like headings or a table's style](bugs/a-choice-is-shown-only-by-its-look.md) | 452 | 186,303 | 5.1, 4.7, 6.3 | 76 more |

`Reply: I will not come I will come`, with the first option underlined, differs from a stressed phrase only in its meaning. So no guess can be right for both, and we first chose the last option.

It cost 4% more characters on those manuals, and 6% with the padding. Of its marks, 390 name italics, 175 bold, 49 a colour, 46 a ground and 2 an underline.
Italics are the dearest and the least likely choice, but leaving them out would be one more guess.
The reader took 0.95 to 1.07 s for ten pages of ruled tables before, and 0.94 to 1.07 now, and gave them no mark.

That kept only the first half of the second rule, and a tester [showed it](bugs/pdf_ordinary_prose_and_ruled_tables_get_marks.md). So we now mark every word that stands out, unless it is plainly prose, a label or a table's style.
We read 70 other pages of those manuals, with 2,726 lines. We also wrote 46 awkward forms, each with its choice underlined, bold and red. The last option was tuned on both sets.

| Option | Of 138 choices, unmarked | Marked lines | Characters | Seconds |
|---|---|---|---|---|
| The first fix | 114 | 2 | 153,373 | |
| Mark every word that stands out | 9 | 454 | 160,479 | 3.9, 3.8, 3.8 |
| **The same, but spare prose** | 21 | 210 | 157,115 | 3.9, 3.9, 4.0 |

It took about 290 more lines of source. The marks that remain are mostly on code and on functions' signatures. Each choice that it leaves unmarked was unmarked under the first fix too.
The tester proposed to spare each long line that runs on, unless it has a question mark, a slash or a bar. That takes five lines, but marks all stress near a question or an address, and does nothing for tables.

## The rule

For each size of line on a page, one look is plain: the one with the fewest stresses, then that of its long paragraphs, then a black one, then the commonest. A word is marked for what its look has beyond that.
So a heading in a size of its own gets no mark, and an option on its own line does.

There are three exceptions.

**Prose** is lines that wrap into the next. On a page that is mostly such, it is also a lone sentence, a heading and a running head.
Stress in it keeps its mark only where it stands as an option does: beside a slash, on lines of its own, or after a label with no sentence around it.

**A label** begins its line and ends in a colon or a question mark. The entry after it keeps its mark, since `Name: Ann` over another line has the shape of `Smoker: Yes` over `No`.

**Ruled tables.** What all the cells between two level rules share is the table's style, and so is what a first column of differing words shares.
A row of one cell belongs to the table if the same upright rule runs past it. A line under a whole row, a filled blank and the line of a sum are no underlines.

## Wrong guesses

- We expected the rule to delete code. It deleted the guessing, but fonts' names, dotted lines and tables' styles took more than that had.
- Comparing a word only with its own line needs no exception for a table's head. It wasn't built, since it can't see an option on its own line.
- The commonest colour is not the plain one. Where most words were red, the black ones were marked, and seemed to be the chosen.
- A table's row is not a line of text. Cells that wrap and are centred stand on different lines, so rows are found by their rules.
- A root's bar passed for an underline of the line above, and a slanted font for a larger one.
