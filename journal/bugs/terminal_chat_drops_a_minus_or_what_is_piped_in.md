# The terminal chat dropped a minus, or what was piped in

Status: fixed

A tester, a model, whose part was the clients, found it with the script `terminal_chat_drops_a_minus_or_what_is_piped_in`.

**How it showed.** `hearthnet chat What is 25 - 13` asked "What is 25 13". And with a file piped in but no `-`, only the question was sent, so the model made the file's content up. Neither brought a word.

**Cause.** Every `-` among the words stood for standard input, and that was read only if there was one.

**Fix.** Only a first or last `-` stands for it. If standard input is a pipe or a file and is not sent, the command says so. We don't read it unasked, since that would swallow the input of a shell loop that calls the command.

**Test.** `test_a_minus_among_the_words_is_sent_and_input_that_is_not_sent_is_named`.

**A tester of the fix,** a model, found with `terminal_chat_fixes_miss_other_kinds_of_input` that a closed standard input now crashed it, that a socket brought no note, and that a read-only terminal showed nothing that was typed. Those are fixed.
A first `--` among unquoted words is still taken as the end of the options, as by any command.
