# Minutes of failed views ended a recovery for good

Status: fixed

Script `failed_views_end_a_recovery_for_good`. Found by an independent tester, a model. It was known as K16, but as taking a day or two.

**How it showed.** Twelve caretakers had wrong clocks for 170 s. Once those were right no block came, and no restart or second recovery helped.

**Cause.** Proposals and answers carried a certificate for every failed view, and a caretakers' certificate holds the whole recovery: 14 KB here. They outgrew a message.

**Fix.** A proposal carries the newest notarization and at most four nullifications. A voter checks it against those that it holds, and asks the leader for the rest in pages of 32 or 256 KiB.
An answer to a roll call counts only once the caller has fetched all its pages. Certificates still hold their recovery, since a seat may have some of the committee's and of several drafts, and pages bound them anyway.

**Tests.** `tests/ledger/test_long_halts.py::test_no_message_grows_with_the_views_that_have_failed`, and
`tests/ledger/test_simplex.py::test_a_proposal_gets_no_vote_until_every_view_that_it_skips_is_nullified`.

**Cost.** A round trip for each page that a voter lacks. The journal still grows by a certificate a view until the height commits, and views slow to one in 10 s.
