"""Gumbel-max sampling in integers: the token with the best logit + temperature x noise wins.

The noise is keyed by seed and position alone, so one pass over an answer can check every token.
"""

from collections.abc import Sequence
from decimal import Context, Decimal, localcontext
from functools import lru_cache
from hashlib import shake_128
from itertools import accumulate
from math import log
from typing import NamedTuple

from hearthnet.models.engine import Token
from hearthnet.models.odds import Candidate, to_surprise
from hearthnet.models.request import Request
from hearthnet.models.standin.weights import CANDIDATES, LOGITS_PER_NAT, MODULUS, Weights

NOISE_POSITIONS = 64
_TEMPERATURE_STEPS = 1000

# No entry is near a rounding boundary, so every maths library gives this same table.
_GUMBEL = [round(-log(-log((byte + 0.5) / 256)) * LOGITS_PER_NAT) for byte in range(256)]


def noise(seed: int, page: int) -> bytes:
    """`CANDIDATES` uniform bytes for each of the page's `NOISE_POSITIONS` positions."""
    key = b"hearthnet noise" + seed.to_bytes(8, signed=True) + page.to_bytes(8)
    return shake_128(key).digest(NOISE_POSITIONS * CANDIDATES)


@lru_cache(maxsize=32)
def scaled_gumbel(temperature: float) -> list[int]:
    """For each noise byte, what it adds to a logit of `nucleus`."""
    return [value * _steps(temperature) for value in _GUMBEL]


class Cutoffs(NamedTuple):
    temperature_steps: int
    top_k: int
    min_p: float
    top_p: float

    @classmethod
    def of(cls, request: Request) -> "Cutoffs":
        return cls(_steps(request.temperature), request.top_k, request.min_p, request.top_p)


@lru_cache(maxsize=32)
def nucleus(weights: Weights, cutoffs: Cutoffs) -> list[list[int]]:
    """Each row of logits, scaled, and cut after the candidates that may be drawn."""
    rows = [[logit * _TEMPERATURE_STEPS for logit in row] for row in weights.logits]
    return [row[: _kept(row, cutoffs)] for row in rows]


def penalised(row: Sequence[int], counts: Sequence[int], request: Request) -> list[int]:
    """As a row of `nucleus`, for candidates that are in the answer `counts` times. Cut ones can't win."""
    repetition = _steps(request.repetition_penalty)
    presence, frequency = _steps(request.presence_penalty), _steps(request.frequency_penalty)
    scaled = [
        logit * repetition - (presence + count * frequency) * LOGITS_PER_NAT
        if count
        else logit * _TEMPERATURE_STEPS
        for logit, count in zip(row, counts, strict=True)
    ]
    ranked = sorted(scaled, reverse=True)
    least = ranked[_kept([logit - ranked[0] for logit in ranked], Cutoffs.of(request)) - 1]
    return [logit if logit >= least else -MODULUS for logit in scaled]


@lru_cache(maxsize=1024)
def ranking(candidates: tuple[Token, ...], logits: tuple[int, ...]) -> tuple[Candidate, ...]:
    """From the likeliest down. A word that is a candidate twice has both chances."""
    with localcontext(Context(prec=12)):
        odds = dict.fromkeys(candidates, Decimal(0))
        for token, logit in zip(candidates, logits, strict=True):
            odds[token] += (logit / Decimal(LOGITS_PER_NAT)).exp()
        total, ranked = sum(odds.values()), sorted(odds, key=odds.__getitem__, reverse=True)
        return tuple(Candidate(t.id, t.text, to_surprise(float((odds[t] / total).ln()))) for t in ranked)


def _steps(value: float) -> int:
    return round(value * _TEMPERATURE_STEPS)


def _kept(row: list[int], cutoffs: Cutoffs) -> int:
    """How many candidates may be drawn, from scaled logits that fall from 0."""
    if not cutoffs.temperature_steps:
        return 1
    row = row[: cutoffs.top_k or None]
    if cutoffs.top_p >= 1 and not cutoffs.min_p:
        return len(row)
    # Unlike `math.exp`, decimal arithmetic is specified to the last digit.
    with localcontext(Context(prec=12)):
        odds = [(logit / Decimal(LOGITS_PER_NAT * cutoffs.temperature_steps)).exp() for logit in row]
        masses = list(accumulate(each for each in odds if each >= Decimal(cutoffs.min_p)))
        wanted = masses[-1] * Decimal(cutoffs.top_p)
        return 1 + sum(mass < wanted for mass in masses[:-1])
