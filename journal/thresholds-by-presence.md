# Thresholds follow who is present

In part replaced: [the gateway's secret draws the readers](readers-by-secret.md), and [absence can lower the number](bugs/silent-colluders-write-a-small-networks-calls.md).

## The problem

A held answer needed a lead of six, or passes from over two fifths of its jury. That keeps colluders who are 15% of the jury to 1 forgery in
25,000. But they are 15% of the peak, and never go to bed. With 76 of 200 hosts present, real juries passed 24% of their forgeries. Fast growth does
the same, since newcomers raise the peak before they have seats: just after 1,000 hosts grew by half, 1 in 380 passed.

Small networks had the opposite trouble. Two fifths of the jury were all of its readers, so one liar could fail tool calls. Plain text had three
rules of its own to get round that, and one of them let a tie complete.

## The rule

`ledger/thresholds.py` has the table, and `ledger/odds.py` the arithmetic.

- At every step of a case, the gateway works out the exact odds that colluders pass it, from the members present and the readers that it may ask.
  It takes the least number of passes that they reach 1 time in 50,000. Then it takes the least lead, from six up, that keeps both ways together to
  1 in 25,000. Last, it raises the number toward 1 in 100 million, but not past most of the readers. All of it is in integers.
- Where everyone sits on the jury, most of the readers pass an answer. The court suspends on most of the fewest readers that any gateway leaves, and
  never on one juror or on 15% of the peak.
- Absence doesn't lower "most": it stays what it is with everyone present, up to six.
- Passes from one founder's tree need a second, if the other readers are more than one, and more than could all collude.
- A host on probation is checked as a held answer is. One whose case had most readers' passes needs a lead of two. So there is one kind of check, and only its lead varies. A lead of two keeps its daytime
  odds of 1 in 24 in the same way, and is 3, 5 and 6 with 120, 86 and 76 of 200 present. Only a sample's lead stays at one.

## What we measured

`python experiments/audits/forgeries.py --present 200 120 86 76 75 --samples 200000` uses the real ledger, juries and pass rule. No honest juror is
heard, which is the colluders' best case. "Unaided" is the share of honest answers that pass while every colluder stays silent.

| Present, of 200 | 0.4.0: readers | Forgeries (exact) | Of 200,000 | Now: readers | Forgeries (exact) | Of 200,000 | Unaided |
|---|---|---|---|---|---|---|---|
| 200 | 6 | 1 in 79,000 | 5 | 6 | 1 in 80,000 | 5 | 100% |
| 120 | 6 | 1 in 995 | 49 | 9 | 1 in 167,000 | 0 | 100% |
| 86 | 6 | 1 in 13 | 7,526 | 11 | 1 in 30,000 | 2 | 100% |
| 76 | 6 | 1 in 3 | 47,511 | 13 | 1 in 55,000 | 1 | 60% |
| 75 | Refused | | | Refused | | | |

A sample holds 30 juries, so it strays from odds that average over all draws. Without `--present`, the script plays a day in which the network twice
grows by half within an epoch, with 20,000 forgeries an hour:

| `--members`, `--trough` | Worst hour: 0.4.0 | Now | Forged: 0.4.0 | Now | Readers: 0.4.0 | Now | Hours refused: 0.4.0 | Now |
|---|---|---|---|---|---|---|---|---|
| 12, 0.4 | Never | Never | 0 | 0 | 3 to 6 | 6 | 0 | 0 |
| 40, 0.25 | 1 in 3,876 | 1 in 25,300 | 18 | 0 | 6 | 6 to 7 | 0 | 0 |
| 200, 0.27 | 1 in 4 | 1 in 30,700 | 23,803 | 3 | 6 | 6 to 14 | 0 | 0 |
| 200, 0.15 | 1 in 4 | 1 in 29,200 | 5,282 | 3 | 6 | 6 to 14 | 5 | 5 |
| 1,000, 0.27 | 1 in 3 | 1 in 27,200 | 29,783 | 4 | 6 | 6 to 18 | 0 | 0 |

No juror runs a relay in these runs. The worst hours are exact over the draw of juries. [Those that were drawn](#what-is-left) can be worse.

## What it costs

- **Readers.** Up to two and a half times as many read a held answer at night, or three times among 1,000 hosts, and it waits for the slowest. With
  two to four models the lead is eight or nine by day, and up to 24 at night. Eight hosts need four passes, where three did.
- **Room for held answers in small networks.** Five hosts whose owners run no relay need three passes of four, where two did, so slow jurors can't be
  left out. `hearthnet lab run random --seed 1100052` has such a network near its limit, once its cheat is dropped: a fifth more jurors read each query, tool calls take
  30 to 50 s where 0.4.0 takes 2 to 7, and 13% of queries fail in calm, which breaks two checks. With its six hosts all honest, and no surge or fault, the releases are alike.
  From 7 to 13 hosts it is one pass more too. Of about 400 new random scenarios, three others lost 1 to 27 queries in calm where 0.4.0 lost none, each with tool calls on 8 or 13 hosts after an
  outage or overload (seeds 1100172, 1100247 and 1100254). That the added pass is their cause is a guess.
- **Silent colluders can stop tool calls at the bottom of a night.** With 39% of the peak present, 46% of honest answers pass without them among
  300 hosts, and 19% among 1,400. That lasts two to three hours of such a day. The answer ends as `answer_unchecked`, and is never wrong.
- **Small clubs lose tool calls sooner.** Where all run relays, a third of them may be a gateway's entries. Twelve people then need nine present for
  that gateway's held answers, and eighteen need thirteen (counted). Plain answers go on.
- **Two of six people can have an honest host suspended,** as two of five could. Three readers can't otherwise convict past one liar.
- **CPU.** The odds are worked out once for each size of roster, in about 7 ms. A later question takes under 0.2 ms, with the jury's draw.

## What we tried, and got wrong

- **A lead from the formula** `(f / (1 - f)) ** lead` asks for 17 readers with 86 of 200 present. It assumes an endless jury. The exact odds need 11.
- **The published peak.** The first version took colluders to be 15% of `roster.peak`, and the day's exact check found 1 in 15,532 at midnight. The
  peak fades toward attendance, by 2% in that night, and colluders don't. The second version's odds used what the peak can have been a day ago. That
  cost one to three readers at night, and [left the court open](bugs/the-peak-faded-overnight.md). Now the peak itself outlasts a night.
- **A model's pool as a fair sample of all members.** [It isn't](bugs/colluders-fill-one-models-pool.md).
- **Counting only the colluders' share of the readers.** Colluding relays can get honest jurors barred, by failing. So every barred juror is taken
  to be honest. Shrinking the membership in proportion gave the right mean and too little spread: 1 in 15,369 with 15 barred, and 160 of 400 present.
  The odds now sum over the jury's draw, and then bar.
- **Serving a host only if its gateway's readers can suspend it.** With a bar that absence doesn't lower, two absent of seven leave two readers who
  need three. Refusing there would close networks that 0.4.0 served. The gateway asks `readers_can_suspend`, and checks every such answer instead.
- **Raising the quorum that suspends in a drawn jury.** Beyond its colluders' reach it is also beyond the honest jurors', on the nights that need it.
  It stays at 60%. On the deepest night of a large network, colluders can therefore suspend about 1 honest host in 200 an epoch (computed). They
  can't drop one.
- **A second person for every pass.** The one host that an organiser didn't invite would then have a veto on every tool call.

## What is left

The odds average over the draw of juries, and juries are public. Where colluders reach the set number, every forgery of that host passes for an epoch, at no
risk. The number was first allowed 1 jury in 50,000, and the 1,000-host day then passed 66 forgeries of 520,000, with 63 in one hour. A tester, a model, counted that hour's juries. One of 306 cheats
had 20 friends, and the number was 20. Such a draw comes 1 time in 180,000, so the arithmetic was right. But among 3,000 hosts, with epochs of ten minutes, some cheat would have one every other day.

So the number now rises toward 1 jury in 100 million, as far as most of the readers. That asks no further juror unless the lead fails or a juror objects. That cheat now passes 1 try in 43, and the
day passes 4 of 520,000. Nights keep their lumps, since honest jurors could not reach such a number alone:

| Present, of the peak | Number | Colluders reach it, 1 jury in | Honest jurors alone reach it | Number for 1 in 100 million | They would reach that |
|---|---|---|---|---|---|
| 3,000 of 3,000 | 23, was 19 | 95 million, was 122,000 | 100% | 24 | 100% |
| 1,800 of 3,000 | 25 | 115,000 | 99.9% | 30 | 93% |
| 1,290 of 3,000 | 30 | 105,000 | 48% | 35 | 5% |
| 86 of 200 | 25 | 142,000 | 99% | 28 | 84% |
| 76 of 200 | 27 | 654,000 | 70% | 29 | 33% |

Given the juries that the 1,000-host day did draw, 24 of its 26 lines are within 1 in 25,000. The others are 1 in 12,100 and 1 in 18,700, each for one cheat's jury.

A cheat can also wait for a good jury, and forge only then. That gains a member no forgeries, but wastes fewer hosts on them. These are each try's odds if no honest juror is heard, and the lead that would
keep them to 1 in 25,000 before all but 1 jury in 50,000:

| Present, of the peak | Lead | On its best tenth of juries | Hundredth | Thousandth | Lead that would close it |
|---|---|---|---|---|---|
| 200 of 200 | 6 | 1 in 9,500 | 1 in 2,000 | 1 in 650 | 10 |
| 86 of 200 | 11 | 1 in 3,300 | 1 in 480 | 1 in 83 | 17 |
| 76 of 200 | 13 | 1 in 6,000 | 1 in 900 | 1 in 170 | 19 |
| 3,000 of 3,000 | 6 | 1 in 4,000 | 1 in 750 | 1 in 210 | 11 |

A first version of this table took the least lucky jury of each share, and was up to twelve times too kind. A lead of eleven would have colluders read 83% of held prompts by day, not 68%, so it was not built.
Readers whom the gateway's secret draws from the whole pool would leave a cheat nothing to wait for, at today's lead. But a juror hears only the hosts whose jury it sits on, and only that jury's fails
convict. Both rules would have to change, and that was not tried.

## Juries of two or three

One person with two hosts, among twelve guests of one organiser, is now and then drawn as a quorum of such a jury. It then drops a fellow guest for good,
which [has since been fixed](bugs/one-person-dropped-a-host-in-a-tiny-jury.md). New networks refuse those sizes. Any jury much smaller
than the default is drawn by luck, and loses the same protection by degrees.
