# A failed edit loses the conversation

[A list of chats](../the-chat-page.md#a-list-of-chats) has replaced this design, which is that of commit `25a1af8b`.

Status: fixed

This is P4. An independent tester, a model, found it in a browser on a default `devnet`.

**How it showed.** The first of five turns was edited while the network was halted. Regenerate and then Undo gave back only the empty failed turn.

**Cause.** The page had one Undo, and every question overwrote it, even where the edit before had got nothing in exchange. A new question or a reload
lost the turns just as well.

**Fix.** Replaced turns keep their Undo until a complete answer stands in their place. Until then they are saved with the conversation. Those that New
chat ended are not saved, since that button promises to erase them.

**Test.** `test_turns_that_a_failed_edit_replaced_can_still_be_brought_back`, with each of the three ways, in Chromium, Firefox and WebKit.

**Cost.** Until an edit is answered, the turns before it are saved twice, which counts towards the limit of 8 MiB.
