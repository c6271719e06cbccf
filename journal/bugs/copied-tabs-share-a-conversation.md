# Two tabs share one conversation

Status: fixed

This is P6. An independent tester, a model, found it in a browser on a default `devnet`.

**How it showed.** A tab was copied while it showed another page. Both went back to the chat, and a reload of one showed the other's conversation.

**Cause.** A copy was known by a mark that says the page is open. A tab that is away has no such mark, so both kept one name.

**Fix.** Only a reload keeps the name. Any other arrival, also from the browser's cache of pages, copies the conversation to a new name. The earlier
names stay for a tab that has yet to return, and New chat erases them all.

**Considered.** A conditional write would notice the second writer only at the next write, which is after the reload that shows the wrong text. A new
name at every reload would fill the gateway's 32 MiB with copies.

**Test.** `test_a_tab_that_was_duplicated_while_away_from_the_chat_goes_its_own_way`, in Chromium, Firefox and WebKit.

**What that broke.** A reviewer read that each return to the page left another whole copy in the gateway's 32 MiB, and the oldest entry makes room,
which may be another tab's only copy. What a tab leaves behind now moves to 8 MiB of its own. The test is
`test_a_tab_that_comes_and_goes_pushes_out_no_other_tabs_conversation`.

**Cost.** A copy that is still away when the other tab begins a new chat, or when those 8 MiB have turned over, is told that its conversation is lost.
