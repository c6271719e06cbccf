# A clock in a short first message redrew the sharing lot

Status: partly fixed

Script `a_clock_redraws_the_sharing_lot`. Found by an independent tester, a model. 0.3.0's lot had the same flaw.

**How it showed.** An application sent the time as one system message, and its rules, with the user's code, as the next. After 60 chats each, a stranger read the codes of 6 or 7 users in 8, not one in 16.

**Cause.** The lot was drawn for a min-hash of the first message, however short. Nearly every shingle of a short one holds the field, so each minute was a new draw. A changing schema did the same.

**Fix.** If a schema, short tools or a short message come before the first shared part, a gateway must also win a lot for that part's own text. So no prompt is drawn that wasn't before.

| Option | Why not |
|---|---|
| Draw for the part's own text alone | It moves the leak. A code in a short first message would get a new draw with each document after it |
| One draw for a gateway, for all parts | No text could redraw it, but all of a drawn gateway's requests would carry a lasting mark |

**Cost.** Such prompts are shared by one gateway in 256, so they need hundreds of users before they hit. That includes a document after a short, fixed system message. We didn't measure it.

**Test.** `tests/routing/test_redrawn_lots.py` varies five kinds of text 60 times, and counts the gateways that ever draw. Three kinds failed before.

**Still open.** A first part of 256 bytes or more that changes is a new draw for all that follows, and so is a change in both of two lots' texts. A stranger must know the changing text.
A lot for every part would end the first, and nearly all sharing of prompts with several parts:
`tests/routing/test_redrawn_lots.py::test_a_long_first_part_that_varies_does_not_expose_the_part_after_it`.
The second exposes a fifth of gateways in 60 chats: `test_a_note_with_a_clock_is_not_exposed_by_the_documents_after_it`. Both tests are expected to fail.
