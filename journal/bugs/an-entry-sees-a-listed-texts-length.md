# An entry sees a listed text's length

Status: partly fixed

A tester, a model, found it by recording a simulated gateway's uploads, among 20 hosts.

**How it showed.** A slot is not sent its listed text. Short chats after system prompts of 1,000 to 5,000 tokens all left as 1 KB, in 240 of 240 tries. With tools, jurors check every answer, and each was sent the whole prompt.
That showed its length to within 12% in 80 of 80 tries. Any host can fetch the listed texts, so an entry can narrow the application to those of that length.
Any other audit showed the same. 0.4.0 showed every first prompt's length, but published no texts to compare it with.

**Cause.** Jurors are drawn without regard to the text, and didn't hold it.

**Fix.** No hearing or prompt carries a listed text. Whoever lacks it [fetches it from its holders](../what-jurors-keep.md#listed-texts).

Prompts without tools were at first left out of that, since a fetch takes a round trip, and a staller could claim to be fetching for 4 s. Three rules made it bearable:

- Such a prompt waits about 1.5 s for a fetch, which covers one silent holder. A slot or a home spends its patience on it, so a staller there gains nothing.
- Once one holder has said no, all the others are asked at once, and the search ends with the last no. It used to last 3 s in any case.
- The host doesn't keep the text. Or each such prompt would leave a trace, as only those that jurors read do.

**What 0.5.0 left.** The text is still sent to a reader who says that no holder gave it, since the prompt could not be served otherwise. A flood of that reader can cause this.
If all holders are silent at once, hosts are late with their fetches, and a prompt has up to four readers (one simulated run).
Two silent slots are enough: ten prompts took 30 attempts. Asking all the others after one silence might cure that, but would multiply downloads whenever relays are slow, so we didn't.

A host that has spent half its ration does keep the text, and a stranger can bring that about. This breaks the rule that an undrawn prompt changes nothing that another user can find.
Without it, requests for one text could spend the whole ration, and entries would see every other text's length.

**The rest of the fix.**

- K36: an uploaded text is padded to 16, 64 or 256 KB. An entry still sees which, so `test_an_entry_cannot_tell_a_long_uploaded_text_from_a_short_one` is expected to fail.
  We also found that an edited question after a listed document uploaded the document, because the gateway went by the conversation's history. It now leaves out whichever is longer.
- K35: a plain prompt's fetch keeps nothing. A stranger can therefore spend a host's ration, which now gains only padded uploads.
- K37: after 0.5 s of silence all other holders are asked. That alone didn't pass the test. A plain prompt's host now also gives up after a second, before its gateway would count it late, and is sent the text.
  Slow relays therefore cause up to four more downloads, and more uploads.

**One size failed.** We padded every such text to 256 KB, which passed that test. The cost is paid when a fetch fails, and among eight hosts or fewer once for each host that lacks the text. Here no holder gives a text of 8 KB, and the simulated uplink has 1 Mbit/s.
All queries completed, but the last row is close to their deadline.

| Seconds until all have ended | 16, 64 or 256 KB | **256 KB** |
|---|---|---|
| One plain query | 2.7 | 5.6 |
| One tool call | 4.5 | 18.9 |
| 8 tool calls at once | 6.7 | 44.5 |
| 64 | 18.3 | 116.9 |

A tester then showed it in plain use, with `club_uploads_half_a_megabyte` and `blocked_text_is_padded_for_every_prompt`. A club's first requests with a prompt of 3 KB took up to 51 s at that rate, where 0.5.0 took 1.2.
That is worse than showing one of three sizes, as any other prompt shows more of its length, so we undid it.

**Tests.** `tests/audit/test_borrowed.py`, and `test_an_edited_question_after_a_listed_document_does_not_upload_the_document` in `tests/routing/test_listed_texts.py`.
