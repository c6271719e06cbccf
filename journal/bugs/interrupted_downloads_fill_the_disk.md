# Interrupted downloads filled the disk

Status: fixed

A tester, a model, found it in 0.5.0. Its script is `interrupted_downloads_fill_the_disk`.

**How it showed.** Four stops left 1.20 GB under a `disk_gb` of 0.5, and a file of 0.27 GB took 1.07 GB of downloads.

**Cause.** We took the hub's client to resume. It writes to a random name, and deletes that only if the process lives.

**Fix.** A download has one part with a fixed name. It is resumed, counted by `disk_gb`, and deleted with its model. A resumed file is checked against its hash. Parts that the client abandoned go at the next use of their repository. See [the design](../downloads-that-can-be-stopped.md).

**Cost.** A file comes over one connection, where Xet used several. That was not timed. A single file of over 50 GB is still left to Xet, and is not resumed.

**Test.** `test_a_broken_off_download_is_counted_once_and_resumed`, like the three after it, fails without the fix. In the script, the caches hold 0.42 GB after 0.27 GB of downloads.
