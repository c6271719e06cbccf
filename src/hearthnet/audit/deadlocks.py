"""Doubts that no verdict settles may take only a minority of a model's writers out of use, and none of three.

A doubted host completes nothing until jurors pass it, so its queries go to others. If jurors can't pass it,
whoever doubts every host but its friends would have those write, and so read, every answer. The gateway can't
tell that from most hosts cheating, and so refuses. See journal/bugs/one_liar_takes_all_queries.md.
"""

from collections.abc import Iterable
from typing import NamedTuple

from cachetools import TTLCache

from hearthnet.audit.case import Case
from hearthnet.audit.escalation import JurorState, Result
from hearthnet.audit.probation import MAX_HOSTS, Probations
from hearthnet.ledger.jury import bench
from hearthnet.ledger.records import Node
from hearthnet.ledger.refusals import lack_of_readers
from hearthnet.ledger.roster import offering, serving
from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Runtime
from hearthnet.overlay.client.choice import FEWEST_READERS
from hearthnet.overlay.client.exposure import Exposure

# How long a tie stands. Honest jurors can differ by chance, and each new try shows a liar a few prompts.
TIE_SECONDS = 600.0


class _Tie(NamedTuple):
    heard: frozenset[bytes]
    against: frozenset[bytes]


class Deadlocks:
    def __init__(self, runtime: Runtime, ledger: Ledger, probations: Probations) -> None:
        self._ledger = ledger
        self._probations = probations
        self._ties = TTLCache[bytes, _Tie](MAX_HOSTS, TIE_SECONDS, runtime.now)
        """By host."""

    def note(self, case: Case) -> None:
        """A case of a host that was doubted already has not passed. If no juror passed it, they agree.

        One juror's silence can be a veto as well. That of many is more likely an overload, and absence ends.
        """
        asked = {juror: each for juror, each in case.summonses.items() if each.state is not JurorState.ABSENT}
        passed = frozenset(juror for juror, each in asked.items() if each.state is JurorState.PASS)
        heard = frozenset(juror for juror in asked if asked[juror].finding or len(passed) == len(asked) - 1)
        if case.result is Result.UNDECIDED and passed and passed < heard:
            self._ties[case.host] = _Tie(heard, heard - passed)

    def forget(self, host: bytes) -> None:
        self._ties.pop(host, None)

    def refusal(self, model: str, exposure: Exposure) -> str | None:
        """Why no host of the model may be asked. It counts members' operators, whom no one can make up."""

        def writes(host: Node) -> bool:
            return host.model == model and host.member and offering(host) and exposure.may_read(host)

        nodes = self._ledger.roster.nodes
        doubted = list(filter(writes, filter(None, map(nodes.get, self._probations.doubted()))))
        if not _are_many(doubted, filter(writes, nodes.values())):
            return None
        causes = {host: cause for host in doubted if (cause := self._cause(host, exposure))}
        if not _are_many(causes, filter(writes, nodes.values())):
            return None
        return (
            f"Too many hosts of {model} are doubted, and jurors can't clear them. Queries are refused, since "
            f"whoever doubts them could otherwise read every prompt. {next(iter(causes.values()))}"
        )

    def _cause(self, host: Node, exposure: Exposure) -> str | None:
        """Why jurors can't clear this doubted host, if they can't."""
        roster = self._ledger.roster
        if lack_of_readers(roster, host, exposure.may_read):
            return "Too few jurors are present. Service resumes by itself when more return."
        jurors = filter(exposure.may_read, bench(roster, roster.epoch.number, host).jurors)
        readers, tie = {juror.id for juror in jurors if serving(juror)}, self._ties.get(host.id)
        if not (tie and readers <= tie.heard and (against := readers & tie.against)):
            return None
        return (
            f"Their jurors are split, and host {min(against).hex()[:8]} doesn't pass them. "
            "Invite another member to break the tie. Or have the founders vote on whoever is wrong, with "
            "hearthnet network expel."
        )


def _are_many(hosts: Iterable[Node], writers: Iterable[Node]) -> bool:
    """Most by operator, or any of three, where the doubter would write half. It reads as few as it can."""
    count, seen = len({host.operator for host in hosts}), set[bytes]()
    for writer in writers if count else ():
        seen.add(writer.operator)
        if len(seen) >= max(2 * count, FEWEST_READERS + 1):
            return False
    return bool(count)
