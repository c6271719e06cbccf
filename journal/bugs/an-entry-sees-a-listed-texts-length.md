# An entry sees a listed text's length

Status: partly fixed

A tester, a model, found it by recording a simulated gateway's uploads, among 20 hosts.

**How it showed.** A slot is not sent its listed text. Short chats after system prompts of 1,000 to 5,000 tokens all left as 1 KB, in 240 of 240 tries. With tools, jurors check every answer, and each was sent the whole prompt.
That showed its length to within 12% in 80 of 80 tries. Any host can fetch the listed texts, so an entry can narrow the application to those of that length.
Any other audit showed the same. 0.4.0 showed every first prompt's length, but published no texts to compare it with.

**Cause.** Jurors are drawn without regard to the text, and didn't hold it.

**Fix.** No hearing carries a listed text, nor does any prompt with tools. Whoever lacks it [fetches it from its holders](../what-jurors-keep.md#listed-texts).

**What is left.** A prompt without tools is still sent whole to a host that is no slot, as when its slots are full or its conversation moves. That host could fetch the text too. But those are the slowest
queries already, a fetch adds about 0.3 s, and a staller could claim to be fetching for 4 s. The text is also sent to a reader who says that no holder gave it.

**Tests.** `tests/audit/test_borrowed.py`. `tests/lab/test_known_leaks.py::test_an_entry_does_not_see_the_length_of_a_listed_text_when_its_slots_are_full` is expected to fail.
