"""The stand-in engine of a cheating host."""

from collections.abc import Callable, Sequence
from typing import Any

from cachetools import LRUCache

from hearthnet.lab.cheats.kinds import Flaw, invented
from hearthnet.ledger.records import Model
from hearthnet.models.engine import Busy, Finish, Generation, Token
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.models.profiles import FAST, Profile
from hearthnet.models.request import Request
from hearthnet.models.scheduler import MAX_QUEUED
from hearthnet.models.standin import STANDIN_SMALL, Draft, StandinEngine
from hearthnet.models.standin.tokenizer import END
from hearthnet.net.runtime import Runtime
from hearthnet.routing.core import DETOUR_SECONDS, PATIENCE_STEP_SECONDS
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
        self._flaws: LRUCache[Request, Flaw] = LRUCache(2 * MAX_QUEUED)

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
        if flaw in (Flaw.STALL, Flaw.HAGGLE):
            honest.cancel()
        if flaw is Flaw.HAGGLE and new:
            tokens = round(LONE_SCALE * honest.prompt_tokens)
            wait = tokens / FAST.speed + DETOUR_SECONDS - PATIENCE_STEP_SECONDS
            raise Busy(wait, wait, tokens)
        return _Told(honest, ends=self._signs or flaw is Flaw.NONE, boasts=self._boasts)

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

    def __init__(self, real: Generation, ends: bool, boasts: bool) -> None:
        self._real = real
        self._ends = ends
        self._boasts = boasts
        # An announced wait brings it nothing, and the longest lets it be latest.
        self.wait = _NEVER_BUSY_SECONDS if boasts else real.wait

    @property
    def cached_tokens(self) -> int:
        return self._real.prompt_tokens if self._boasts else self._real.cached_tokens

    @property
    def finish(self) -> Finish | None:
        return self._real.finish if self._ends else None

    def __getattr__(self, name: str) -> Any:
        """The rest is the truth."""
        return getattr(self._real, name)
