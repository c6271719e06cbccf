# A new greeting erased an old chat's readers

Status: fixed

Found by an independent tester, a model, with the script `new_greeting_erases_an_old_chats_readers`. [A fix](new_chat_is_refused_for_an_old_greeting.md) brought it, and no release had it.

**How it showed.** With the entries cut off, a new chat opened as older ones had. Of 24 second questions that were then sent again, 5 went through a standby whose host had read them.

**Cause and fix.** The new chat's answer deleted the record under that first exchange. That change was undone.

**Test.** `test_no_reader_of_a_second_question_carries_it_when_it_is_sent_again`, which fails with the change. The script holds. The tester's form of the test compared recorded carriers,
which include the new chat's even if nothing is sent. It now compares the entries of the paths that are opened. It also requires a refusal, since the only relay left is a reader's.
