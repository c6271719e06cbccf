# Going back to the chat page lost later turns

[A list of chats](../the-chat-page.md#a-list-of-chats) has replaced this design, which is that of commit `25a1af8b`.

Status: fixed

A tester, a model, gave this as a lead from reading the code. It has no script.

**How it showed.** A user asks, opens the page again in the same tab, asks again, and goes back. WebKit showed only the first turn, and the page saved that as the tab's conversation.
Chromium and Firefox did not show it in our runs.

**Cause.** A page that returned from the back/forward cache took what it held for the newest.

**Fix.** It notes the name of the tab's conversation as it is left. If that has changed, a later visit has saved under its own, so it saves nothing and reloads.

**Test.** `test_a_page_that_the_browser_brings_back_does_not_undo_later_turns`, in three browsers.
