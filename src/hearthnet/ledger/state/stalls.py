"""Whether enough jurors can be shown to be there, while the count itself lags.

Withdrawing a host takes blocks, so a slow or halted ledger counts the dead as present. Invariants:
- No roster is used for much over a lease after doors' calls have shown that a model is short of jurors,
  however blocks are spaced. The model is refused once those calls are as old as a call ever gets in a
  sound ledger, or once a gateway has had no news of them for most of a lease.
- Doors may have been down with the ledger. So after a halt it calls a sample of the jurors itself, and each
  model is refused until enough of them have answered.
- A refusal closes nothing, and ends when the answers are in. The sample's calls are like any others.
"""

from collections.abc import Set
from itertools import islice
from math import isqrt

from hearthnet.crypto.hashing import digest, shuffled
from hearthnet.ledger.jury import share_of
from hearthnet.ledger.refusals import shortage
from hearthnet.ledger.roster import Awaited, judging
from hearthnet.ledger.state import calls
from hearthnet.ledger.state.draft import ONE, Draft

# For each model. So many standard deviations, up to 12 points, are counted as silent too. A pool that is one
# juror short then passes for enough after one halt in 25,000 at most.
SAMPLE = 256
DEVIATIONS = 4


def call_sample(draft: Draft) -> None:
    """Call this in the first block after a halt."""
    roster = draft.roster
    drawn = map(roster.numbered.get, shuffled(digest(b"sample", roster.epoch.seed), sorted(roster.pooled)))
    sample = list(islice((node for node in drawn if node and judging(node)), SAMPLE * len(roster.pools)))
    for juror in sample:
        calls.open_call(draft, juror, doors=())
    weight = roster.present * ONE // max(len(sample), 1)
    draft.register(sample=tuple(juror.number for juror in sample), sample_weight=weight)


def assess(draft: Draft) -> None:
    """Publish the jurors who have yet to answer, and the models that have too few without them."""
    roster = draft.roster
    called = {n: call for n, call in draft.calls.flattened().items() if judging(roster.numbered[n])}
    draft.register(sample=tuple(number for number in draft.registers.sample if number in called))
    lost = {n for n, call in called.items() if n in roster.pooled and calls.is_credible(call, roster)}
    lost = {n for n, call in called.items() if calls.is_credible(call, roster, missing=len(lost))}
    longest = calls.SHORT_MS + 1000 * draft.parameters.block_seconds
    late = {number for number in lost if draft.time - called[number].time >= longest}
    awaited = Awaited(
        _short_of(draft, lost), _short_of(draft, late), _jurors(draft, lost), _jurors(draft, late)
    )
    if awaited != roster.awaited:
        draft.emit(awaited)


def _jurors(draft: Draft, silent: Set[int]) -> tuple[int, ...]:
    """Those whom no single host's jury may count on: these, and the sample."""
    return tuple(sorted(draft.roster.pooled.intersection(silent).union(draft.registers.sample)))


def _stand_for(silent: int, size: int, weight: int) -> int:
    """How many jurors may be gone, if so many of a sample are silent. An estimate errs towards refusing."""
    margin = isqrt(DEVIATIONS**2 * silent * max(0, size - silent) // max(1, size)) if weight > ONE else 0
    return (silent + margin) * weight // ONE


def _short_of(draft: Draft, silent: Set[int]) -> tuple[str, ...]:
    """The models that these jurors' absence would leave short, or that of all for whom the sample stands."""
    roster, registers, short = draft.roster, draft.registers, []
    for model, pool in sorted(roster.pools.items()):
        # Pools that overlap each have more of the sample.
        size = share_of(roster, model, SAMPLE * len(roster.pools))
        sampled = _stand_for(len(pool.intersection(registers.sample)), size, registers.sample_weight)
        if shortage(roster, model, max(len(pool & silent), sampled)) and not shortage(roster, model):
            short.append(model)
    return tuple(short)
