# A card spends its link before any check

Status: open

Found by an independent tester, a model, with the script `card_of_an_unreachable_relay_burns_the_link`.

**How it shows.** A card is made with `--join`, and its relay proves unreachable. The link is then refused for a host, or for a new folder with another operator. 0.5.0 allowed that.

**Cause.** `card` redeems the link. I tried leaving that to the first start, but a second person could then take the link meanwhile, which is the worse bug, and two tests of it failed. Left: run a start's checks in `card`.

**Test.** `test_a_card_for_a_relay_that_cannot_be_reached_leaves_the_link_for_a_host` is expected to fail.
