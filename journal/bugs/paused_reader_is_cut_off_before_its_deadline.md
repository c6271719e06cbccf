# A paused reader was cut off before its deadline

Status: fixed

Script: `paused_reader_is_cut_off_before_its_deadline`. Found by an independent tester, a model, whose part was suspected wrong answers and leaks.

**How it showed.** A client with 900 s to spare stopped reading for 305 s. It got a fifth of the text and no error event, and the query
was listed as complete.

**Cause.** Each write waited a fixed 300 s, and the list recorded the query's ending, not the delivery's.

**Fix.** A stream waits for its reader until the query fails or is overdue. The error event is then put behind what is buffered, and waits
for an hour. A whole reply waits for an hour too, or for its deadline. An answer whose end was never written is listed as failed or cancelled.

**What didn't work.** My plan was a short timeout around each wait for the reader, in a loop. But aiohttp keeps the cancelled future, so the
next wait would fail at once. There is one wait, watched from outside.

**Test.** `tests/gateway/api/test_delivery.py`.

**Cost.** A stalled client holds its socket and its answer for longer. One that comes back over an hour after its deadline finds only a
dropped connection.
