# Colluders read most held answers

Status: open

This is K34, from the threat model of 0.5.0. It has no script.

**How it shows.** A held answer has a writer and six readers. If 15% of 200 members collude, one of them is among those seven 69% of the time. It is about 79% where slow jurors are asked last
and colluders claim to be fast. Both are computed.

**Why it stays.** Nothing was tried. The lead of six keeps forgeries to 1 in 25,000, and [circles](../circles.md) already keep a conversation's readers the same.
Fewer readers for text that is held only for a link would pass more forged links, and one of those shows its writer the user's address.

**Test.** `tests/ledger/test_open_collusion.py::test_colluders_read_under_half_of_the_answers_that_jurors_must_pass` is expected to fail.
