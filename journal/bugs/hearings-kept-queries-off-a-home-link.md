# Hearings kept new queries off a home link

Status: fixed

Found by a random scenario, which then had seed 720000. It has no script.

**How it showed.** After a gateway's pause of 88 s, many long held answers ended together. On a link of 125 KB a second it then began no
query for 20 s, and refused 14 as `uplink_full`.

**Cause.** The first two hearings of each held answer go in line with queries, and these came to 765 KB. No query begins behind over half a second of that line.

**Fix.** They go there only while the line is under 0.3 s long. The others have half of the link, as before. The scenario now keeps every promise.

**What that uncovered.** A fault test of held answers in an outage then failed, with one of eight undecided. Doors call cut-off hosts absent
about 3 s before the ledger closes the network. A case that found most of its jury absent in that gap gave its answer up. The test had passed only because
its pings were stuck behind those hearings, and with a single answer it would have failed. A held case with six jurors absent now waits 8 s for a closure before it gives up.

**Wrong guesses.** That the gateway had merely not heard of the closure. Polling the ledger at once, and waiting a second for it, changed nothing.

**Cost.** If that many jurors are absent and the network stays open, a held answer starts over 8 s later than it did.

**Tests.** `tests/audit/test_home_link.py`.
