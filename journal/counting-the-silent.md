# Counting the silent against an answer

*Its lead of two is replaced by [one of six or more](thresholds-by-presence.md). The secret order stands.*

*The scripts named here ran last at commit `7632f51`.*

**The problem.** A held answer passed on two passes, and a juror that was slow was replaced by the next. Colluders are never slow, since they
compute nothing. With 17 of 20 hosts down, 18 of 18 wrong answers were called `passed`. With jurors merely slow it was 12 to 21%, where chance gave 0.6%.

**The rule.** Jurors stand in a secret order, and an answer passes once some first stretch of them holds two more passes than everything else. Whether
colluders can do that is then a property of the order, fixed before anyone replies. It is the gambler's ruin: (0.15 / 0.85)² = 3.1%, however many are asked.

`python experiments/audits/held_checks.py race` shows 1,000 wrong answers to juries of 45 among 101 whole hosts, of which 16 collude. With every honest juror silent, declining, or 20 s slow, 19, 29 and 25 passed.
Each count was exactly the number of orders that allowed it. With 30% of honest jurors in the same trouble, every one of 1,000 right answers passed.

Our first runs gave 1.0 to 1.5%, which was too good. To stop convictions we had kept honest hosts from writing to the ledger, so they expired and the network closed. Counting the orders showed it.

**Any first stretch, and not all who were asked.** We first meant to count every juror asked so far. Then asking ahead costs an honest answer: three
early passes of three would not do while two more were on their way. Letting any stretch decide has the same bound, and makes asking ahead free of risk.

**After a fail the lead is not enough.** One rule for everything was tempting. But "pass, fail, pass, pass" would release an answer that an honest
juror has disproved, so a disputed case still needs over 40%. When honest jurors answer, a cheat then passes 2.25% and not 3.1%.

**Two ways to skip a juror that we had to close.** A juror whose operator becomes an entry can't be asked. If those were dropped from the order, relays could
remove honest jurors by failing, so only those barred when the case opens are dropped, and later ones count as absent. And a juror that loses its seat
must not reshuffle the rest, so each has a rank of its own.

**Doubts.** Three doubts used to end a case, and nothing can contradict a doubt. With more jurors asked, colluders would reach three more often, so doubts now
need a lead of three too.

**A failed case goes on.** It used to end at 40% of fails if the rest were away, and the cheat stayed. The user is now told at 40%, and the case waits for a
quorum. That limit was there because retries cost an upload to each absent juror. A retry is now a ping, and the transcript follows only if it is answered.

**Answers that outlast their epoch.** The jury was that of the epoch in which an answer began, which closed after 20 to 30 minutes. One cure is to cut every attempt at
an epoch's edge and continue it, which needs a new ending and reads the prompt again. We let the hearing name its epoch instead, and the host's terms name none.
Anyone can now show an old transcript to a new jury. That is harmless while a right answer stays right, so the terms name the weights, and jurors decline any others.
