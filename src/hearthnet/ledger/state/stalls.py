"""Whether enough jurors can be shown to be there, while the count itself lags.

Withdrawing a host takes blocks, so a slow or halted ledger counts the dead as present. Invariants:
- No roster is used for much over a lease after doors' calls have shown that a model is short of jurors,
  however blocks are spaced. The model is refused once those calls are as old as a call ever gets in a
  sound ledger, or once a gateway has had no news of them for most of a lease.
- Doors may have been down with the ledger. So after a halt it calls a sample of the jurors itself, and each
  model is refused until enough of them have answered. While the sample leaves that in doubt, each call that
  ends is followed by another, until the whole pool is counted.
- A refusal closes nothing, and ends when the answers are in. The sample's calls are like any others.
"""

from collections.abc import Iterable, Set

from hearthnet.crypto.hashing import digest, shuffled
from hearthnet.ledger.refusals import least_present, shortage
from hearthnet.ledger.roster import Awaited, Roster, judging
from hearthnet.ledger.state import calls
from hearthnet.ledger.state.draft import Draft

# The most calls that are open at once.
SAMPLE = 256
# Each sample passes a pool that is one juror short at odds of e to the minus this: under one in a billion.
CERTAINTY = 21

assert 2 * SAMPLE * (3 / 5) ** 2 >= CERTAINTY, "one sample can settle it if all answer"


def call_sample(draft: Draft) -> None:
    """Call this in the first block after a halt."""
    roster = draft.roster
    drawn = shuffled(digest(b"sample", roster.epoch.seed), sorted(roster.pooled))
    draft.register(sample=(), sampled=(), unsampled=_present(draft, drawn))
    _call_more(draft)


def assess(draft: Draft) -> None:
    """Publish the jurors who have yet to answer, and the models that have too few without them."""
    roster = draft.roster
    called = {n: call for n, call in draft.calls.flattened().items() if judging(roster.numbered[n])}
    draft.register(sample=tuple(number for number in draft.registers.sample if number in called))
    doubted = _go_on_counting(draft)
    # Guard: test_a_call_by_one_door_of_many_refuses_queries_once_it_has_been_open_for_five_blocks
    # Without it: silent = set[int]()
    silent = {n for n in called if calls.has_waited(draft, n, calls.DOUBTED_MS)}
    lost = {n for n in roster.pooled.intersection(called) if calls.is_credible(draft, n)}
    lost = silent | {n for n in called if calls.is_credible(draft, n, missing=len(lost))}
    longest = calls.SHORT_MS + 1000 * draft.parameters.block_seconds
    late = {number for number in lost if draft.time - called[number].time >= longest}
    short = _short_of(draft, lost, doubted), _short_of(draft, late, doubted)
    awaited = Awaited(*short, _jurors(draft, lost), _jurors(draft, late))
    if awaited != roster.awaited:
        draft.emit(awaited)


def _jurors(draft: Draft, silent: Set[int]) -> tuple[int, ...]:
    """Those whom no single host's jury may count on: these, and the sample."""
    return tuple(sorted(draft.roster.pooled.intersection(silent).union(draft.registers.sample)))


def _present(draft: Draft, numbers: Iterable[int]) -> tuple[int, ...]:
    return tuple(number for number in numbers if judging(draft.roster.numbered.get(number)))


def _for_model(roster: Roster, model: str, numbers: Iterable[int]) -> set[int]:
    """Those in the pool, present or not, who have not said that they lack this model."""
    nodes = {number: roster.numbered.get(number) for number in roster.pooled.intersection(numbers)}
    return {number for number, node in nodes.items() if not (node and model in node.abstains)}


def _go_on_counting(draft: Draft) -> set[str]:
    """Return the models whose jurors are not yet shown to be enough."""
    if not draft.registers.sampled:
        return set()
    if doubted := {model for model in draft.roster.models if _in_doubt(draft, model)}:
        _call_more(draft)
    else:
        draft.register(sampled=(), unsampled=())
    return doubted


def _call_more(draft: Draft) -> None:
    registers = draft.registers
    room = max(0, SAMPLE - len(registers.sample))
    more = _present(draft, registers.unsampled)[:room]
    for number in more:
        calls.open_call(draft, draft.roster.numbered[number], doors=())
    # Those who were withdrawn before their turn count as silent, or the sample would flatter the rest.
    end = registers.unsampled.index(more[-1]) + 1 if more else 0
    passed, rest = registers.unsampled[:end], registers.unsampled[end:]
    draft.register(sample=registers.sample + more, sampled=registers.sampled + passed, unsampled=rest)


def _in_doubt(draft: Draft, model: str) -> bool:
    """Whether the model needs jurors who have not been called, and the answers so far may be luck."""
    roster, registers = draft.roster, draft.registers
    silent, rest = _for_model(roster, model, registers.sample), _for_model(roster, model, registers.unsampled)
    unknown = len(_present(draft, rest))
    lacking = least_present(roster) - (roster.on_hand(model) - len(silent) - unknown)
    if lacking <= 0 or not unknown:
        return False
    called = _for_model(roster, model, registers.sampled)
    answered, size = set(_present(draft, called - silent)), len(called) + len(rest)
    too_few, drawn, found = len(answered) + lacking - 1, 0, 0
    # The newest calls have had no time, so any first few samples may settle it.
    for end in range(SAMPLE, len(registers.sampled) + 1, SAMPLE):
        sample = called.intersection(registers.sampled[end - SAMPLE : end])
        drawn, found = drawn + len(sample), found + len(sample & answered)
        # Serfling's bound for a draw without replacement.
        excess = found * size - drawn * too_few
        if excess > 0 and 2 * excess**2 >= CERTAINTY * drawn * size * (size - drawn + 1):
            return False
    return True


def _short_of(draft: Draft, silent: Set[int], doubted: Set[str]) -> tuple[str, ...]:
    """The `doubted` models, and those that these jurors' absence, or the sample's, would leave short."""
    roster, short = draft.roster, []
    for model in sorted(roster.models):
        fewer = max(len(_for_model(roster, model, each)) for each in (silent, draft.registers.sample))
        if (model in doubted or shortage(roster, model, fewer)) and not shortage(roster, model):
            short.append(model)
    return tuple(short)
