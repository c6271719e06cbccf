# The terminal chat cut a long paste while its output was piped

Status: fixed

A tester, a model, whose part was the clients, found it with the script `terminal_chat_with_its_output_piped_cuts_a_long_question`.

**How it showed.** Under `hearthnet chat | tee log`, a paste of 10,000 bytes was asked as its first 4,095, and answered with no warning.

**Cause.** Python's `input` uses readline only if standard output is a terminal. Otherwise the terminal stays in line mode, where Linux drops the rest of a line. The same befell a paste that was made while an answer was still coming.

**Fix.** Standard output points at the terminal while a line is read, and the terminal stays out of line mode for the whole conversation. We didn't refuse lines of exactly that length instead, since it differs between systems.

A Python that was built without readline still has line mode, since nothing else would let its user edit a line.

**Test.** `test_a_long_paste_is_asked_whole_though_the_answers_are_piped`, on a real terminal device.
