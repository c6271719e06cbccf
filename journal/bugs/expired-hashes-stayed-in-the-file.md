# Expired hashes could stay in a gateway's file

Status: fixed

A tester, a model, found it by reading. It has no script, and no release had it.

**How it showed.** A gateway deletes its hashes of a conversation after a week. Where SQLite is built without `secure_delete`, their bytes stayed in the file, for a thief to read. Debian's build has it, which hid this from our tests.

**Fix.** Every store turns it on. Under other builds, deleting now writes as much as under Debian's.

**Test.** `test_what_is_deleted_leaves_the_file_whatever_sqlites_default` failed before.
