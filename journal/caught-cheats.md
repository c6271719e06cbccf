# Caught cheats

**Problem.** On a real model, junk or a cut answer [only suspends](bugs/some-cheats-are-never-dropped.md) a host that answers probes honestly. It came back as a member that is sampled at 2.5%, and spoiled about 50 more answers at each return.
Terms stopped doubling at a week, so that went on for ever. A reading of the design found the cap, and that young keys escaped the ration on spent ones.

## A suspended host's return

| Option | Outcome |
|---|---|
| The third conviction drops (`experiments/audits/third-conviction-drops.patch`) | Its tests pass. But transcripts never expire, so one searched request, shown three times, drops an honest host for good. A GPU's rounding might do the same, and that is unmeasured |
| Check each of its answers for good | One searched request would triple an honest host's readers for ever |
| **Check each for as long as its term, and never stop doubling** | Chosen. A wrong suspension costs an honest host nothing more, and its users two readers for a while |

A checked answer needs a lead of two, so colluders pass a wrong one at most 1 time in 24, and an honest reader's fail brings the next suspension. A cheat that behaves until its checks end spoils another 50 or so.
But with epochs of ten minutes its n-th round takes 20 × 2^n minutes, so a year has room for 15 rounds (computed). With the cap, that was 52 a year, without end.

Two ways round it were closed as we wrote it:

- **Sitting the checks out.** Only epochs at whose end the host takes queries count. An absent host's record keeps the mark.
- **Falling silent first.** A host that is suspended for silence can't be suspended again for the fails that follow. Those now bring the checks anyway. Blunders alone don't, beyond their ration, or one searched request could have every host checked.

**Left open.** A suspension that colluders could have brought alone still lengthens no later one. So on deep nights, and in the smallest clubs, a cheat's terms don't grow.

## Young keys

A young key costs 200 answers, which is one epoch, and passes a forgery up to 1 time in 24. Only old keys' convictions slowed a cheat, so among 100 members young ones added up to six wrong answers a week for each (computed).

A young key's conviction now has all other keys short of old age count as new, for eight hours divided by the members present. That leaves 21 keys a week for each member, and so under one wrong answer.
We first meant only to delay new keys' becoming young. But a cheat can keep a stock of young keys by letting them serve little, so those count as new again too. Old keys are untouched, and a new key's conviction counts for nothing.

**Cost.** A cheat that spends a young key every few epochs keeps honest uninvited hosts at a lead of six until they are old, which takes about two hours of full load.

## Always a third

An old uninvited key was sampled at a third only while its gateway had no open case, and at a tenth otherwise. A colluding juror could keep a case open. It is now always a third, and the gateway's test is gone.
A quarter [cost 0.1 to 0.2 s of p99](bugs/aged-keys-spoil-a-quiet-network.md) in a simulated network where 14 of 20 hosts were uninvited. We have not measured a third under load.

## Tests

`tests/ledger/test_court.py` has the return, the absence, the silence and the terms, and `tests/ledger/test_ageing.py` the young keys. `test_a_returned_cheat_completes_no_wrong_answer` shows it on whole nodes.
