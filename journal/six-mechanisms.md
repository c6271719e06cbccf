# Six mechanisms in place of patches

**Problem.** 0.4.0 listed 26 ways to lose a verdict or give a wrong answer. Earlier releases had patched such bugs one at a time, and many new ones came from the patches.
So 0.5.0 took six general rules, each of which was to delete special cases. This page has what they cost together, and what the way of working showed. The index has a page for each.

## What they cost the main job

[Another page](comparing-releases.md#the-six-mechanisms-before-the-cache) has three alternating runs on 80 hosts. The median is unchanged. p99 is 0.4 to 0.5 s higher in the middle run of three, which
is less than 0.4.0's own spread among honest hosts (2.6 to 3.7 s), and more than its spread among liars (2.9 to 3.2 s). We have not traced that.

The overlay's CPU rose by 11 to 19% in all six pairs without tools. Our guess is the clock, which now wraps every timer and ticks twice a second in each busy gateway. No profile has confirmed it.

## Wrong guesses

- **That the source would shrink.** It grew by about 3,400 lines, of 55,700. Each mechanism did delete its special cases, but those were short, and exact odds, proofs of halts, and
  counting votes apart from relays are not. The clock was expected to save 250 lines, and added 270.
- **That a rule would end the bugs.** Each mechanism met a tester who had not written it, a model, and every one found bugs in it, mostly by reading. The testers fixed those, and
  second testers then found bugs in several of the fixes. A rule for which hosts count as witnesses, added by the first tester, lost a ban and was deleted by the second.
- **That the simpler design would do.** Giving a large tree fewer seats touched no line of consensus, and was built first. A tester's model of a month showed colluders taking 23% of some networks, and
  repeated seats replaced it.

## Where two requirements can't both hold

The threat model has each argument.

| One | The other | Kept |
|---|---|---|
| No rollback loses a verdict that most hosts saw | Service returns by itself after a power cut, with the night's few hosts | The verdict |
| No founder's tree has a third of the votes | No 15% of the relays have a third, wherever they are placed | The limit on trees, unless the founders vote otherwise |
| Absence doesn't lower the number of passes | Silent colluders can't starve honest hosts' tool calls at night | The number |

## The last checks

All were made by models, on `fa409a0f` unless another commit is named.

| Check | Result |
|---|---|
| A record of 7,078 queries on three networks of real processes, with 30 faults, tool calls, colluders and epoch turns, judged by a tester's own rules | No promise broke. It has no links in answers, young keys, sleep, overload or recovery |
| 160 new random scenarios | Three broke a check, and [are among the leads](bugs/leads-not-followed.md). None showed a wrong honest answer or a lost verdict |
| 150 scripts of earlier bugs, on a crowded machine, at `2a6ec1d7` | 142 held. One on slow links failed, and held twice on a quiet machine. Seven ended in their set-up: five of those hold in adapted copies, and two were broken in 0.4.0 too |
