# Invisible characters hid a `www.` link

Status: fixed

A tester, a model, found this by fuzzing, before 0.5.0.

**How it showed.** `www.` with a zero-width space or a soft hyphen in it streamed unchecked. A client that drops those would see a link. `://` was held when split so.

**Fix.** An invisible character after a `w` is held too.

**Left.** `<br>` can still split it, for a client that strips tags and joins what is left. Holding every `w<br>` would hold ordinary tables, and a bare name streams anyway.

**Test.** `test_so_is_one_that_appears_once_invisible_characters_are_dropped`.
