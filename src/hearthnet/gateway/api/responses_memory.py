"""Recent responses, for clients that refer to them by id. They are only ever in memory.

Invariants:
- The steps that conversations begin with alike are kept and counted once, but for under `PIECE_BYTES`,
  whether a client named them or sent them again.
- A response goes before its time only if what is really kept is over a limit.
- `response` and `item` change nothing, and a piece never changes, so a request may be read in another thread.
"""

import hashlib
import math
from collections.abc import Awaitable, Callable, Hashable, Iterable, Iterator, Sequence
from dataclasses import dataclass

from hearthnet.gateway.api.conversation import Step
from hearthnet.gateway.outcome import AuditState, Completion
from hearthnet.ledger.records import Verdict
from hearthnet.net.expiring import ExpiringCache
from hearthnet.net.runtime import Runtime
from hearthnet.net.wire import Codec, encode

# The text of a few of the largest conversations, or of thousands of others.
MAX_KEPT_BYTES = 8 << 20

# Conversations share whole pieces, so an input is cut after each step that brings its piece to this size.
PIECE_BYTES = 256

# Each piece takes under a kilobyte besides its text.
MAX_KEPT_PIECES = 100_000

# How long a conversation outlasts its last use, here and for the page.
KEEP_HOURS = 12

_STEPS = Codec[list[Step]](list[Step])


@dataclass(slots=True, eq=False)
class Piece:
    """Some steps of one input, or one item of output."""

    parent: "Piece | None"
    packed: bytes
    digest: bytes
    """Of the whole conversation, up to its end."""
    users: int = 0
    """The pieces and responses that follow it directly."""

    def steps(self) -> list[Step]:
        return _STEPS.decode(self.packed)


@dataclass(slots=True, frozen=True)
class StoredResponse:
    id: str
    last: Piece
    """The end of its conversation, which has no instructions."""
    items: dict[str, Piece | None]
    """Its output, by id. A thought has no piece unless it led to a call, since no later prompt shows it."""
    answers: tuple[Completion, ...]
    """Its own, and of those that it went on from, enough to show if any is disproved or its host banned."""

    @property
    def disproved(self) -> bool:
        return any(answer.audit is AuditState.FAILED for answer in self.answers)

    def steps(self) -> Iterator[Step]:
        pieces = [self.last]
        while parent := pieces[-1].parent:
            pieces.append(parent)
        return (step for piece in reversed(pieces) for step in piece.steps())


def still_in_doubt(used: Iterable[StoredResponse]) -> list[Completion]:
    """Their answers that jurors have not passed. Of those that only a ban can undo, one for each host."""
    found: dict[Hashable, Completion] = {}
    for answer in (answer for response in used for answer in response.answers):
        if answer.audit is not AuditState.PASSED:
            audited = answer.audit in (AuditState.PENDING, AuditState.FAILED)
            key = id(answer) if audited else answer.hosts
            if key not in found or answer.ledger_time < found[key].ledger_time:
                found[key] = answer
    return list(found.values())


async def is_any_banned(
    answers: Sequence[Completion], bans_since: Callable[[int], Awaitable[list[Verdict] | None]]
) -> bool | None:
    """Whether a host of these was banned since its answer. None if the verdicts can't be had now."""
    if not answers:
        return False
    if (found := await bans_since(min(answer.ledger_time for answer in answers))) is None:
        return None
    latest = {ban.host: ban.time for ban in found}
    return any(latest.get(host, 0) > answer.ledger_time for answer in answers for host in answer.hosts)


class ResponseCache:
    def __init__(self, runtime: Runtime) -> None:
        self._lifetimes = ExpiringCache[str, StoredResponse](
            runtime, math.inf, KEEP_HOURS * 3600, dropped=self._forget
        )
        self._responses: dict[str, StoredResponse] = {}
        self._by_item: dict[str, StoredResponse] = {}
        self._by_digest: dict[bytes, Piece] = {}
        self.bytes = self.pieces = 0

    def response(self, response_id: str) -> StoredResponse | None:
        return self._responses.get(response_id)

    def item(self, item_id: str) -> StoredResponse | None:
        """The response that has this item."""
        return self._by_item.get(item_id)

    def expire(self) -> None:
        """Call this before looking anything up, because timers stand still while a machine sleeps."""
        self._lifetimes.trim()

    def prolong(self, used: Iterable[StoredResponse]) -> None:
        for response in used:
            self._lifetimes.prolong(response.id)

    def keep(
        self,
        response_id: str,
        before: Sequence[Step],
        output: dict[str, Step | None],
        answers: tuple[Completion, ...],
    ) -> bool:
        """Whether it is kept. A conversation that is over a limit by itself is not, and evicts nothing."""
        steps = [*before, *filter(None, output.values())]
        digests, sizes = [b""], [0]
        for packed in map(encode, steps):
            digests.append(hashlib.sha256(digests[-1] + packed).digest())
            sizes.append(sizes[-1] + len(packed) + 1)  # With the header of a piece of its own.
        if sizes[-1] > MAX_KEPT_BYTES or len(steps) > MAX_KEPT_PIECES:
            return False
        known = next((end for end in range(len(before), 0, -1) if digests[end] in self._by_digest), 0)
        last = self._by_digest.get(digests[known])
        for end in range(known + 1, len(before) + 1):
            if end == len(before) or sizes[end] - sizes[known] >= PIECE_BYTES:
                last, known = self._add(last, before[known:end], digests[end]), end
        items: dict[str, Piece | None] = {}
        ends = iter(digests[len(before) + 1 :])
        for item_id, step in output.items():
            items[item_id] = self._add(last, [step], next(ends)) if step else None
            last = items[item_id] or last
        assert last
        last.users += 1
        response = self._responses[response_id] = StoredResponse(response_id, last, items, answers)
        self._by_item.update(dict.fromkeys(items, response))
        self._lifetimes[response_id] = response
        while self.bytes > MAX_KEPT_BYTES or self.pieces > MAX_KEPT_PIECES:
            self._lifetimes.drop_oldest()
        return response_id in self._responses

    def _add(self, parent: Piece | None, steps: Sequence[Step], digest: bytes) -> Piece:
        piece = Piece(parent, _STEPS.encode(list(steps)), digest)
        if parent:
            parent.users += 1
        self._by_digest[digest] = piece
        self.bytes += len(piece.packed)
        self.pieces += 1
        return piece

    def _forget(self, response: StoredResponse) -> None:
        del self._responses[response.id]
        for item_id in response.items:
            del self._by_item[item_id]
        piece: Piece | None = response.last
        while piece:
            piece.users -= 1
            if piece.users:
                return
            if self._by_digest.get(piece.digest) is piece:
                del self._by_digest[piece.digest]
            self.bytes -= len(piece.packed)
            self.pieces -= 1
            piece = piece.parent
