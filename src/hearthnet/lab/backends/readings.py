"""What a recorder would read from a node's pages, taken straight from a simulated node's ledger."""

from collections.abc import Callable
from functools import lru_cache

import msgspec

from hearthnet.lab.events import ID_DIGITS, Status, Verdict
from hearthnet.ledger import records
from hearthnet.ledger.view import Ledger
from hearthnet.node.verdicts import verdict_json


def status(node: str, ledger: Ledger, asked: float, at: float, ready: bool, queries: int = 0) -> Status:
    ready, roster = ready and ledger.leased(), ledger.roster
    seats = tuple(seat.id.hex()[:ID_DIGITS] for seat in roster.epoch.committee)
    chain = roster.verdict_chain.hex()[:ID_DIGITS]
    return Status(node, asked, at, ready, ledger.height, seats, queries, roster.verdict_count, chain)


def list_verdicts(
    ledger: Ledger,
    done: Callable[[tuple[Verdict, ...]], object],
    insist: bool = False,
    listed: tuple[Verdict, ...] = (),
) -> None:
    """Page through them as a client would. Told to come back later, it gives up unless it must `insist`."""

    def take(page: list[records.Verdict] | None) -> None:
        if page == []:
            done(listed)
        elif page or insist:
            list_verdicts(ledger, done, insist, (*listed, *map(as_listed, page or ())))

    ledger.verdicts(len(listed), take)


@lru_cache(maxsize=4096)
def as_listed(verdict: records.Verdict) -> Verdict:
    return msgspec.convert(verdict_json(verdict) | {"host": verdict.host.hex()[:ID_DIGITS]}, Verdict)
