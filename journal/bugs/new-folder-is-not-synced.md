# The name of a new folder of keys was not synced

Status: fixed

Found by a model that read the code against the documents of POSIX and macOS.

**How it showed.** It was not seen. A power cut soon after a first start could lose the folder, with keys whose card had been
sent.

**Cause.** `make_folder` did not sync the parent, and on macOS `fsync` stops at the drive's cache.

**Fix.** Each new folder's parent is synced. On macOS files and folders also get `F_FULLFSYNC`, which has not been run there.

**Test.** `test_the_names_of_new_folders_are_synced` in `tests/node/test_failed_starts.py`.
