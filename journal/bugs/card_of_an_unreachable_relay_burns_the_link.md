# A card spends its link before any check

Status: fixed

Found by an independent tester, a model, with the script `card_of_an_unreachable_relay_burns_the_link`.

**How it shows.** A card is made with `--join`, and its relay proves unreachable. The link is then refused for a host, or for a new folder with another operator. 0.5.0 allowed that.

**Cause.** `card` redeems the link. I tried leaving that to the first start, but a second person could then take the link meanwhile, which is the worse bug, and two tests of it failed.

**Fix.** `card` runs a start's checks of reach, model and memory first. If one fails, it says so, still prints the card, and leaves the link to the first start.

`card_burns_the_link_that_it_says_to_start_over_with` followed the advice to delete the folder for another operator key. `card` now says to delete only that key. A copy of the script that does so holds.
Deleting the whole folder still loses the link, until `revoke-links` refunds it.

**Cost.** `card relay --join` listens for a moment on the relay's port.

**Test.** `test_a_card_for_a_relay_that_cannot_be_reached_leaves_the_link_for_a_host`. The script and its control hold.
