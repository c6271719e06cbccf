# A reload misreports an answer

Status: fixed

These are P7 and P8. An independent tester, a model, found them in a browser on a default `devnet`.

**How it showed.** A reload in mid-answer warned of lost changes, though none was lost. A reload within 0.2 s of an answer's end marked it as cut off.

**Cause.** Browsers break off the stream before the page goes. The page counted that failure as a change, which it could no longer save. And the last
save of an answer waited out the pause between saves.

**Fix.** An ending that is not complete is saved but not counted, since without it the answer comes back as cut off anyway. A counted change ends the
pause, and an answer is shown as complete only once the gateway has it. Ending the pause alone would still leave a window of one request.

**Tests.** `test_a_reload_in_mid_answer_keeps_the_text_shown`, which had never looked at the notice, and
`test_an_answer_that_was_shown_as_complete_is_so_after_a_reload_at_that_moment`, in Chromium, Firefox and WebKit.

**Cost.** An answer's badges come one or two local requests later.
