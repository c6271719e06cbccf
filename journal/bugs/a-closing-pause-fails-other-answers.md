# A pause that closes the network fails other hosts' answers

Status: open

A tester, a model, found it. It is what was left of [a pause that cut off its own host's answer](a-pause-cuts-off-an-answer.md).

**How it shows.** One of eight hosts is writing a long answer. If four others pause, it completes. If five do, it fails as `no_jury`. So do held answers that jurors are still reading.

**Cause.** A host that pauses waits only for its own answers, and knows of no others. Once it has left, too few jurors are present, and promise 5 forbids going on. A pause is never refused, as `leave` is.

**Not tried.** A host that the network can't spare could stay a juror for a while. But new answers would begin meanwhile, unless the ledger announced the closure, and the volunteer would wait for their machine.

**Test.** `tests/gateway/test_closing_pause.py::test_an_answer_outlives_the_pauses_of_other_hosts` passes with four, and is expected to fail with five.
It takes a pause's steps on simulated hosts, and covers only a plain answer.
