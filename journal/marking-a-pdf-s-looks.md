# Marking a PDF's looks

**Problem.** A form may show its answer only by an underline, a colour or bold type. Our [first fix](bugs/a-choice-is-shown-only-by-its-look.md) marked what seemed to be an option.
A tester, a model, then found [forms that it missed](bugs/pdf_common_choices_still_get_no_mark.md), and [prose that it marked](bugs/pdf_prose_with_a_colon_gets_marks.md).

## Options

We read 82 pages of seven technical manuals, with 3,193 lines. None is a form, so every mark is needless. Times are the reader's processor time, in three alternating runs on a busy machine.

| Option | Choices that it misses | Marked lines | Characters, without padding | Seconds | Lines of source |
|---|---|---|---|---|---|
| The first fix | The tester's, and all that follow | 0 | 179,269 | 5.0, 4.2, 4.4 | |
| Guess better, by slashes, labels, capitals and full stops: [the patch](../experiments/guessing-a-pdf-s-choices.patch) | Bold, italic, long ones with no slash, and those on their own lines | 1 | 179,287 | 6.4, 4.4, 5.1 | 76 more |
| **Mark every word that stands out** | [Those that look like headings or a table's style](bugs/a-choice-is-shown-only-by-its-look.md) | 452 | 186,303 | 5.1, 4.7, 6.3 | 76 more |

`Reply: I will not come I will come`, with the first option underlined, differs from a stressed phrase only in its meaning. So no guess can be right for both, and we chose the last option.

It costs 4% more characters on those manuals, and 6% with the padding. Of its marks, 390 name italics, 175 bold, 49 a colour, 46 a ground and 2 an underline.
Italics are the dearest and the least likely choice, but leaving them out would be one more guess.
The reader took 0.95 to 1.07 s for ten pages of ruled tables before, and 0.94 to 1.07 now, and gave them no mark.

## The rule

For each size of line on a page, one look is plain: the one with the fewest stresses, then a black one, then the commonest. A word is marked for what its look has beyond that.
So a heading in a size of its own gets no mark, and an option on its own line does.

Ruled tables are the one exception. What all the cells between two level rules share is the table's style, and so is what a first column of differing words shares.

## Wrong guesses

- We expected the rule to delete code. It deleted the guessing, but fonts' names, dotted lines and tables' styles took more than that had.
- Comparing a word only with its own line needs no exception for a table's head. It wasn't built, since it can't see an option on its own line.
- The commonest colour is not the plain one. Where most words were red, the black ones were marked, and seemed to be the chosen.
- A table's row is not a line of text. Cells that wrap and are centred stand on different lines, so rows are found by their rules.
- A root's bar passed for an underline of the line above, and a slanted font for a larger one.
