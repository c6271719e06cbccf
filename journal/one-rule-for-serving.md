# One rule for serving

*Its pool for each model is replaced by [one pool for all](one-pool.md). The one rule stands.*

**Problem.** Five places counted whether a jury exists: the refusal, `can_convict`, the ledger's check after a halt, `census` and `leave`. All counted
a model's pool. But a host is judged by its own jury, which leaves out its operator, keeps silent seats for the suspended, and takes no vote from
those who abstain. Each difference was a way to be served unchecked.

**Choice.** `hindrance` in `ledger/refusals.py` draws the host's real jury and counts its voters against its quorum. It takes a set of members to
leave out, so "would `leave` stop the network" and "is there a jury without those who owe an answer" are the same question. A model is refused when
none of its hosts passes. The ledger publishes the numbers of the jurors who owe answers, and not only the models that they leave short, since a block
can't afford to draw every jury.

| Option | Why not |
|---|---|
| Count operators in place of hosts | It mends one case of four, and refuses a whole model where only one operator's hosts lack a jury. |
| Ask that the jury could drop, and not only suspend | That takes 60% of usual, which no quiet night has. |
| Leave out jurors who may not read this prompt | The smallest networks would refuse every plain query. |
| Drop `min_jurors`, and go by the quorum alone | Simpler, but a network founded with `min_jurors=9` would serve with six. It stays as a first test. |
| **The host's own voters against its quorum** | Chosen. |

## The peak

A jury that exists may still be the colluders. Usual counted only seated members, so newcomers made colluders look few without sitting on any jury.
The ledger now keeps a second peak, of all verified members, and a model is refused when too few jurors are left of it. That number closes nothing,
since a closed network seats no one and would never grow out of it. Newcomers [all sit at once](bugs/colluders-fill-one-models-pool.md) when most members have no seat, so growth never trips it.
While the pool has 46 or fewer they sit after two leases.

We first asked for two fifths of the whole peak, which would keep colluders under a veto at all hours. The test of ordinary nights refused it:

| Jurors needed | Colluders, 15% of the peak, are at most | Hours refused in a day of 3:1 nights, 60 hosts, seed 1: hosts killed, hosts leaving |
|---|---|---|
| Over two fifths of the peak | 37.5% | 3.17, 1.17 |
| **Over two fifths of two thirds of it** | 56% | 0, 0 |

That left quiet nights as a weakness. [A later fix](bugs/colluders-block-convictions-at-night.md) asks for 30% or 37.5% of the peak, and lets the honest
majority suspend.

**What failed.** Seating newcomers in mid-epoch was not enough for 50 hosts that grew tenfold. The next turn drew its pool from the candidates frozen
an epoch before, and unseated them all again. The turn now takes today's members when they are over twice the frozen ones. An old test also asserted
that ten hosts serve with four of them suspended. Each jury there has five voters and a quorum of six, so that was the same bug, written down as a
feature.

We also first seated every newcomer of a small pool at once, and all tests passed. But an outage takes some ten seconds to show. Three colluders of
twenty could invite eight verified strangers in those seconds, and the network never closed. Hence the two leases, which also wait out any calls that
would leave a model short.

Ordinary nights pay nothing: five days of `hearthnet lab run days` refuse 30 hosts for 0.07 hours a day and 100 hosts for none, before and after.
The simulator of weeks now has its referee count members without seats too, and passed 400 schedules with that.

**Cost.** A gateway draws the jury of each host that it considers, and keeps the answer until the roster next changes.
`tests/ledger/test_hindrance.py` plays 40 seeded rosters of 16 events, and has the court really give a verdict on every host that would be served.
