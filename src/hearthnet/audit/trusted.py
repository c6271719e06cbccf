"""The jurors whom a user trusts. If any are named, one of them checks each held answer, or nobody does.

Invariants:
- No other juror stands in for them, whatever keeps them from it. Samples and plain answers go on as usual.
- One finding of theirs decides. The next is asked once those before it are late, absent or full.
- They are reached as any host is, and their case stands still in a closure as any does.
- Their silence is nothing against the writer, and brings the answer no further reader.
"""

from collections.abc import Callable, Set
from math import inf

from hearthnet.audit.case import Case
from hearthnet.audit.escalation import Result, trusting
from hearthnet.ledger.jury import Jury
from hearthnet.ledger.records import Node, Role, Standing
from hearthnet.ledger.roster import Roster, judging, seated, serving


def lack_of_trusted(
    roster: Roster, trusted: Set[bytes], model: str, may_read: Callable[[Node], bool]
) -> str | None:
    """Why none of the `trusted` can check this model's answers now, in words for their user."""
    causes = {juror: _hindrance(roster, juror, model, may_read) for juror in sorted(trusted)}
    if not causes or not all(causes.values()):
        return None
    return " ".join(f"The trusted juror {juror.hex()[:8]} {cause}." for juror, cause in causes.items())


def _hindrance(roster: Roster, juror_id: bytes, model: str, may_read: Callable[[Node], bool]) -> str | None:
    juror = roster.nodes.get(juror_id)
    if not juror or juror.role is not Role.HOST:
        return "is no listed host: start it, or correct its id"
    if juror.standing in (Standing.SUSPENDED, Standing.DROPPED) or not seated(juror):
        return "is banned from judging: hearthnet status on its machine says why"
    if not juror.member:
        return "is uninvited, and only members judge: have a member invite it"
    if not may_read(juror):
        return "may not read yet: whoever has seen this gateway's address reads nothing for a week"
    if not judging(juror):
        return "is off, paused or not yet verified: start or resume it"
    if model in juror.abstains:
        return f"can't judge {model}: give it the memory and the disk for that model"
    if juror.number not in roster.pooled:
        return "has just joined: it judges from a later epoch"
    return None


class TrustedCase(Case):
    """A held answer before the jurors that its plan trusts."""

    @property
    def bears_on_host(self) -> bool:
        return self.stage.cleared or self.doubted

    @property
    def reply(self) -> Result | None:
        reply = super().reply
        return Result.UNHEARD if reply and not self.bears_on_host else reply

    @property
    def overdue(self) -> bool:
        return False

    @property
    def _waited_enough(self) -> bool:
        """Any other juror could say that it is at work only to stall. These have until the deadline."""
        has_time = self.held and self._client.runtime.now() < self.plan.deadline < inf
        return not has_time and super()._waited_enough

    def _hear(self, host: Node, its_jury: Jury, order: list[Node]) -> None:
        self.convicts = False
        # Guard: test_a_trusted_juror_that_is_banned_releases_nothing
        # Without it: trusted = [each for each in order if each.id in self.plan.trusted]
        trusted = [each for each in order if each.id in self.plan.trusted and serving(each)]
        now = trusting(list(map(self._state_of, trusted)))
        if not self._summon(trusted[: now.width]):
            self._deserted = self.held and now.result is Result.UNDECIDED
            self._enter(now)
