# Options in a question that wraps lost their marks

Status: partly fixed

A tester, a model, found it in commit e42f6747, which brought it.

**How it showed.** A question of two lines ended with "Underline all that apply: asthma, diabetes, epilepsy." It read the same whether one was underlined or none.

**Cause.** It ends in a full stop, so the underline passed for stress in a sentence.

**Fix.** A whole item of a list that follows a label keeps its mark.

**What is left.** Choices that fill a ruled table's first and third columns pass for headings, and options on two lines with no stop can pass for prose. Needless marks fall on bold questions over paragraphs, on formulas' italic letters and on a slide's bold words, which can part a sign from its number.
The tester judged the reader better than before these marks, but not by much. Each of five rounds of rules for telling a choice from stress has brought a new miss.

**Test.** `test_a_listed_option_keeps_its_mark_in_a_question_that_wraps`.
