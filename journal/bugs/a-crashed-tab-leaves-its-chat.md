# New chat left the conversation of a tab that had crashed

Status: fixed

A tester, a model, gave this as a lead from reading the code. It has no script.

**How it showed.** After a crash and a reload, New chat erased the conversation under the tab's new name. The copy under its old name stayed in the
gateway's memory for 12 hours.

**Cause.** A page that crashes can't note that it has closed, so its storage looks like that of a duplicate, which must leave the original's chat alone.

**Fix.** A tab that comes back by a reload, or that the browser says it discarded, takes the old name for its own. If that is ever wrong, the original
notices within a round that its copy is gone, and saves it again.

**Test.** `test_a_new_chat_erases_what_was_kept_before_the_tab_crashed`, in three browsers. It imitates the crash by keeping the page from writing its storage.

**A whole browser's crash.** A restored session need not come back by a reload, so its storage and its start are those of a duplicate, and at first we left its copy for the 12 hours.
But a duplicate has an original. The page now asks the other tabs, over a `BroadcastChannel`, and takes the old name unless one claims it. Web Locks would need https off loopback.
`test_a_new_chat_erases_what_was_kept_before_the_browser_crashed` failed in all three browsers, again with the crash imitated. The test after it checks that an original is left alone.

**Cost.** A discarded tab can't answer. If it is duplicated, New chat in the duplicate ends both, as it does for a tab that has left the page.
