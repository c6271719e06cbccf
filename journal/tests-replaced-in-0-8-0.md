# A second reading of four tests that 0.8.0 replaced

Each seemed to ask less than before. The reader, a model, wrote none of the four changes.

| Test | What changed | Verdict |
|---|---|---|
| `test_aged_keys_spoil_under_1_in_1000_answers_of_gateways_that_are_never_idle`, deleted in `544d7fcb` | It bounded 16 spoilt answers for each key. It passed at a tenth of the peak's load, and was expected to fail at a fiftieth | Nothing is lost. `test_ageing.py` has the passing case with the same network and 20 answers a key. The 16 were those of a gateway that audits a tenth, and none does now: `test_lottery.py` checks the third. Three keys then spoil 14.4, and a fiftieth allows 24.2 |
| `test_a_club_that_slowly_loses_most_members…`, in `544d7fcb` and renamed in `aa920d18` | It demanded service throughout. Now a club with 30% or fewer present must be refused, and told to shrink | As strict, for a rule that was [replaced on purpose](caught-cheats.md). It is exact on both sides of that share, has the same bound on forgeries, and also checks service after the vote. The old promise of service is gone, and the changelog says so |
| `test_an_optional_call_must_fit…`, in `fdf2f02a` | A call of an unknown tool was forbidden by the mask, and is now allowed | It did ask less, since it never looked at the gateway. It now demands that five kinds of call which the mask leaves free all fail there |
| `test_no_comma_follows_the_last_key…`, in `3e1f9d95` | The comma is allowed, and only a key's quote was forbidden | As strict: the old one guarded against a dead end, and the new one shows the way out. [A key may now be named](after-a-comma.md), so it demands that no value can follow, and that the text is mended to just what it was |

## Marks for a PDF's looks, the chat page and masks

Second readers, who were models, judged these.

| Test | Change | As strict? |
|---|---|---|
| `test_printed_pages_are_read_as_they_were_written`, its `choices` | An underlined entry after a label had to be unmarked, and now must be marked, since a real choice has the same shape | **No.** It is still exact, but that requirement is reversed |
| ... its other nine kinds | `prose` has a bold title | Yes |
| Four tests of the chat page | A stopped answer's question now stays in the conversation | Yes |
| `test_masks`, on an item of another type and on a time with words | They demanded that the answer end at once, and now only that it is refused, since another option of a union may allow it | On the refusal, yes. On the end, **no** |
