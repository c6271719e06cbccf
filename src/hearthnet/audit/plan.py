"""Which jurors hear an answer, and by how many its passes must outnumber the other jurors asked.

A conversation that is likely to go on keeps one order of readers, whoever writes and whatever the epoch. They
cache it, so a step costs what is new in it, and colluders get one draw for all its steps. The price is that
they can tell when they have won it. So some steps also wait for a reader that the host can't know of.
"""

from dataclasses import dataclass

from hearthnet.audit.escalation import PANEL_MAJORITY
from hearthnet.crypto.hashing import digest
from hearthnet.ledger.thresholds import HELD_LEAD
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.models.request import Request
from hearthnet.net.runtime import Runtime, uniform
from hearthnet.net.wire import encode

# The lead for an answer that the lottery drew.
DRAWN_LEAD = 1
# Bounds on the share of steps that wait for a fresh juror. That one reads the whole conversation, so the
# share is the new part's size over the whole's: on average, one more reading of what is new.
FRESH_SHARES = (0.02, 0.1)
# The share of the jury that a routine audit asks last: the slowest, who would spend most time on it. Whatever
# speeds colluders claim, that makes their 15% of the first places 21.4% at most. MEMBER_RATE allows for it.
ASKED_LAST_SHARE = 0.3


@dataclass(frozen=True)
class Plan:
    seed: bytes
    """A secret that puts the jurors in order."""
    lead: int
    """By day. But for a sample's, it rises as members leave."""
    placement: Placement = UNPLACED
    """With a salt, the jurors are asked to cache the conversation."""
    fresh: bytes = b""
    """If set, a secret that draws one of the jurors anew. That one goes first, and caches nothing."""
    asked_last: float = 0.0
    """The share of the jurors, slowest first, that go to the end of the order."""
    held: bool = True
    """Whether a user waits for the result. Then the whole bench is put in order, and not only the jury."""
    shown: bool = False
    """Whether the user has seen some of a held answer, which then can't start over."""
    foreseen: bool = False
    """Whether its query was known to need jurors before it began."""
    spare: bool = False
    """Whether it is a long answer beyond its gateway's fair share, whose hearings go ahead of no prompt."""
    filings: int = 1
    """How many cases the answer has had, with this one."""

    def rank(self, juror: bytes) -> bytes:
        """Each juror has a rank of its own, so one that comes or goes moves no other."""
        return digest(b"juror order", self.seed, juror)


class Planner:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime = runtime
        self._secret = runtime.random(32)

    def by_lottery(self, routine: bool) -> Plan:
        """An audit is routine if nothing speaks against its host or answer."""
        asked_last = ASKED_LAST_SHARE if routine else 0.0
        return Plan(self._runtime.random(32), DRAWN_LEAD, asked_last=asked_last, held=False)

    def checked(self, lead: int) -> Plan:
        """For an answer that a user waits for, and whose jurors are not kept."""
        return Plan(self._runtime.random(32), lead)

    def again(self, filings: int) -> Plan:
        """For a case from the docket. With a smaller lead, a colluder who is asked first would end it."""
        return Plan(self._runtime.random(32), HELD_LEAD, held=False, filings=filings)

    def referred(self, doubted: bool) -> Plan:
        """For the jury of a host whose answer others have read."""
        return Plan(
            self._runtime.random(32), PANEL_MAJORITY if doubted else DRAWN_LEAD, held=False, filings=2
        )

    def held(self, request: Request, placement: Placement) -> Plan:
        """The salt of `placement` names the conversation."""
        lot = self._runtime.random(32)
        turns = [place for place, message in enumerate(request.messages) if message.role == "assistant"]
        if not placement.salt or not (turns or request.tools):
            return Plan(lot, HELD_LEAD)
        seed = digest(b"kept jurors", self._secret, placement.salt)
        if turns:
            new = len(encode(request.messages[turns[-1] + 1 :])) / len(encode(request))
            if uniform(self._runtime) < min(max(new, FRESH_SHARES[0]), FRESH_SHARES[1]):
                return Plan(seed, HELD_LEAD + 1, placement, lot)
        return Plan(seed, HELD_LEAD, placement)
