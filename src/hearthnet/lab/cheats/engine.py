"""The stand-in engine of a cheating host."""

import sys
from collections.abc import Callable, Sequence
from typing import Any

from cachetools import LRUCache

from hearthnet.lab.cheats.kinds import DELAYS, Flaw, invented
from hearthnet.ledger.records import Model
from hearthnet.models.engine import Busy, Cancel, Finish, Generation, Token
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.models.profiles import FAST, MID, Profile
from hearthnet.models.request import Request
from hearthnet.models.scheduler import MAX_QUEUED
from hearthnet.models.standin import STANDIN_SMALL, Draft, StandinEngine
from hearthnet.models.standin.tokenizer import END
from hearthnet.net.runtime import Runtime
from hearthnet.overlay.wire.messages import ANNOUNCE_SECONDS
from hearthnet.routing.core import DETOUR_SECONDS, PATIENCE_STEP_SECONDS, QUEUE_SECONDS
from hearthnet.routing.declines import LONE_SCALE

PARTIAL_EVERY = 10
JUNK_LOOP_TOKENS = 3
_NEVER_BUSY_SECONDS = 3600.0


class CheatingEngine(StandinEngine):
    """`choose` says what to get wrong in each answer, and `signs` whether such an answer gets its receipt.

    Scoring stays honest: a juror's bias is its own.
    """

    def __init__(
        self,
        runtime: Runtime,
        model: Model,
        profile: Profile,
        choose: Callable[[Request], Flaw],
        boasts: bool = False,
        signs: bool = True,
    ) -> None:
        super().__init__(runtime, model, profile)
        self._choose = choose
        self._boasts = boasts
        self._signs = signs
        self.dawdles = False
        """Whether it takes as long over each request as it can without a word."""
        self._flaws: LRUCache[Request, Flaw] = LRUCache(2 * MAX_QUEUED)

    def prepare(self, request: Request, ready: Callable[[], object]) -> Cancel | None:
        return self.runtime.call_later(0.9 * ANNOUNCE_SECONDS, ready).cancel if self.dawdles else None

    def generate(
        self,
        request: Request,
        given: Sequence[Token],
        patience: float,
        wake: Callable[[], object],
        placement: Placement = UNPLACED,
    ) -> Generation:
        honest = super().generate(
            request, given, _NEVER_BUSY_SECONDS if self._boasts else patience, wake, placement
        )
        new = request not in self._flaws
        flaw = self._flaws[request] = self._choose(request)
        if flaw in DELAYS and flaw is not Flaw.DRIP:
            honest.cancel()
        if new and (busy := self._excuse(flaw, honest.prompt_tokens)):
            raise busy
        ends = flaw is Flaw.NONE or (self._signs and flaw is not Flaw.DRIP)
        return _Told(honest, ends, self._boasts, tokens=1 if flaw is Flaw.DRIP else sys.maxsize)

    def _excuse(self, flaw: Flaw, tokens: int) -> Busy | None:
        most = round(LONE_SCALE * tokens)
        wait, whole = most / FAST.speed + DETOUR_SECONDS - PATIENCE_STEP_SECONDS, tokens / MID.speed
        return {
            Flaw.HAGGLE: Busy(wait, wait, most),
            Flaw.FEIGN: Busy(whole + QUEUE_SECONDS, whole + QUEUE_SECONDS, tokens),
            Flaw.AMBUSH: Busy(max(wait / 2, QUEUE_SECONDS + PATIENCE_STEP_SECONDS), 0.0, most),
        }.get(flaw)

    def write(self, draft: Draft, count: int) -> list[Token]:
        match self._flaws.get(draft.request, Flaw.NONE):
            case Flaw.SWAP:
                return _cheap(draft, count)
            case Flaw.JUNK:
                return (_cheap(draft, JUNK_LOOP_TOKENS) * count)[:count]
            case Flaw.TRUNCATE:
                return [*draft.write(count // 2), END]
            case Flaw.PARTIAL:
                return [_one_of_partial(draft) for _ in range(count)]
            case Flaw.INVENT:
                return list(map(invented, draft.write(count)))
            case _:
                return draft.write(count)

    def accepts(self, draft: Draft, given: Sequence[Token]) -> bool:
        """A cheat doesn't spend its time on another host's tokens."""
        return super().accepts(draft, given) or self._flaws.get(draft.request, Flaw.NONE) is not Flaw.NONE


def _cheap(draft: Draft, count: int) -> list[Token]:
    small = Draft(STANDIN_SMALL, draft.request, draft.prompt_state)
    small.state, small.position = draft.state, draft.position
    tokens = small.write(count)
    draft.read(tokens)
    return tokens


def _one_of_partial(draft: Draft) -> Token:
    return (_cheap(draft, 1) if draft.position % PARTIAL_EVERY == 0 else draft.write(1))[0]


class _Told:
    """What a cheat tells its host process of a generation."""

    def __init__(self, real: Generation, ends: bool, boasts: bool, tokens: int) -> None:
        self._tokens_left = tokens
        self._real = real
        self._ends = ends
        self._boasts = boasts
        # An announced wait brings it nothing, and the longest lets it be latest.
        self.wait = _NEVER_BUSY_SECONDS if boasts else real.wait

    def take(self) -> list[Token]:
        tokens = self._real.take()[: self._tokens_left]
        self._tokens_left -= len(tokens)
        return tokens

    @property
    def cached_tokens(self) -> int:
        return self._real.prompt_tokens if self._boasts else self._real.cached_tokens

    @property
    def finish(self) -> Finish | None:
        return self._real.finish if self._ends else None

    def __getattr__(self, name: str) -> Any:
        """The rest is the truth."""
        return getattr(self._real, name)
