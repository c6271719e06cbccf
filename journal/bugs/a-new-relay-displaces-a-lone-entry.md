# A new relay displaces a lone entry, and strands conversations

*Its fix was replaced by [two sides](../two-sides.md).*

Status: fixed

K72. Found by an independent tester, a model, by reading [the rule for entries](../one-rule-for-paths.md). It was shown in simulated time.

**How it shows.** Among five people, one person's relay expires while their host goes on, and reads a user's conversation. The relay returns, and is first in that user's order.
The conversation is then refused as `no_entry` from about two minutes on. The refusal says that its entry is gone, though that relay is up. A host's owner who adds a relay can do the same.

**Cause.** The secret order alone picks the entry, and standbys carry only while no entry works. Nothing leaks, since the conversation remembers its readers.

**Fix.** Keeping the old entry for everything would favour relays that never leave, as colluders don't. So it carries only the conversations that no present entry may, as
[a detour](../who-has-read.md). It is dialled when one needs it, and let go two minutes later.

**Cost.** That turn waits for the dial. The old entry's operator reads nothing meanwhile, which leaves five people three readers.

**Test.** `tests/overlay/test_choice.py::test_a_conversation_goes_on_when_its_readers_new_relay_displaces_a_lone_entry`.
