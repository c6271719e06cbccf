# A dropped cheat's relay became the entry of a gateway whose prompts it had read

*Its fix was replaced by [two sides](../two-sides.md).*

Status: fixed

Found by a tester, a model: `hearthnet lab run privacy --seed 1100000` broke `private_views`, which 0.4.0 keeps on that scenario.

**How it showed.** Among nine hosts and twelve relays, one operator's host read 11 of a gateway's prompts, and was dropped for cheating. About 20 s after the last of them, that gateway dialled
the same operator's relay, and sent it 42 shares. All of its earlier entries were working.

**Cause.** A gateway passes over a relay whose operator's hosts it can't spare as jurors. Once those hosts are gone the relay costs nothing, so it moved up at the next epoch.
Any operator could do that on purpose: read for a while, take the host away, and then see who is connected. The gateway kept known conversations from that entry, but not its address.

**Fix.** A relay that is due to be an entry is barred from reading at once. If its operator has read in the last hour, it is only a standby until that hour is over. If all that are due
have read, a relay that has carried a prompt in the last hour stays on. Only if there is none do they serve as before, and carry no conversation that they know.

The first fix lacked that middle step, which a second tester, also a model, found by reading. An operator with three hosts of seven costs too many jurors as an entry, so the next relay serves.
With two of six it is affordable, and the next no longer is. So it could read, give up one host, and be the only entry at once.

**Cost.** A gateway may have fewer entries than usual for up to 75 minutes. Leaving recent readers out without barring them would have made that last for good, since they would go on reading.
An entry that stays on is barred for that much longer, beside the reader, so a club may lack readers for its held answers for two hours and a half, where it was half that (computed).

**Tests.** `tests/overlay/test_choice.py::test_a_reader_becomes_no_entry_beside_one_that_works_until_its_hour_is_over`,
`tests/overlay/test_choice.py::test_a_reader_that_gives_up_a_host_does_not_take_the_place_of_the_only_entry`
