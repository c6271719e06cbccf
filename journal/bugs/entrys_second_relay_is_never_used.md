# An entry's operator's second relay was never used

Status: fixed

Script: `entrys_second_relay_is_never_used`. Found by an independent tester, a model, whose part was privacy.

**How it showed.** Three of six people ran two relays each. One relay's stop cut its users off for 25 minutes.

**Cause.** The order kept only each operator's first relay, whether or not that worked.

**Fix.** When an entry fails, up to four of its operator's relays are dialled, within `entries`, and whichever answers takes its place. That costs no juror.

**Test.** `test_an_operators_other_relay_takes_the_place_of_its_first_within_entries`.
