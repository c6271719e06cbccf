"""How far an answer is from the juror's own logits, and the grade that follows.

Honest machines disagree a little, so nothing is compared exactly. Evidence is counted by answer:
errors within one answer are correlated, and adding them up token by token convicts honest hosts.

An answer beyond a tolerance is only in doubt, because another backend can put an honest one there. And a
requester who searches can make a model magnify rounding without limit: in a run of one token, at a few
tokens of any text after a long run, or all through the answer to a prompt with markup of its own. So only an
exact error counts whatever was asked. Any other must show in many of the tokens that no requester
could steer, or be a blunder: one huge error, before any token that a requester could.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from math import inf, sqrt
from statistics import median
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from hearthnet.ledger.records import Model
from hearthnet.models import features
from hearthnet.models.engine import Grade, Token
from hearthnet.models.llama.native import Logits
from hearthnet.models.llama.sampler import keyed_bytes
from hearthnet.models.request import Request

FINGERPRINT_BYTES = 16
# A logit is kept modulo 256 steps, which is ample for the small errors that must be told apart.
STEPS_PER_NAT = 32
# The logits of two unrelated models have a spread of 2.3. Rounding, on any backend, gives under half of this.
UNRELATED_SPREAD = 1.0
# Rounding can tip a model at a few tokens, as when it picks another expert. This is four unrelated tokens.
_SPREAD_ALLOWANCE = 9.0
# Proof needs at least this many times a tolerance.
_PROOF_FACTOR = 3.0
# Where a model's record has no limits, a margin of this many times its tolerance is a blunder.
BLUNDER_FACTOR = 12.0
# A calibration sets no lower limits than these, which no search reached on models with little noise.
_LEAST_BLUNDER, _LEAST_DRIFT = 9.6, 0.5
# A likely token's logit can be this many times as far off as those of the fingerprint.
_MARGIN_PER_SPREAD = 8.0
# A median of this many different tokens is moved by neither a few tipped ones nor a search for a seed.
VARIED_TOKENS = 24
# Fingerprints that are this many times the mean spread's tolerance apart are of other weights.
_DRIFT_FACTOR = 2.0
# A searched seed can make one tipped token's fingerprint look right, but not this many tokens'.
FORGED_TOKENS = 3
# As many as move that median. They count among any number of right ones, if the model wrote them all freely.
WRONG_TOKENS = VARIED_TOKENS // 2
# No model's logits are so flat that all 16 round to their mean. With a seed searched for, one token's might.
BLANK = bytes(FINGERPRINT_BYTES)


def fingerprint(logits: Logits, request: Request, position: int) -> bytes:
    # On so few values, Python is faster than numpy.
    picked = logits[picks(request, position, len(logits))].tolist()
    mean = sum(picked) / len(picked)
    return bytes([round((logit - mean) * STEPS_PER_NAT) % 256 for logit in picked])


def picks(request: Request, position: int, size: int) -> NDArray[np.intp]:
    """The tokens of a fingerprint. Seed and position decide them, so that a host can't pick easy ones."""
    draws = np.frombuffer(keyed_bytes(b"fingerprint", request, position, 4 * FINGERPRINT_BYTES), "<u4")
    return np.asarray(draws % size, np.intp)


def spread(own: bytes, token: Token) -> float:
    """The root mean square difference between two fingerprints, in logits."""
    if not _is_centred(token.fingerprint):
        return inf
    steps = np.frombuffer(own, np.int8) - np.frombuffer(token.fingerprint, np.int8)
    return sqrt(np.square(steps, dtype=np.float32).mean()) / STEPS_PER_NAT


def _is_centred(claimed: bytes) -> bool:
    """Whether any logits could give it. They are less their mean, and each is rounded by half a step."""
    slack = FINGERPRINT_BYTES // 2
    return len(claimed) == FINGERPRINT_BYTES and (sum(claimed) + slack) % 256 <= 2 * slack


class Limits(Struct, frozen=True):
    """Beyond these, one answer suspends its host. Experts widen the tolerances, but not a cheat's errors."""

    blunder: float
    """The margin of one token whose fingerprint is right. With any other, the usual limit holds too."""
    drift: float
    """The median spread of a varied answer."""

    @classmethod
    def of(cls, model: Model) -> "Limits":
        return features.recorded(model, "limits", cls) or cls.usual(model.tolerances)

    @classmethod
    def usual(cls, tolerances: Mapping[str, float]) -> "Limits":
        return cls(BLUNDER_FACTOR * tolerances["margin"], _DRIFT_FACTOR * tolerances["mean_spread"])

    @classmethod
    def above(cls, honest: Iterable["Evidence"], tolerances: Mapping[str, float]) -> "Limits":
        """Honest margins say little, since a requester can search for a seed that makes more of a spread."""
        # The spread's tolerance rests on one worst token, which a calibration may have missed.
        tipped = max(tolerances["spread"], _unrelated(tolerances))
        reach = max(_MARGIN_PER_SPREAD * tipped, _PROOF_FACTOR * tolerances["margin"])
        worst = max((medians[1] for each in honest if (medians := each.medians())), default=inf)
        drift = max(_LEAST_DRIFT, tolerances["mean_spread"], _DRIFT_FACTOR * worst)
        return cls(round(max(_LEAST_BLUNDER, reach), 4), round(min(drift, cls.usual(tolerances).drift), 4))

    @property
    def feature(self) -> str:
        return features.entry("limits", self)


class Sample(NamedTuple):
    id: int
    margin: float
    spread: float


@dataclass
class Evidence:
    """One margin and one spread for each token. An impossible token has an endless margin."""

    margins: list[float] = field(default_factory=list)
    spreads: list[float] = field(default_factory=list)
    unsteered: list[Sample] = field(default_factory=list)
    """The tokens that the model chose freely, in varied text."""
    unexcused: int = 0
    """How many of those came before the first token that was steered."""
    unexcused_delay: bool = False
    """Whether the grammar used up a juror's time, though the answer has no mark."""
    blanks: int = 0
    """The tokens with a blank fingerprint, where the juror's own is far from that."""
    forced: bool = False
    """Whether a grammar or a budget overruled the model at any token, or may have."""
    whole: bool = True
    """False if the grammar could not be followed to the end, so that some margins are unknown."""

    @classmethod
    def impossible(cls) -> "Evidence":
        return cls([inf], [inf])

    def __add__(self, other: "Evidence") -> "Evidence":
        return Evidence(self.margins + other.margins, self.spreads + other.spreads)

    def add(self, sample: Sample, steered: bool) -> None:
        self.margins.append(sample.margin)
        self.spreads.append(sample.spread)
        if not steered:
            self.unsteered.append(sample)
        if len(self.unsteered) == len(self.margins):
            self.unexcused += 1

    @property
    def unexcused_margin(self) -> float:
        return max((each.margin for each in self.unsteered[: self.unexcused]), default=0.0)

    def measures(self) -> dict[str, float]:
        """The means are shrunk for short answers, whose noise has had no chance to average out."""
        count = len(self.margins)
        return {
            "margin": max(self.margins, default=0.0),
            "mean_margin": sum(self.margins) / (count + 64),
            "spread": max(self.spreads, default=0.0),
            "mean_spread": sum(self.spreads) / (count + 4),
        }

    def excess(self, tolerances: Mapping[str, float]) -> float:
        """The worst measure, as a multiple of its tolerance."""
        return max(value / tolerances[name] for name, value in self.measures().items())

    def proof(self, tolerances: Mapping[str, float]) -> float:
        """The share that is reached of what is proof, if no one crafted the request: unrelated logits, or a
        token that is far from what the host's own fingerprint shows that it computed.
        """
        if self._impossible:
            return inf
        unrelated = sum(self.spreads) / (_unrelated(tolerances) * len(self.spreads) + _SPREAD_ALLOWANCE)
        pairs = zip(self.margins, self.spreads, strict=True)
        return max([unrelated, *(_contradiction(margin, spread, tolerances) for margin, spread in pairs)])

    def medians(self) -> tuple[float, float] | None:
        """Of a varied answer's margins and spreads. Each token counts once, or a cycle repeats an error."""
        if len(varied := {each.id: each for each in self.unsteered}.values()) < VARIED_TOKENS:
            return None
        return median(each.margin for each in varied), median(each.spread for each in varied)

    def grade(
        self, tolerances: Mapping[str, float], limits: Limits | None = None, experts: bool = False
    ) -> Grade:
        """`limits` only ever suspend: no fail rests on them. With `experts`, none rests on a few tokens."""
        usual = Limits.usual(tolerances)
        limits = limits or usual
        forged = {
            id
            for id, margin, spread in self.unsteered
            if spread <= usual.drift and _contradiction(margin, spread, tolerances) > 1
        }
        forgery = len(forged) >= FORGED_TOKENS
        if self._impossible or self.blanks >= FORGED_TOKENS or (forgery and not experts):
            return Grade.FAIL
        if medians := self.medians():
            margin, spread = medians
            if spread > _unrelated(tolerances) or _is_gross(margin, tolerances):
                return Grade.FAIL
            if spread > limits.drift or margin > tolerances["margin"]:
                return Grade.DRIFT
        wrong = {each.id for each in self.unsteered if is_wrong(each, tolerances)}
        if len(wrong) >= WRONG_TOKENS and not self.forced:
            return Grade.DRIFT
        # A search can tip a model with experts almost that far, but the fingerprint then shows it.
        blunder = self.unexcused_delay or any(
            margin > limits.blunder and (margin > usual.blunder or spread <= tolerances["mean_spread"])
            for _, margin, spread in self.unsteered[: self.unexcused]
        )
        if self.proof(tolerances) > 1:
            return Grade.GROSS_SLIP if blunder or forgery else Grade.SLIP
        if blunder:
            return Grade.BLUNDER
        return Grade.PASS if self.excess(tolerances) <= 1 else Grade.DOUBT

    def bars_continuing(self, tolerances: Mapping[str, float]) -> bool:
        """Whether the next host rejects these tokens. That convicts no one, so one gross margin is enough."""
        return _is_gross(max(self.margins), tolerances) or self.disproves(tolerances)

    def disproves(self, tolerances: Mapping[str, float]) -> bool:
        """Whether the next host calls them wrong. It doesn't for what a requester could have tipped."""
        wrong = {each.id for each in self.unsteered if is_wrong(each, tolerances)}
        if len(wrong) >= max(FORGED_TOKENS, len(self.margins) / 2):
            return True
        grade = self.grade(tolerances)
        return grade is Grade.FAIL or (grade is Grade.DRIFT and self.proof(tolerances) > 1)

    @property
    def _impossible(self) -> bool:
        return inf in self.margins or inf in self.spreads


def is_wrong(sample: Sample, tolerances: Mapping[str, float]) -> bool:
    """Whether a token or its fingerprint is far beyond what rounding gives, short of tipping the model."""
    unrelated = max(UNRELATED_SPREAD, _PROOF_FACTOR * tolerances["spread"])
    return _is_gross(sample.margin, tolerances) or sample.spread > unrelated


def _is_gross(margin: float, tolerances: Mapping[str, float]) -> bool:
    return margin > _PROOF_FACTOR * tolerances["margin"]


def _unrelated(tolerances: Mapping[str, float]) -> float:
    return max(UNRELATED_SPREAD, _PROOF_FACTOR * tolerances["mean_spread"])


def _contradiction(margin: float, spread: float, tolerances: Mapping[str, float]) -> float:
    """A token's margin, as a multiple of the most that its spread could explain."""
    return margin / (_PROOF_FACTOR * tolerances["margin"] + _MARGIN_PER_SPREAD * spread)
