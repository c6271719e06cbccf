# Comparing a PDF's ink with its text

**Problem.** [0.7.0's reader](documents-and-long-readings.md) took PDFium's text in PDFium's order, and looked for one kind of drawing: a line through letters.
Testers, who were models, then showed that a ticked No read as Yes, a debit stood under Credit, 12/5 was 125, and a cancelled invoice read as valid. Each patch for one kind of drawing had left the next kind unmarked.

**The rule.** What a page shows reaches the model in its place, or a mark stands there, or the file is refused. So the reader lists what needs no mark, and marks all else.

## Ink

The page is drawn without its text, at two pixels to a point. Ink is wherever a pixel differs from its neighbour by about 8 of 255.

| Ink | Gets |
|---|---|
| A level or upright edge of 32 pt or more, dashed or not, and the short sides and round corners between such | Nothing: it is a rule |
| An area that words stand on or that reaches the page's edge, and an empty cell of its row's colour | Nothing: it is ground |
| A thin line just under a word | Nothing |
| Anything on a word's middle, or another word | The word is marked as overlapped |
| A bar that words fit | `[a over b]` or `[Bar over: a]` |
| All else | `[Drawing]`, or a closer name that the pixels bear out: an empty box, a bullet, an underscore, or a drawing around words |

| Option | Outcome |
|---|---|
| Classify the page's path objects | Not built. A tick can be a clip, a pattern, a mask or a picture, and a table's rule can be hundreds of pieces |
| NumPy or an imaging library | Not built. Every gateway would need it for this alone |
| **Each row of pixels as one Python integer** | Growing, shrinking and comparing then work on whole rows. 500 pages with one rule each took 23.5 s, against 0.7.0's 4.4 |
| ... with long stretches of like rows cut short, bitmaps shared between pages, and a mistake in the syntax check mended | 5.0 s. That check had kept a capture for each name, and took 4 s by itself |
| One mark for ticked and empty boxes alike | Not built. It keeps the rule, but tells the model nothing |

## Lines

| Option | Outcome |
|---|---|
| The order of drawing, as in 0.7.0 | A form's values, drawn after its labels, lose them |
| Places alone | Built first. TeX's roots and second powers joined the line above, and columns of prose came side by side |
| **What was drawn in one go stays together, and those phrases are placed** | Chosen. Prose that goes on at the head of another column is moved under the first |
| Find a table's columns, and write separators | Not built. It must first guess where a table is |
| **One scale of columns for the page, stretched where a cell needs room** | It only grows with the place, so cells that are apart on the page are apart in the text |

Our wrong guesses each have a page: [spaces](bugs/pdf_large_figure_removes_a_lines_spaces.md), [roots](bugs/pdf_root_or_power_moves_to_another_line.md), [totals](bugs/pdf_sum_line_becomes_a_fraction.md) and [columns](bugs/pdf_short_columns_are_interleaved.md).
We also guessed that this would take 400 more lines of source. It took over 1,000.

Annotations are flattened on a copy of the page, and only they are laid back over the original. A copy would forget which layers are off, and so show hidden text.

## What it costs

These are seconds for `POST /hearthnet/text`, in three alternating runs on a machine with more work than cores. The reader's processor time was the same to 0.01 s.

| File | 0.7.0 | Now |
|---|---|---|
| One page of prose | 0.24, 0.26, 0.24 | 0.38, 0.20, 0.35 |
| A manual of 36 pages | 2.9, 2.4, 1.9 | 3.7, 1.8, 3.2 |
| 50 full pages | 5.0, 4.7, 5.1 | 5.0, 3.2, 5.2 |
| 20 pages of ruled tables | 3.0, 2.3, 2.4 | **4.9, 4.0, 4.8** |
| 500 pages of one line and a rule | 5.0, 3.3, 4.3 | 5.8, 4.3, 5.3 |
| 3 pages with 1,080 boxes | 0.44, 0.30, 0.41 | **1.7, 1.0, 1.5** |
| 2 pages with 6,000 dots | 0.62, 0.36, 0.49 | **2.6, 1.7, 1.6** |

So the limit of 10 s holds about half as many pages of tables. In the first pages of 40 TeX manuals, 52 of 11,600 lines have a mark for a drawing or an overlap, and no file was refused.

## What still has no mark

- A choice that is shown only by the size of its type. [Other looks](marking-a-pdf-s-looks.md), underlines and grounds among them, got marks later.
- A bar of a chart that is long, and no thicker than about 5 pt. It is a rule.
- A frame around a whole line, an upright rule through a word, and a long line through only the tips of letters.
- [A font whose map is false](bugs/a-pdf-can-misname-its-letters.md).

## The test

LibreOffice, Chromium and Typst print about 100 pages each from a seed, and each page must be read as it was written. That takes about 15 s on three cores.
At first the programs used the machine's fonts, and the test failed when another font was installed. They now get eight fixed ones.

## The sandbox

Before it reads the file, the reader gives up all files but fonts and Python's library, by Landlock, and all sockets, by a seccomp filter. Landlock's own rules for networks would leave some kinds of socket open.
That is on Linux for x86-64 and ARM64, and only the first was tried. On every system, the reader is given only the environment variables that Python needs.
