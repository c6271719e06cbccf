"""Gumbel-max sampling with keyed noise, and how far a claimed token is from being its result.

The noise for a position is a window, chosen by seed and position, on one fixed table. So it covers
the whole vocabulary at no cost for each token, and needs no cut-off for jurors to disagree about.
"""

from collections.abc import Mapping, Sequence
from functools import cache
from hashlib import shake_128
from math import inf, log

import numpy as np
from numpy.typing import NDArray

from hearthnet.crypto.hashing import digest, u64
from hearthnet.models.llama.native import Logits
from hearthnet.models.request import Request

_WINDOWS = 1 << 20
# Below this, dividing by the temperature overflows, and the noise decides nothing anyway.
_GREEDY_BELOW = 1e-4
# With any cut-off, tokens less likely than this beside the best are cut too. That leaves few to rank.
_LEAST_MIN_P = 1e-7
# One value of the noise in 1,100 is this large.
LOUD = 7.0
# A margin is found to within a thousandth of a logit, up to this one.
_MAX_MARGIN, _HALVINGS = 64.0, 16


def penalise(logits: Logits, request: Request, said: Mapping[int, int]) -> Logits:
    ids, counts = np.array(list(said), np.intp), np.array(list(said.values()))
    seen, factor = logits[ids], request.repetition_penalty
    logits = logits.copy()
    logits[ids] = np.where(seen > 0, seen / factor, seen * factor)
    logits[ids] -= request.presence_penalty + request.frequency_penalty * counts
    return logits


def masked(logits: Logits, mask: bytes) -> Logits:
    """Without the tokens whose bits are not set. An empty mask allows all."""
    if not mask:
        return logits
    allowed = np.unpackbits(np.frombuffer(mask, np.uint8), count=len(logits), bitorder="little")
    return np.where(allowed, logits, np.float32(-inf))


def only(logits: Logits, ids: Sequence[int]) -> Logits:
    """Without all other tokens, unless none of these is allowed."""
    forced = np.full_like(logits, -inf)
    forced[list(ids)] = logits[list(ids)]
    return logits if np.isneginf(forced).all() else forced


def ending_instead(logits: Logits, mask: bytes, end: int, request: Request) -> Logits:
    """Where the mask allows the token `end`, it gains the chances of all that are forbidden."""
    if not mask or not is_allowed(logits, mask, end):
        return logits
    forbidden, logits = np.isneginf(masked(logits, mask)), logits.copy()
    forbidden[end] = True
    best, heat = (pooled := logits[forbidden]).max(), request.temperature
    logits[end] = best if is_greedy(request) else best + heat * log(np.exp((pooled - best) / heat).sum())
    return logits


def is_allowed(logits: Logits, mask: bytes, id: int) -> bool:
    return logits.item(id) > -inf and (not mask or bool(mask[id // 8] >> id % 8 & 1))


def sample(logits: Logits, request: Request, position: int) -> int:
    best = int(logits.argmax())
    if is_greedy(request):
        return best
    heat, start, (table, loud) = (
        np.float32(request.temperature),
        window(request, position),
        gumbel(len(logits)),
    )
    noise = table[start : start + len(logits)]
    # To outscore the best token, another must be likely or have loud noise. Few are either.
    likely = np.flatnonzero(logits >= logits[best] + heat * min(0, noise[best] - LOUD))
    first, last = loud.searchsorted((start, start + len(logits)))
    ids = np.concatenate((likely, loud[first:last] - start))
    winner = ids[(logits[ids] + heat * noise[ids]).argmax()]
    # Leaving out unlikely tokens only raises the edge, so the likely ones mostly show a winner to be kept.
    if is_cut(request) and winner != best and logits[winner] < _edge(logits[likely], request):
        ids = np.flatnonzero(logits >= logits[best] + floor(request))
        ids = ids[(kept := logits[ids]) >= _edge(kept, request)]
        winner = ids[(logits[ids] + heat * noise[ids]).argmax()]
    return int(winner)


def _edge(logits: Logits, request: Request) -> float:
    """The least of these logits that the cut-offs keep."""
    ranked = np.sort(logits)[::-1][: request.top_k or None]
    gaps = ranked - ranked[0]
    mass = np.exp(gaps[gaps >= floor(request)] / request.temperature).cumsum(dtype=np.float64)
    return float(ranked[mass.searchsorted(request.top_p * mass[-1])])


def margin(logits: Logits, request: Request, position: int, claimed: int) -> float:
    """How far two logits must be able to move against each other, at least, for `claimed` to be sampled."""
    if np.isneginf(logits[claimed]):
        return inf
    if sample(logits, request, position) == claimed:
        return 0.0
    noise = gumbel(len(logits))[0][window(request, position) :][: len(logits)]
    scores = logits if is_greedy(request) else logits + np.float32(request.temperature) * noise
    leads = scores - scores[claimed]
    # This penalty scales a logit's error with it.
    gain = max(request.repetition_penalty, 1 / request.repetition_penalty)
    if is_greedy(request) or not is_cut(request):
        return float(leads.max()) / gain
    cutoffs, rivals, leads = _Cutoffs(logits, request), logits[leads > 0], leads[leads > 0]
    low, high, logit = 0.0, _MAX_MARGIN, float(logits[claimed])
    for _ in range(_HALVINGS):
        error = (low + high) / 2
        # Every token that still scores better must be cut. The likeliest of them is the last to go.
        rival = float(rivals.max(initial=-inf, where=leads > error))
        # A cut-off that takes the rival and leaves this token has ranked this one higher.
        may_pass = rival - logit <= error
        possible = may_pass and cutoffs.may_keep(logit, error) and cutoffs.may_cut(rival, error)
        low, high = (low, error) if possible else (error, high)
    return low / gain


class _Cutoffs:
    """What `top_k`, `min_p` and `top_p` may do to a token if every two logits can move by `error`.

    Their edges are as noisy as the logits. In doubt, both answers are yes.
    """

    def __init__(self, logits: Logits, request: Request) -> None:
        self._request = request
        self._rising = np.sort(logits).astype(np.float64)
        self._ranked = self._rising[::-1]
        self._top_k = request.top_k or len(logits)
        self._floor = self._ranked[0] + floor(request)
        top_p = request.top_p
        self._nucleus = request.temperature * log(top_p / (1 - top_p)) if top_p < 1 else inf
        """A token is cut once the mass ranked above it leads the rest by this much."""

    def may_keep(self, logit: float, error: float) -> bool:
        rank, end = self._above(logit + error), min(self._top_k, self._above(self._floor - error))
        if rank >= end or logit + error < self._floor:
            return False
        return self._mass(self._ranked[:rank]) - self._mass(self._ranked[rank:end]) - error < self._nucleus

    def may_cut(self, logit: float, error: float) -> bool:
        if logit == -inf:
            return True
        count = self._above(logit - error)
        if count == 1 or count > self._top_k or logit - error < self._floor:
            return count > 1
        others = np.delete(self._ranked[:count], self._above(logit))
        rest = self._ranked[count : min(self._top_k, self._above(self._floor + error))]
        return self._mass(others) - self._mass(np.append(logit, rest)) + error >= self._nucleus

    def _above(self, logit: float) -> int:
        return len(self._rising) - int(self._rising.searchsorted(logit, "right"))

    def _mass(self, ranked: NDArray[np.float64]) -> float:
        """The logit of one token that is as likely as all these together."""
        if not len(ranked):
            return -inf
        heat = self._request.temperature
        return float(ranked[0] + heat * log(np.exp((ranked - ranked[0]) / heat).sum()))


def keyed_bytes(purpose: bytes, request: Request, position: int, size: int) -> bytes:
    return shake_128(digest(purpose, u64(request.seed % 2**64), u64(position))).digest(size)


def is_greedy(request: Request) -> bool:
    return request.temperature < _GREEDY_BELOW or request.top_p == 0


def is_cut(request: Request) -> bool:
    return bool(request.top_k or request.min_p or request.top_p < 1)


def floor(request: Request) -> float:
    """The least logit that `min_p` keeps, less the best one."""
    return request.temperature * log(max(request.min_p, _LEAST_MIN_P))


def window(request: Request, position: int) -> int:
    return int.from_bytes(keyed_bytes(b"noise", request, position, 4)) % _WINDOWS


@cache
def gumbel(vocabulary: int) -> tuple[Logits, NDArray[np.intp]]:
    """The table, and the places in it that are loud."""
    words = np.frombuffer(shake_128(b"hearthnet gumbel").digest(4 * (_WINDOWS + vocabulary)), "<u4")
    table: Logits = (-np.log(-np.log((words + 0.5) / 2**32))).astype(np.float32)
    return table, np.flatnonzero(table >= LOUD)
