"""Followers' messages that wait for the ledger's process. Senders take turns, and so do each one's links.

So a flood delays only its own sender, and a quiet link of that sender by one message from each of the others.
"""

from collections import deque
from collections.abc import Hashable
from dataclasses import dataclass, field
from typing import Generic, TypeVar

L = TypeVar("L", bound=Hashable)

# Thousands of requests, or a few hundred of the largest transactions.
MAX_WAITING_BYTES = 4 << 20
# What a message counts for besides its bytes. It bounds their number, and so the time that they take.
MESSAGE_BYTES = 1 << 10


@dataclass
class _Line:
    size: int = 0
    messages: deque[bytes] = field(default_factory=deque)


@dataclass
class _Sender(Generic[L]):
    size: int = 0
    lines: dict[L, _Line] = field(default_factory=dict)


class Turns(Generic[L]):
    def __init__(self) -> None:
        self._senders: dict[Hashable, _Sender[L]] = {}
        self._size = 0

    def __bool__(self) -> bool:
        return bool(self._senders)

    def add(self, name: Hashable, link: L, message: bytes) -> None:
        """Without room, the fullest link of the fullest sender loses its messages. Followers repeat those."""
        sender = self._senders.setdefault(name, _Sender())
        sender.lines.setdefault(link, _Line()).messages.append(message)
        self._count(name, link, MESSAGE_BYTES + len(message))
        while self._size > MAX_WAITING_BYTES:
            name, sender = max(self._senders.items(), key=lambda item: item[1].size)
            link, line = max(sender.lines.items(), key=lambda item: item[1].size)
            self._count(name, link, -line.size)

    def take(self) -> tuple[L, bytes]:
        name = next(iter(self._senders))
        sender = self._senders[name] = self._senders.pop(name)
        link = next(iter(sender.lines))
        line = sender.lines[link] = sender.lines.pop(link)
        message = line.messages.popleft()
        self._count(name, link, -MESSAGE_BYTES - len(message))
        return link, message

    def _count(self, name: Hashable, link: L, change: int) -> None:
        """A link or a sender that has nothing left is forgotten."""
        sender = self._senders[name]
        sender.lines[link].size += change
        sender.size += change
        self._size += change
        if not sender.lines[link].size:
            del sender.lines[link]
        if not sender.size:
            del self._senders[name]
