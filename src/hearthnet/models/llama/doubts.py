"""The few tokens for which alone a juror would doubt an answer, and which it first reads again.

At some tokens of ordinary text a model magnifies rounding, so that one machine's own readings differ by more
than a tolerance. A token stands if any reading passes it. At any other token the readings agree, so a wrong
one stays wrong. See journal/bugs/honest_granite_fails_its_audit.md.
"""

from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field

from hearthnet.models.engine import Grade, Token
from hearthnet.models.llama import odds, sampler
from hearthnet.models.llama.evidence import Evidence, Sample, is_wrong
from hearthnet.models.llama.native import Logits
from hearthnet.models.request import Request

# llama.cpp rounds otherwise for each size of pass. On a CPU, attention changes its method at 64 tokens.
PASS_TOKENS = (1, 2, 4, 8, 16, 64, 72, 32, 80)
# An answer with more such tokens is doubted at once, which bounds the work that a host can cause.
MAX_DOUBTS = 4


@dataclass
class _Doubt:
    token: Token
    position: int
    index: int
    """Its place in the evidence."""
    shift: Logits
    """What the request's penalties, grammar and budget added to the logits."""
    passes: deque[int] = field(default_factory=lambda: deque(PASS_TOKENS))


class Doubts:
    def __init__(self, request: Request, evidence: Evidence, tolerances: Mapping[str, float]) -> None:
        self._request, self._evidence, self._tolerances = request, evidence, tolerances
        self._open: deque[_Doubt] = deque()

    def note(self, token: Token, position: int, logits: Logits, allowed: Logits) -> None:
        """Keep what is needed of the token that was weighed last, if that is in doubt."""
        evidence, index = self._evidence, len(self._evidence.margins) - 1
        sample = Sample(token.id, evidence.margins[index], evidence.spreads[index])
        if not (self._passes(sample) or is_wrong(sample, self._tolerances) or len(self._open) == MAX_DOUBTS):
            self._open.append(_Doubt(token, position, index, allowed - logits))

    def next_reading(self) -> tuple[int, int] | None:
        """A token's position, and how many tokens before it to read. None if none could change the grade."""
        if not (self._open and self._open[0].passes and self._rest_passes()):
            return None
        return self._open[0].position, self._open[0].passes.popleft()

    def weigh(self, logits: Logits) -> None:
        """Take that reading into the evidence, if it passes the token."""
        doubt, request = self._open[0], self._request
        margin = sampler.margin(logits + doubt.shift, request, doubt.position, doubt.token.id)
        distance = odds.distance(logits, request, doubt.position, doubt.token, self._tolerances)
        if self._passes(Sample(doubt.token.id, margin, distance)):
            self._evidence.margins[doubt.index], self._evidence.spreads[doubt.index] = margin, distance
            self._open.popleft()

    def _passes(self, sample: Sample) -> bool:
        return sample.margin <= self._tolerances["margin"] and sample.spread <= self._tolerances["spread"]

    def _rest_passes(self) -> bool:
        evidence, tolerances = self._evidence, self._tolerances
        rest = Evidence(list(evidence.margins), list(evidence.spreads))
        for doubt in self._open:
            rest.margins[doubt.index] = rest.spreads[doubt.index] = 0.0
        return evidence.whole and rest.excess(tolerances) <= 1 and evidence.grade(tolerances) is Grade.DOUBT
