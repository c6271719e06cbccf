# New chat left the conversation of a tab that had crashed

Status: fixed

A tester, a model, gave this as a lead from reading the code. It has no script.

**How it showed.** After a crash and a reload, New chat erased the conversation under the tab's new name. The copy under its old name stayed in the
gateway's memory for 12 hours.

**Cause.** A page that crashes can't note that it has closed, so its storage looks like that of a duplicate, which must leave the original's chat alone.

**Fix.** A tab that comes back by a reload, or that the browser says it discarded, takes the old name for its own. If that is ever wrong, the original
notices within a round that its copy is gone, and saves it again.

**Test.** `test_a_new_chat_erases_what_was_kept_before_the_tab_crashed`, in three browsers. It imitates the crash by keeping the page from writing its storage.

**Limit.** A session that is restored after the whole browser has crashed can't be told from a duplicate, so that copy waits for its 12 hours.
