# Short system messages were shared

Status: fixed

Script `short_system_messages_are_shared`. Found by an independent tester, a model.

**How it showed.** A second gateway hit 192 tokens of eight system messages of 100 bytes, where the manual promised 256 bytes or more.

**Cause.** The cache measured a part from the end of the last one that it had shared, so skipped messages added up, with the request's header.

**Fix.** The outline lists as parts only tools and messages that are long enough by themselves. So short ones no longer place a prompt or reach the bulletin either.
Dropping them from the outline altogether would have been wrong: a gateway would have taken an application's short messages for the user's own text, and
linked conversations by them. The script holds with every gateway drawing the lot.

**Test.** `tests/models/test_outline.py::test_short_system_messages_are_not_shared_however_many_there_are`.

**Cost.** Such messages are read again. One that stands before a long part is still within that part, since a model's state covers all the text before it.
