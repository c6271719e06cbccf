# A clock in a short first message redrew the sharing lot

Status: fixed

Script `a_clock_redraws_the_sharing_lot`. Found by an independent tester, a model. 0.3.0's lot had the same flaw.

**How it showed.** An application sent the time as one system message, and its rules, with the user's code, as the next. After 60 chats each, a stranger read the codes of 6 or 7 users in 8, not one in 16.

**Cause.** The lot was drawn for a min-hash of the first message, however short. Nearly every shingle of a short one holds the field, so each minute was a new draw. A changing schema did the same.

**First fix.** If a schema, short tools or a short message come before the first shared part, a gateway must also win a lot for that part's own text. So no prompt is drawn that wasn't before.

| Option | Why not |
|---|---|
| Draw for the part's own text alone | It moves the leak. A code in a short first message would get a new draw with each document after it |
| One draw for a gateway, for all parts | No text could redraw it, but all of a drawn gateway's requests would carry a lasting mark |

**Cost.** Such prompts are shared by one gateway in 256, so they need hundreds of users before they hit. That includes a document after a short, fixed system message. We didn't measure it.

**Test.** `tests/routing/test_redrawn_lots.py` varies five kinds of text 60 times, and counts the gateways that ever draw. Three kinds failed before.

**What that left.** A first part of 256 bytes or more that changed was a new draw for all that followed, and so was a change in both of two lots' texts. The second exposed a fifth of gateways in 60 chats.

**Fix.** The second option after all, with [listed texts](../listed-texts.md): a gateway draws once. Only first turns carry the mark. Both cases are in the same file of tests.
