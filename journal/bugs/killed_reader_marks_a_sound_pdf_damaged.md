# A killed reader had a sound PDF refused as damaged

Status: fixed

A tester, a model, found it under load and faults.

**How it showed.** After one SIGKILL of the process that read it, a file got 400 each time that it was sent.

**Cause.** Any exit status was taken for the file's fault, and kept.

**Fix.** Only the reader's own report, a crash or its limit on time is kept. That limit now sends a signal of its own. After any other ending the file is read once more, and then gets 503.

**Cost.** None was seen.

**Test.** `test_a_killed_reader_says_nothing_of_its_file`. The script holds.
