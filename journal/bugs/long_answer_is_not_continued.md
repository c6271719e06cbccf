# No host could continue a long answer

Status: fixed

Script: `long_answer_is_not_continued`. Found by an independent tester, a model, whose part was the query path.

**How it showed.** A host died after 45,000 tokens. Each next one accepted, was ended as late after 39 s, and was
complained of.

**Cause.** The longest wait that a gateway believes followed from the prompt alone, and left out the text that the host
is given to continue.

**Fix.** It counts both. The script's answer is continued.

**Test.** `test_a_host_gets_the_time_to_read_the_long_answer_that_it_continues`.

**Cost.** A staller that is asked to continue an answer can hold it for as long as the reading should take.
