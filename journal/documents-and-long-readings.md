# Documents and long readings

Its rules for a PDF's lines, columns, entries and scans were replaced by [comparing a page's ink with its text](comparing-a-pdf-s-ink-with-its-text.md).

**Problem.** Testers, who were models, used 0.6.0 (commit `25a1af8b`) as people would. PDFs were refused. The terminal showed nothing for 75 s while a real model read 3,280 tokens, and the page said only "answering…".
Several apps stopped at a refusal. All figures here are from two shared cores of a busy AMD EPYC, with the stand-in.

## Which library

| Seconds for the text of | 17 pages | 36 pages | 300 pages, 900,000 characters |
|---|---|---|---|
| pdfminer.six | 0.90 | 1.84 | Not run |
| pypdf | 0.26 | 0.59 | 1.30 |
| **PDFium, by pypdfium2** | 0.04 | 0.08 | 0.52 |

Their counts of words agreed within 1%. PDFium also says which characters a font leaves unnamed. Asking that of each character makes it about six times slower, and so no faster than pypdf.
We pay that, since such a character otherwise comes out as some other letter.

## Where it runs

A thread can't be stopped, and a small file can take a parser any time or memory. So each file gets a process, with limits that the kernel keeps, a low priority, and pipes for its input and output.
Traced on one file, it opened nothing for writing. It is no sandbox. Parsers of requests can't wait, so a body is parsed once to find its PDFs, and again with their texts. Texts are kept, since clients resend a file with every turn.

These are whole requests by the `anthropic` client, and by `openai`'s chat completions and responses, on a test network whose hosts answer at once.

| File | First time, s | Again, s |
|---|---|---|
| 1 page | 0.22, 0.20, 0.43 | 0.02 |
| 17 pages, 8,500 tokens | 0.38, 0.36, 0.39 | 0.09, 0.03, 0.03 |
| 36 pages, 17,900 tokens | 0.69, 0.49, 0.50 | 0.04, 0.05, 0.04 |
| 300 pages, refused as over the context | 3.2 each | 0.04, 0.03, 0.03 |

`experiments/lateness.py instant PDFs` sends 30 such requests at once, beside a small query every 50 ms. No query was late in any of these runs.

| Load | Latest ending against its deadline, s | Longest wait for a page, s |
|---|---|---|
| A file that would take minutes | +0.01, +0.01, +0.02 | 0.17, 0.20, 0.12 |
| Files of 3 MB, first parsed in the loop | +0.17, +0.19, +0.14 | 0.51, 0.50, 0.47 |
| **... parsed aside, as are all bodies of 1 MiB** | -0.11, -0.02, -0.06 | 0.27, 0.32, 0.30 |

So the cost was our own decoding of base64, and not the PDF. For that reason bodies stay at 4 MiB. A larger file goes as it is to `/hearthnet/text`, which the page and the terminal use.
Files take turns, so one that is slow holds up other PDFs for its 10 s of processor time.

## All of its meaning, or a refusal

We expected a library to fail on what it can't read. It seldom does.

| File | PDFium by itself | Now |
|---|---|---|
| A scan, or letters drawn as outlines | An empty page, or only a stamp | Refused, with the page's number. So is a cover that is a photograph with a title |
| A filled form, or comments | Not in the page's text | Added after it |
| A picture beside text | Nothing | Marked. To refuse it would refuse every letterhead |
| 16 random bytes overwritten, 100 times in a real file | 9 refused, 70 unchanged, and **21 with other text** | We check the streams' checksums: 96 refused, and 4 with other text |
| Arabic, printed by Chromium | Two words of three spelt backwards | Refused. A few such words are marked |
| Hebrew, likewise | Right by itself, and in reverse order within an English line | The same |

A PDF's structure has no checksum, so the last four of the hundred [are a limit](#lines-entries-and-scans).

## Long readings

A stream's status waits for its first text, so that a refusal gets a real one. Until then its client has no `id` to ask after.

| Option | Why not |
|---|---|
| Send the status at once, and then comments or events | Refusals would lose their status, and clients their retries |
| Hosts sign how much they have read | More frames on every long query, and still only a claim |
| **The client names its query in a header, and asks after it** | Chosen. No stream changes, and nothing more leaves the machine |

A host already names its wait. That is shown as the host's, and cut to the time for which it would be waited for. The seconds spent are the gateway's own. Stand-in hosts named 9 s for 8,535 tokens, and text began at about 9 s.
How close real hosts come was not measured here.

## Apps and pages

| Fault | Cause, and the rest of its kind |
|---|---|
| `pull_of_a_listed_model_is_refused` | All of Ollama's management was refused alike. `show` also didn't know the embedding model |
| `openrouters_fields_are_refused` | Three parsers each read their own spelling of thinking. One function now reads all spellings for all four APIs, with budgets and `exclude` |
| `/api/show` lacked `thinking` | A model's record named its marks only if they were unusual. `calibrate` now always does. An older record of a model that uses `<think>` still doesn't say |
| The role `User` | Ollama folds a role's case |
| A body in zstd | aiohttp fails before any handler if a decoder's library is missing. So it did for Brotli |
| A failure out of view on a phone | The header's cause and the returned question could each take all the room. At 320 by 568 and on its side too |
| A frozen host's page looked alive | It showed a failure by reloading, which waits for ever on a frozen node |
| Text came in pairs | A frame's first half left at once, and its second on the gateway's shared tick, at any phase. That beat is now four times as fine |

In three streams each, the `openai` client's gaps were 33 and 367, 140 and 260, and 187 and 213 ms before. They are now 195 and 205, 193 and 207, and 164 and 236.
A busy gateway may wake 20 times a second for text, where it woke 5 times. That cost was not measured.

## A second tester

A tester, who was a model and wrote none of this, tried files from Chromium, ReportLab and pdfTeX, and bodies that unpack to gigabytes.

| Fault | Before | Now |
|---|---|---|
| aiohttp unpacks the rest of a refused body, and lets nothing else run meanwhile, even after a 404 | The longest wait for another request: 0.8 to 1.9 s with gzip, 4.7 to 6.7 with zstd, and **6.0 to 8.9 with 3 KB of Brotli** | 0.01 s. We unpack it, in a thread and only to the limit |
| A power, or an index | A million was `106` | `10^{6}` |
| A table's empty cell | `Pay 2000` under `Item Debit Credit` | Spaces keep the columns, and code's indentation |
| A form | A list's first choice only, codes for labels, and no entry at all if the file had lost its list of fields | As a reader sees it |
| Words that a reader struck out or highlighted | No sign | Named after the page |

A manual of 36 pages kept every word and line, with 12% more characters. It took 0.57 s where it took 0.34, in one run each.

| Of 200 files with 16 random bytes overwritten, read with other text | Before | With the syntax checked, and each stream that says it is compressed |
|---|---|---|
| Chromium's print-out | 12 | 1 |
| A form | 28 | 3 |
| ReportLab's pages, whose streams are in ASCII85 | **112** | 1 |

No rule can end that, since one changed letter can give another valid file. The stricter check refused none of our whole files, but we had only eight.

Two columns, ligatures, Chinese, Japanese, Hindi, Thai, turned text and a file with only an owner's password were read rightly. The lock file is what `make lock` writes, and the new packages have wheels for Windows, macOS and ARM64 Linux.

## What can't be seen is not sent

That tester found that text under a black box went to hosts. Now the page is drawn without its text and with it, at two pixels to a point, and a letter is sent only if that changes its place by over 40 of 255.
One rule so covers boxes, pictures, readers' marks, clipping, white on white and text off the page. A scan's text has no ink, so it was sent wherever the page under it was not blank, [and now is never sent](#scans-are-refused).

| Option | Why not |
|---|---|
| Look for filled shapes over text | Not built. Each way of hiding needs its own case, and blending decides whether a shape hides |
| Draw once, and ask whether a letter's place is blank | Not built, except for scans. A photograph or a label on the box is not blank |
| Draw all the text at once | A white `(b)(6)` on the box vouches for what is under it. So texts that overlap are drawn apart |
| Draw in grey | Loses red on a green as bright |

| What went wrong on the way | Now |
|---|---|
| Asking for ink in both halves of a letter, against tails that stick out, lost the full stops of tiny and of pale text | What is 4 pixels high or less is judged whole, and small letters need less contrast |
| In Chromium's print-out, a last `y` stuck out of its box at the side and below, and was sent | A letter beside a hidden one must show in its middle. Trimming every letter's sides instead lost a thin `r` |
| A font with no shapes for its letters draws nothing, and so escaped the refusals for fonts | Those count hidden letters too. Letters that no font on the machine can draw are marked as hidden |

That print-out lost its three hidden phrases and nothing else. It had gradients, highlights, 4 px, thin and pale letters, shadows, a watermark, Chinese, Hindi and Thai.
Two manuals from pdfTeX, of 53 pages, lost one `>`, which is off its page. A made-up scan of 20 noisy pages lost only the three lines' parts under its box. No real scanner's or OCR program's file was tried.

| Processor seconds, and MB | Before | Now |
|---|---|---|
| A manual of 36 pages | 0.77 to 0.81, 25 | 2.5 to 2.6, 52 |
| 20 scanned pages, at 300 dots to the inch | 0.63 to 0.64, 55 | 2.7 to 2.8, 77 |
| 500 pages of one line | 0.25 to 0.30, 26 | 2.3 to 2.5, 47 |
| A page 5 m square | 0.15 to 0.16, 23 | 0.22, 91 |
| 300 pages, 900,000 characters | 6.6 to 7.6, 28 | **23 to 24**, 43, with the limit lifted. It is now refused for its time |

These are the least and most of three alternating runs, on a machine with more work than cores. So the 10 s now hold under a third as many full pages. We kept that limit, since files take turns.
A page is drawn with at most 8 million pixels. One with 3,000 texts on one spot is refused for its memory.

## Lines, entries and scans

Three kinds of text escaped that rule, and each now goes by the same drawings. It took 162 more lines, where we had hoped for fewer.

| Text | Rule |
|---|---|
| A form's entry, or a comment typed on the page | A copy of the page is flattened, so that these are letters like any others. A value is sent if all its letters are seen in its place, and else what is seen there. That also stops a password, and what has scrolled out of its box |
| A tick | It may be any shape or none, so a letter is drawn in its place, and must be seen |
| A scan's | The lowest pictures are taken away, and that must change the letter's place. The page is then drawn on a colour that no paper has, so that a scan whose ink is a second layer still shows |
| Words with a line through them | In the drawing without text, something runs across the letter, with one colour above and below. The mark says just that, since a chart's grid may cross a label too |

| Tried, or thought of | Why not |
|---|---|
| Flatten the page itself | By PDFium's source, it then takes Letter for an inherited size, and hides inherited fonts |
| Draw the ticks' letters in the file itself | Every box then read as `Off`. Only a real form showed that |
| Compare a line with the letter's foot | Missed double lines through 8 px text |
| Skip a text whose letters' own places are even | Chromium draws a comma by itself, under the line, which split `1,200.50` in three |
| A scan is all that was drawn before its text | OCRmyPDF draws the text first. Not built |

| File, one of each | Change |
|---|---|
| Chromium: 50 struck phrases, of 8 to 40 px, pale, double, turned and white on black | All marked. One pale full stop between two lines counts as hidden |
| Chromium: underlines, a tight table, highlights, a fraction, 40 sentences on a photograph | None |
| Two manuals from pdfTeX, and a diagram | None |
| A tilted picture of a page, through Tesseract and through OCRmyPDF | None. With a photograph pasted on it, most covered words were sent before. Now none is, but for a letter at the edge and a line whose lower half shows |
| ReportLab's form of 11 fields, and pypdf's edits of it | Only the covered, scrolled and starred entries. A typed comment without an appearance, which PDFium shows as an empty box, is hidden too |

In three alternating runs, the manual of 36 pages took 1.5 to 1.7 s where it took 1.2 to 1.5. The page with the photograph took 0.5 to 0.6 s where it took 0.3 to 0.4.

**Left at first: a pattern that is painted into the scan's own picture.** Such a file is built just as OCRmyPDF builds an honest one. Telling them apart means recognising the letters again, which needs an OCR engine.
For that reason a line that was drawn on the paper is not told either: the text is what the file's OCR made of it.

**Damage.** An encrypted file's streams are now checked in a decrypted copy. Of 200 copies with 16 random bytes overwritten, 132 were read with other text, and now 1. With objects packed in streams, it was 149, and is 0.
Our first check refused such a file whole, since PDFium also decrypts its table of objects, which never is encrypted.
What is left is a limit of the format. If `/Contents` becomes `/Contants`, the file is a valid PDF with a blank page and a key that readers must ignore, and viewers show just that.

## A tester's findings

A model made about 30 small files with Chromium, Typst, groff, Ghostscript, ReportLab, fpdf2, MuPDF, pypdf and Matplotlib, and read what the gateway made of them. It tried no scans, and no office program's files.
Filled forms, files under AES, unbroken lines and covered words were read rightly.

| Found | Cause | Now |
|---|---|---|
| **On a turned page, lines came last first, or a table's columns or a line's words were reversed,** with no mark. Half of the 16 ways to turn text and page did so | PDFium sorts a line's pieces from the left of the page as shown | The text is taken with the page turned so that most letters are upright. If others then run down or backwards, the model is told |
| Typst's links were sent as readers' comments, with their addresses | A link's description was taken for a comment | Left out |
| A bar over a small letter, as in a mean, was a line through it | Lines counted up to 0.54 of the font's size | Up to 0.45 for a small letter |
| A dotted or dashed line marks a few letters, or none | A line must cross a letter at three places | [Marked](#dots-and-dashes) |
| Ruled paper, a grid or a shadow can count as a line. A field that cuts off its letters' lower halves hides them | As designed, and marked | Left |

Our first fix for turned pages reversed text whose font has a negative size. It also asked every letter for its angle, which made 29 full pages take 4.7 to 5.6 s of processor time, and not 4.1 to 4.2.
Asking every fifth, they take 3.2 to 3.5 s against 3.1 to 3.5, in three alternating runs. So under five turned letters may go unmarked.

## Scans are refused

The exception for inkless text was the only way in which words that no one can see reached a host. Someone who blurs a name in a scan has every reason to think that it is gone.

| Option | Outcome |
|---|---|
| Draw the OCR's letters, and compare them with the picture | Not built. Its font and places only roughly fit the scan's, so any threshold guesses, and a mosaic keeps the shape of a word |
| Recognise the letters again | Not built. It needs an OCR engine in every gateway, whose own errors would hide true words |
| Send it, with a mark | The host has read it all the same |
| **Inkless text is hidden like any other, so such a page is refused as a scan** | One rule, and about 50 lines fewer |

**The price is that no scanned PDF is read,** as none was in 0.6.0. Tesseract's and OCRmyPDF's files are both refused now, with the remedy: have OCR save plain text, which its user can see.
Letters that are drawn as outlines under an invisible copy go the same way.

## Dots and dashes

Making each path's dashes solid would take three lines, but dots are often shapes of their own. So the drawing is cut down at 20 places in a font size, and a letter is crossed if it stands in a row of two or more short marks.
A gap may be 0.7 of the size, and a mark 1.5. Longer marks don't count, or a letter that stands between two struck words would pass for a gap. A cut with several marks is a tint, and ends the row.

| One file of each, from Chromium | Before | Now |
|---|---|---|
| 30 lines with a dashed or dotted phrase and digit, of 9 to 40 px in three fonts | Parts, or nothing | All marked, and nothing else |
| 15 with wavy ones | | 14. At 9 px, one misses four of a phrase's letters |
| Dotted underlines and borders, gradients, tints of dots, and a photograph | No mark | No mark |
| Slanted hatching behind the text | Some letters marked | More of them |
| Seconds for 16,000 letters on a gradient, on a photograph, and underlined (one run, busy machine) | 1.1, 1.1, 5.4 | **2.6, 3.2,** 6.9 |
| ... for a manual of 36 pages, whose text is unchanged | 1.7 | 1.7 |

Dots that are further apart than a gap still count as no line.

**A tester's findings.** A model that wrote neither rule read 45 TeX manuals with the code before and after. It also made files with Chromium, LibreOffice, pdfLaTeX, Ghostscript and Tesseract.

- No manual was newly refused, or had more hidden text. Reading them took 12% longer (one run).
- Every whole, double, dashed, dotted and wavy strike was marked whole. Dotted leaders and borders, fractions and dotted paper brought no mark.
- New wrong marks: four letters in two manuals' drawings, a subscript that a dotted underline crosses, and a chart's label on a dashed grid line.
- LibreOffice's strikes with `/` or `X`, and LaTeX's `\xout`, are letters. They are sent beside the words, with no mark, as before.
- Tesseract's scan was refused, and black on black was left out.

## Two scripts that fail are no bugs

- `own_system_prompt_is_read_for_every_chat` needs its argument. With `gateway.cache=own`, later chats hit 5,952 of about 6,000 tokens. The default doesn't link a user's chats.
- `one_picture_ends_a_conversation_for_good` asks for a note in an old picture's place, which [was decided against](the-apps-people-have.md#pictures).
