# The chat page

The page was tested in Chromium alone, and didn't work at all in Firefox: `sessionStorage.key` is a method. It also lost conversations
in silence, in four ways. They had one cause: saving was fire and forget, so the page never knew what the gateway held.

## Keeping a conversation

| Option | |
|---|---|
| The browser's storage | Survives everything, but browsers write it to disk |
| That, encrypted with a key in the gateway's memory | Lost at a restart just the same, and `crypto.subtle` is missing over plain HTTP beyond loopback |
| **The gateway's memory, with a count of changes in the tab's storage** | The count shows after a reload what is missing |

The open tab is the master copy. It asks with each refresh whether the gateway still has its copy, saves again if not, and warns while it can't.
It saves five times a second during an answer. A last save on leaving would be exact, but browsers cap such a request at 64 KB.

After conversations in all three engines, the 241 files of their profiles held none of the text, in UTF-8 or UTF-16. Compressed files were not unpacked.

## A list of chats

Up to 0.6.0 a tab had one chat, and one slot for Undo. [Three](bugs/failed-edit-loses-the-conversation.md) [rounds](bugs/the-chat-page-lost-text.md) [of fixes](bugs/a-page-from-the-cache-undoes-later-turns.md)
added rules about what may overwrite that slot, and a tester, a model, still lost a chat: finish one, press New chat, stop the next answer, and press New chat and Undo. A reload dropped
what Redo held. A full gateway also dropped its oldest chat, whose tab learnt that only at a reload.

Two tabs were kept apart by guessing which was a copy. That took a mark in the tab's storage, the kind of navigation, a broadcast to find the original, a new name at each return,
and a second cache in the gateway for the names left behind.

| Option | |
|---|---|
| More slots | Any number runs out |
| Each tab keeps its whole list under one name | The smallest change. But every save sends every chat, closing a tab loses them all, and the guessing stays. Not built |
| The gateway lists its chats | Whoever can use a gateway could then read all its users' chats. Not built |
| **The browser lists random names, and the gateway holds each chat with a version** | Chosen |

Nothing is overwritten now. An edit or a regeneration begins a new chat, so a chat's turns are only added to. A save names the version that it replaces, and the gateway refuses it if it holds another.
The page then takes the gateway's copy if that has all of its own turns, and otherwise goes on under a new name. That one rule covers duplicated tabs, crashes and the back button.

- Counting changes to tell which copy is newer fails after a restart: a stale tab can give its copy back first, and then be typed in. So the turns themselves are compared.
- An audit's result makes no new version. If it did, two tabs that merely show a chat would part it.
- A chat that a restart lost stays on the list, unseen. Taking it off would look like a deletion to a background tab that still holds it.

**Cost.** The browser's disk has one random name and a count for each chat. Whoever next uses that browser can read its chats for 12 hours, where before they had to reopen the tab.
Each regeneration adds a row. Chats still end when a gateway stops with no page open, since no prompt may reach a disk. The page then says how many were lost.

**What a tester found.** A tester, a model, lost text in three ways that the list had brought. Each needs a tab with an older copy, as a background tab has.

- Emptying a draft removed its chat, though another tab had sent that draft and got an answer. Leaving an empty chat did the same. The page now removes a chat by itself only if the browser's list counts no later change,
  and a tab that is behind that count takes a new name at its first keystroke.
- After a restart, an older copy with the same turns replaced unsent text. A copy must now have all the turns, and no fewer changes.

In Chromium and Firefox, chats outlasted a restart of the browser, another profile saw none of them, and markup in the list stayed text. From the code alone: clearing the site's data counts as deleting every chat.

## What is sent, and what is lost

A tester of 0.7.0, a model, [found](bugs/the-chat-page-mislays-attachments-and-drafts.md) files that were on screen and not sent, and losses with no true warning.
The rule is now that all that is shown is sent, unless its own turn says otherwise, and that no notice takes the place of another.

| For a question whose answer doesn't stand | |
|---|---|
| Leave it out, and say so | True, but "be briefer" after Stop then reaches the model without the document |
| Send it only if it has an attachment | Earlier releases' chats don't record that, and a paste is no different |
| Send it as a message of its own | Some templates refuse two users' turns in a row |
| Join even a failed one to the next | One that failed for its length would fail every later turn. It also comes back to the message box, as if never sent |
| **Join it to the next, unless it failed** | Chosen. The same question twice in a row is sent once |

**Cost.** Stop no longer takes a question back: Edit does. A draft of up to 8 MiB is sent to the gateway whole at each change.

| When to count losses | |
|---|---|
| At the first load | Missed what a restart took while the tab was hidden |
| At every refresh | Another tab lists a change before it saves it, so each keystroke there could look lost |
| Also list what the gateway has confirmed | Exact, but it doubles what is on the browser's disk, and pages of 0.7.0 wouldn't write it. Not built |
| **After an outage, or 4 s out of touch** | Chosen. The notice goes if another tab brings the changes after all |

A chat that is wholly lost is counted and not named, since its title would have to be on the browser's disk. A chat that another tab holds, and that a full gateway refuses, is called lost until there is room.

| After a loss | |
|---|---|
| Lower the list's count to what is left | Built first. The loss is told once, but an older copy then passes for the latest, and [overwrote a sleeping tab's text](bugs/the-chat-page-mislays-attachments-and-drafts.md#a-tester-of-the-later-fixes) |
| Never lower it, and note nothing | Each reload tells the loss again. A lone tab that missed one keystroke gets a second chat, and blames another tab. Not built |
| Let the tab with the highest count overwrite the older copy | No second row, but two tabs can reach one count at once. Not built |
| Keep the count, and give what is left a new name at its first change | Built second. It deleted the gateway's only copy before the new one was saved, and a sleeping tab brought a deleted chat back |
| **Keep the count and the name, and record the lost counts as a gap** | Chosen, and written by the tester of the second. A tab that wakes with a count in a gap goes on under a new name |

**Cost.** The browser's disk has a second count for each chat that has had a loss. If a tab brings the changes back after an older copy was saved, both versions are listed.

## Markdown

An [earlier page](three-apis-one-rule.md) rejected libraries, because HTML needs a sanitiser and a hole in the content policy. That
overlooked that markdown-it gives its tokens. Building elements from them needs neither, and the policy still forbids HTML from strings.

- A library alone doesn't cure `2*3*4`, which CommonMark also shows as 234. Emphasis that opens straight after a letter or digit keeps its stars.
- A low `maxNesting` looked like the safe choice, and silently dropped the text of a list past its ninth level. Text that is too deep is now shown raw.
- References are off, since addresses are shown and one could be repeated thousands of times.
- Seven hostile texts of 100 to 300 KB took 0.5 s at most to build in Chromium.

A 1.5 MB paste took 14 s, with the text laid out in the composer, in the turn, and in the composer again. A turn now shows 20,000 characters.

## Three engines

Playwright drives only its own builds of Firefox and WebKit. Selenium needs geckodriver, which Debian 12 lacks. But Firefox takes WebDriver's
commands on a plain socket, so `tests/browsers.py` sends the same nine to all three. The flows take about 13 s in each. Checks that need
network events or the clipboard stay on Playwright and Chromium. The WebKit is WebKitGTK: Safari itself is untested.
