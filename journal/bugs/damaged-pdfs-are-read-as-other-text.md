# Some damaged PDFs were read as other text

Status: partly fixed

A tester, a model, found it before 0.7.0, and its test was then deleted.

**How it showed.** Of 200 files with 16 random bytes overwritten, 1 to 3 were read with other text. Looking again, we found that a file which is cut off early in an update was read as its earlier version.

**Cause.** Noise passed as a name or a comment, a stream without its end swallowed the next object, and whatever followed the last `%%EOF` was ignored.

**Fix.** All three are refused. Names and comments may still have UTF-8 or three stray bytes, and fonts' and colours' names anything.

| Read as other text | Before, of 1,000 | Now, of 3,000 |
|---|---|---|
| Chromium | 2 | 0 |
| LibreOffice | 0 | 0 |
| Typst | 3 | 0 |
| ReportLab's pages | 8 | 0 |
| ReportLab's form | 18 | 2 |
| ReportLab's pages, uncompressed | 674 | Not tried again |

The form's two are inside strings. Any bytes make a valid string, so that file is one that a program could have written, and it is read as a viewer shows it.

Streams that are not compressed have no checksum. So those that draw text must now be ASCII or UTF-8 outside their strings, whose brackets must match. Of 2,000 such pages with noise, 523 were read as other text.
In three runs, 2, 0 and 1 are now. Those that we looked at had noise that made or lengthened a string. A stream with a picture inside it is not checked.
The file's own laxer syntax was tried first, and let noise pass as a font's name. None of 2,372 sound streams from TeX, Chromium, LibreOffice and Typst breaks the rule.

**Cost.** A sound file with other raw bytes in a name is refused. None of 40 TeX manuals was.

**Test.** `test_damage_to_a_file_s_structure_loses_no_text_unnoticed` is back as it was. `test_a_file_with_16_bytes_of_noise_is_refused_or_read_as_it_was` tries 4,000 files, and `test_noise_among_operators_that_are_not_compressed_is_refused` each place in a stream.
