# Damaged weights were never mended

Status: fixed

It has no script. A tester, a model, saw each half once.

**How it showed.** A host whose converted weights were truncated refused to start for good, and told its owner to set `weights`. A truncated download ended in a
traceback from the checkpoint's parser.

**Cause.** A converted file counted as made if it existed, and was renamed into place without a sync, so a power cut could leave it short. Nothing ever looked at a
download again.

**Fix.** When the weights prove wrong or can't be parsed, there is one more pass. It fetches again only those files that differ from the hash by which the hub's client
names them, and converts anew under the file's lock. Fetching everything again would have been simpler, but a wrong digest on the ledger would then cost gigabytes at each
retry. An owner's own files are named in the error and left alone. The converted file is synced before it is renamed.

**Tests.** `tests/models/llama/test_damaged_files.py`, where four of five failed before.

**Cost.** A model whose digest is really wrong is hashed and converted once more at each try. Where the client has no symbolic links, a damaged download gets the error
and is not fetched again.
