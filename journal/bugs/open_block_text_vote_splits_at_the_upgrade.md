# An open `block-text` vote split at the upgrade

Status: fixed

Found by an independent tester, a model, with `open_block_text_vote_splits_at_the_upgrade`. No release had it.

**How it showed.** Three founders ran `block-text FILE` on 0.5.0, and the fourth after the upgrade. That made two votes, and blocked nothing.

**Cause.** The command now votes on [all of a text's tags](blocked_text_stays_published.md), where 0.5.0 voted on one.

**Fix.** `block-text` and `release-text` first join any open vote on one of their tags, and then cast their own. The old votes are not counted for the wider one, since their voters never agreed to it.

**Test.** `test_a_vote_by_file_counts_for_an_open_vote_on_one_of_its_tags`.

**Cost.** Such a command casts two votes, and takes a few blocks longer.
