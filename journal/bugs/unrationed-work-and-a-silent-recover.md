# A relay can ask unrationed work, and `recover` ignores a stall

Status: fixed

K63 and K64 of the list for 0.5.0. Testers, who were models, found them by reading. They have no script, and nobody has seen them on real processes.

**K63.** Nothing limits the receipts that a door can have its host sign. A host with no lease checks any number of forged pages from one link.
A gateway on a lost branch closes each link at the first page that it can't check, and dials again several times a second, since a link that opens resets the pause.

**K64.** `recover` prints nothing while it fetches hand-overs. After 15 minutes it goes on without them, and may ask again for an old forfeit.

| Fault | Fix | Test, which failed before |
|---|---|---|
| Questions for receipts | A host takes 16 a second on a link, and 32 at once. Relays already repeat open ones | `test_a_door_cannot_have_its_host_sign_receipts_without_limit` |
| Forged pages | As many are overlooked, and then the link closes | `test_a_host_with_no_lease_overlooks_some_faults_of_a_link_but_not_a_flood` |
| Dialling | A relay whose message was refused is dialled again after the longest pause, of 1.5 to 3 s | `test_a_relay_whose_message_was_refused_is_not_dialled_again_at_once` |
| `recover` | It says what it fetches, and goes on while hand-overs come. It stops if 15 minutes of replies bring none | `test_recover_stops_if_it_cannot_fetch_the_hand_overs` |

If the relays stop answering altogether, `recover` still goes on with what it has, since a recovery must stay possible. It can then only ask for too large a forfeit.
