"""Hosts' answers to open calls, as one relay has heard them. They decide whom a member lets be withdrawn.

A host hands its answer to its doors, which offer it to every seat. Each seat passes it on to the leaders,
and then votes for no block that withdraws the host. So leaders who keep an answer out silence no one.

A member objects only for an answer that the leader has had time to get from it. Colluders could otherwise
show answers to voters alone, have honest leaders' blocks refused, and so hide an outage.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from math import inf

from hearthnet.ledger.follow.messages import MAX_OFFERED, PATIENCE_SECONDS
from hearthnet.ledger.state.book import Book
from hearthnet.ledger.state.transactions import well_formed
from hearthnet.net.runtime import Runtime

# Colluders who lead in a row can hurry the ledger's clock, so a member also times each call on its own.
LEAST_WAIT_SECONDS = 4.0


@dataclass
class _Call:
    time: int
    seen: float
    answer: bytes = b""
    passed: float = inf
    """When the answer first went from here to the leaders."""


class Answers:
    def __init__(self, runtime: Runtime, book: Book, own: bytes) -> None:
        self._runtime = runtime
        self._book = book
        self._own = own
        self._calls: dict[bytes, _Call] = {}
        self._unsent: dict[bytes, _Call] = {}
        self._sent = 0
        """These two concern the next height's offers."""

    def on_block(self) -> None:
        before, self._calls = self._calls, {}
        for host, time in self._book.open_calls().items():
            known = before.get(host)
            self._calls[host] = known if known and known.time == time else _Call(time, self._runtime.now())
        self._unsent = {host: call for host, call in self._calls.items() if call.answer}
        self._sent = 0

    def hear(self, transactions: Iterable[bytes]) -> bool:
        """Keep any answers among them, and return whether one waits to be offered. A dud ends the search."""
        for transaction in transactions if self._calls else ():
            if not (found := well_formed(transaction)):
                break
            call = self._calls.get(host := found.signer)
            if call and not call.answer:
                if not self._book.answers(transaction):
                    break
                call.answer, self._unsent[host] = transaction, call
        return bool(self._unsent)

    def take_new(self) -> tuple[tuple[bytes, ...], tuple[bytes, ...]]:
        """The answers to offer now: to the next leaders, and those of our own hosts to every seat."""
        due = sorted(self._unsent.items(), key=lambda item: item[1].passed)[: MAX_OFFERED - self._sent]
        for _, call in due:
            if self._book.answers(call.answer):
                call.passed = min(call.passed, self._runtime.now())
            else:  # It has gone stale, and must not keep a dead host present.
                call.answer, call.passed = b"", inf
        self._unsent.clear()
        self._sent += len(due)
        nodes, answers = self._book.roster.nodes, {host: call.answer for host, call in due if call.answer}
        door = nodes[self._own].number if self._own in nodes else None
        return tuple(answers.values()), tuple(answers[host] for host in answers if door in nodes[host].doors)

    def may_name(self, host: bytes) -> bool:
        """Whether a leader may withdraw the host, and be sure of the honest votes."""
        call = self._calls[host]
        return not call.answer and self._runtime.now() - call.seen >= LEAST_WAIT_SECONDS + PATIENCE_SECONDS

    def is_silent(self, host: bytes, due: float) -> bool:
        """Whether a voter lets the host be withdrawn. No honest leader begins this block before `due`."""
        call, now = self._calls[host], self._runtime.now()
        earliest = call.seen + LEAST_WAIT_SECONDS
        return now >= earliest and call.passed > min(now, max(due, earliest)) - PATIENCE_SECONDS

    def __contains__(self, host: bytes) -> bool:
        """Whether the host is called."""
        return host in self._calls
