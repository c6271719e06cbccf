# The page refuses a key that is not ASCII

Status: fixed

This is P5. An independent tester, a model, found it in a browser on a default `devnet`.

**How it showed.** With `api_key = "pässwort"` curl worked, and the page said "Please match the requested format".

**Cause.** The form allowed only ASCII, because a script can't put just any text in a header.

**Fix.** The page percent-encodes the key, and a node accepts a bearer key as it is or decoded.

**What failed.** We first sent the key's UTF-8 bytes, one to a character. That passed in Chromium and Firefox. In WebKit the gateway refused it.

**Test.** `test_a_conversation_goes_on_after_a_reload_and_none_of_it_is_in_the_browser_s_storage`, with that key, in Chromium, Firefox and WebKit.
