# A relay can ask unrationed work, and `recover` ignores a stall

Status: open

K63 and K64 of the list for 0.5.0. Testers, who were models, found them by reading. They have no script, and nobody has seen them on real processes.

**K63.** Nothing limits the receipts that a door can have its host sign. A host with no lease checks any number of forged pages from one link.
A gateway on a lost branch closes each link at the first page that it can't check, and dials again several times a second, since a link that opens resets the pause.

**K64.** `recover` prints nothing while it fetches hand-overs. After 15 minutes it goes on without them, and may ask again for an old forfeit.

**Why they stay.** No fix has been built.

**Tests.** `tests/ledger/test_open_recoveries.py::test_a_door_cannot_have_its_host_sign_receipts_without_limit` and
`tests/cli/test_open_starts.py::test_recover_stops_if_it_cannot_fetch_the_hand_overs` are expected to fail. The forged pages and the dialling have no test.
