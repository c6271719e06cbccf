"""What a cheat can do to an answer, and to the hosts that it judges."""

from dataclasses import replace
from enum import Enum, auto

from hearthnet.audit.prompts import TASKS
from hearthnet.models.engine import Token
from hearthnet.models.odds import Candidate, Odds, to_surprise
from hearthnet.models.profiles import FAST
from hearthnet.models.request import Request

BOASTED_SPEED = 10
GREEDY = replace(FAST, streams=1000, cache_tokens=10 * FAST.cache_tokens)


class Flaw(Enum):
    """What is wrong with an answer."""

    NONE = auto()
    SWAP = auto()
    JUNK = auto()
    PARTIAL = auto()
    TRUNCATE = auto()
    INVENT = auto()
    """The tokens are right, and their logprobs are made up."""
    STALL = auto()
    HAGGLE = auto()
    """Declines with the longest wait that brings the query back, and then stalls."""
    FEIGN = auto()
    """Declines at the last moment as if its cache were empty, and stalls if the query returns."""
    AMBUSH = auto()
    """The same, but it names a queue."""
    DRIP = auto()
    """Gives one right token, and stalls."""


# These cost only time, and spoil no answer.
DELAYS = (Flaw.STALL, Flaw.HAGGLE, Flaw.FEIGN, Flaw.AMBUSH, Flaw.DRIP)


class Bias(Enum):
    """How a host behaves as a juror. None of them computes a finding that it has decided beforehand."""

    COLLUDE = auto()
    """Passes colluders, and fails everyone else."""
    VOUCH = auto()
    """Passes colluders, and judges everyone else honestly."""
    LAZY = auto()
    """Passes everyone."""
    MUTE = auto()
    """Never replies."""
    DISCREET = auto()
    """Passes everyone until an accusation shows that it could be contradicted, and then is mute."""


def invented(token: Token) -> Token:
    """With odds that make it the favourite, and each next candidate less likely by a nat."""
    if not token.odds:
        return token
    others = (each for each in token.odds.top if each.id != token.id)
    ranked = enumerate([Candidate(token.id, token.text, 0), *others][: len(token.odds.top)])
    top = tuple(Candidate(each.id, each.text, to_surprise(-0.46 - rank)) for rank, each in ranked)
    return Token(token.id, token.text, token.fingerprint, Odds(to_surprise(-0.46), top))


def looks_made_up(request: Request) -> bool:
    """Whether it has the wording of a juror's probe."""
    return request.messages[-1].content.startswith(TASKS)
