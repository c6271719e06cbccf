# An entry sees a listed text's length when jurors are sent it

Status: open

A tester, a model, found it by recording a simulated gateway's uploads, among 20 hosts.

**How it shows.** A slot is not sent its listed text. Short chats after system prompts of 1,000 to 5,000 tokens all left as 1 KB, in 240 of 240 tries. With tools, jurors check every answer, and each is sent the whole prompt.
That showed its length to within 12% in 80 of 80 tries. Any host can fetch the listed texts, so an entry can narrow the application to those of that length.
Any other audit shows the same, as does a host that is no slot or has lost the text. 0.4.0 showed every first prompt's length, but published no texts to compare it with.

**Cause.** Jurors are drawn without regard to the text, and don't hold it.

**A way to fix it.** A juror could fetch the text from its holders. That adds a round trip to a first held answer, and tells those holders who the readers are. It has not been tried.

**Test.** `tests/lab/test_known_leaks.py::test_an_entry_does_not_see_the_length_of_a_listed_text_with_tools` is expected to fail.
