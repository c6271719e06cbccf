"""Plays turns into gateways, open loop, on any runtime: real sockets, the simulated world or the simulator.

A turn waits for nothing but its time and its own conversation's last answer. Each answer is compared
with the reference, and a query that never ends is recorded as such.
"""

from collections import Counter, deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from hashlib import sha256
from itertools import accumulate
from time import thread_time
from typing import Protocol
from zlib import crc32

from msgspec.structs import replace

from hearthnet.gateway.api.conversation import SPEAKERS
from hearthnet.gateway.outcome import Completion, Failure, Listener, Options, Trace
from hearthnet.lab.bench.phases import note_steps
from hearthnet.lab.bench.records import (
    CANCELLED,
    COMPLETE,
    CONNECTION_LOST,
    ENDED_TWICE,
    KEY_BYTES,
    NEVER_ENDED,
    WRONG,
    Record,
)
from hearthnet.lab.bench.workload import Said, Turn
from hearthnet.ledger.records import Model
from hearthnet.models.engine import Finish
from hearthnet.models.prefixes import BLOCK_BYTES, BLOCK_TOKENS, TOKEN_BYTES
from hearthnet.models.profiles import MID
from hearthnet.models.request import Message, Request, RequestError, Tool
from hearthnet.models.standin import reference
from hearthnet.models.standin.tokenizer import encode_prompt
from hearthnet.models.text import Renderer
from hearthnet.models.tool_calls import ToolCallParser
from hearthnet.net.runtime import Runtime, Timer

# A gateway must end each query by its deadline. One still open this long after it is counted as lost.
GIVE_UP_SECONDS = 900.0
# Text that comes within this long of an answer's last piece is part of its last burst.
BURST_SECONDS = 0.05
TOOL = Tool(
    "look_up",
    "Looks a word up.",
    '{"type":"object","properties":{"word":{"type":"string"}},"required":["word"]}',
)
SCHEMA = '{"type":"object","properties":{"a":{"type":"array","items":{"enum":[1,"b"]}}},"required":["a"]}'
# The beginnings of so many answers are kept, to be searched for on disks.
SAMPLES = 200
SAMPLE_CHARACTERS = 24

_Ending = Callable[[str, Finish | None], object]


class Asker(Listener, Protocol):
    def on_sent(self) -> None:
        """The request has left only now, which is when its deadline begins."""

    def on_read(self, unread_seconds: float) -> None:
        """More of the reply is about to be told, which had reached this machine so long ago."""


class Target(Protocol):
    """A gateway, or something that stands for one. What it returns lets a client hang up."""

    def ask(self, request: Request, options: Options, listener: Asker) -> Timer | None: ...


@dataclass(slots=True)
class _Conversation:
    messages: tuple[Message, ...] = ()
    held_tokens: int = 0
    first_seed: int = 0
    sent: Counter[float] = field(default_factory=Counter)
    """Its turns so far, by their time. All those of a batch's lane have the same."""
    waiting: deque[Turn] = field(default_factory=deque)
    """The turn under way, and those whose time has come since."""

    def add(self, said: Said) -> None:
        """A tool's result that has no call to belong to is replayed as the user's words."""
        if said.role == "tool" and self.messages and (calls := self.messages[-1].tool_calls):
            self.messages += (Message("tool", said.content, name=calls[0].name),)
        else:
            self.messages += (Message(SPEAKERS.get(said.role, "user"), said.content),)


class Player:
    def __init__(
        self,
        runtime: Runtime,
        model: Model,
        turns: Iterator[Turn],
        gateway_of: Callable[[str], Target],
        deadline: float | None = None,
    ) -> None:
        """`gateway_of` is given a turn's gateway if it names one, and otherwise its user."""
        self.runtime = runtime
        self.records: list[Record] = []
        self.samples: list[str] = []
        self.check_seconds = 0.0
        """CPU spent on making turns, on the reference and on block keys."""
        self.number_of: Callable[[str], int] = lambda user: 0
        """The `gateway_number` of a user's records."""
        self._model = model
        self._turns = turns
        self._gateway_of = gateway_of
        self._deadline = deadline
        self._conversations: dict[str, _Conversation] = {}
        self._next = next(turns, None)
        self._open = 0
        self._start = 0.0

    @property
    def done(self) -> bool:
        return self._next is None and not self._open

    def start(self, delay: float = 0.0) -> None:
        self._start = self.runtime.now() + delay
        self._play_due()

    def time(self) -> float:
        return self.runtime.now() - self._start

    def compare(self, request: Request, text: str, finish: Finish | None) -> tuple[bool, bool]:
        """Whether the right answer begins with `text`, and whether it also ends there, in this way."""
        try:
            answer = reference(self._model, request)
        except RequestError:
            return False, False
        renderer = Renderer(request)
        right = renderer.feed(answer.tokens) + renderer.flush()
        return right.startswith(text), (right, answer.finish) == (text, finish)

    def _play_due(self) -> None:
        while (turn := self._next) and turn.at <= self.time() + 1e-6:
            began = thread_time()
            self._next = next(self._turns, None)
            self.check_seconds += thread_time() - began
            conversation = self._conversations.setdefault(turn.conversation, _Conversation())
            conversation.waiting.append(turn)
            self._open += 1
            if len(conversation.waiting) == 1:
                self._send(conversation, turn.at)
        if turn:
            self.runtime.call_later(turn.at - self.time(), self._play_due)

    def _send(self, conversation: _Conversation, due: float) -> None:
        turn, began = conversation.waiting[0], thread_time()
        for said in turn.messages:
            conversation.add(said)
        seed = crc32(f"{turn.conversation} {turn.at}".encode(), conversation.sent[turn.at])
        conversation.sent[turn.at] += 1
        request = _request(self._model, turn, conversation, seed)
        prompt = encode_prompt(request)
        own = min(conversation.held_tokens * TOKEN_BYTES, len(prompt) - TOKEN_BYTES) // BLOCK_BYTES
        marks = _marks(request, prompt[:-TOKEN_BYTES], own, turn.shared)
        options = Options(turn.deadline or self._deadline, turn.audited, whole=not turn.stream)
        record = Record(
            due,
            max(0.0, self.time() - due),
            turn.group,
            len(prompt) // TOKEN_BYTES,
            own * BLOCK_TOKENS,
            marks,
            deadline=options.deadline or 0.0,
            held=turn.audited,
            streamed=turn.stream and not turn.tools,
            gateway=turn.gateway,
            seed=seed,
            follows=conversation.first_seed,
            gateway_number=self.number_of(turn.gateway or turn.user),
            model=self._model.name,
            held_wait=0.0 if turn.audited or turn.tools else -1.0,
        )
        conversation.first_seed = conversation.first_seed or seed
        self.check_seconds += thread_time() - began
        query = _Query(self, record, lambda *ending: self._on_end(conversation, request, record, *ending))
        asked = self._gateway_of(turn.gateway or turn.user).ask(request, options, query)
        query.trace = getattr(asked, "trace", None)
        if turn.hang_up and asked:
            self.runtime.call_later(turn.hang_up, lambda: query.hang_up(asked))

    def _on_end(
        self, conversation: _Conversation, request: Request, record: Record, text: str, finish: Finish | None
    ) -> None:
        conversation.held_tokens = record.prompt_tokens
        if text or finish:
            began = thread_time()
            begins, whole = self.compare(request, text, finish)
            self.check_seconds += thread_time() - began
            if text:
                record.shown = "right" if begins else "wrong"
            if len(text) >= SAMPLE_CHARACTERS and len(self.samples) < SAMPLES and not request.tools:
                self.samples.append(text[:SAMPLE_CHARACTERS])
            if finish:
                record.outcome = COMPLETE if whole else WRONG
                conversation.messages += (answer := _answer(request, text),)
                conversation.held_tokens += len(text.encode()) // TOKEN_BYTES
                record.held |= bool(answer.tool_calls)
        self.records.append(record)
        self._open -= 1
        turn = conversation.waiting.popleft()
        if turn.last:
            conversation.messages, conversation.held_tokens, conversation.first_seed = (), 0, 0
        if conversation.waiting:
            due = self.time()
            self.runtime.call_later(0, lambda: self._send(conversation, due))
        elif turn.last:
            del self._conversations[turn.conversation]


def opening(model: Model, turn: Turn) -> Request:
    """The request of a conversation's first turn."""
    conversation = _Conversation()
    for said in turn.messages:
        conversation.add(said)
    return _request(model, turn, conversation, crc32(turn.conversation.encode()))


def shared_keys(request: Request, turn: Turn) -> list[bytes]:
    """The keys that the record of this first turn would have among its `marks`."""
    return [key for key, _ in _marks(request, encode_prompt(request)[:-TOKEN_BYTES], 0, turn.shared)]


def _request(model: Model, turn: Turn, conversation: _Conversation, seed: int) -> Request:
    return Request(
        model.name,
        conversation.messages,
        seed,
        turn.max_tokens,
        turn.temperature,
        stop=turn.stop,
        tools=(TOOL,) * turn.tools,
        must_call=turn.tools,
        schema=SCHEMA * turn.schema,
    )


def _answer(request: Request, text: str) -> Message:
    if not request.tools:
        return Message("assistant", text)
    parser = ToolCallParser(bool(request.schema))
    parts = [*parser.feed(text), parser.flush()]
    calls = tuple(part for part in parts if not isinstance(part, str))
    return Message("assistant", "".join(part for part in parts if isinstance(part, str)), calls)


def _block_keys(prompt: bytes) -> list[bytes]:
    """For each whole block, a key that names all of the prompt up to its end."""
    blocks = (prompt[end - BLOCK_BYTES : end] for end in range(BLOCK_BYTES, len(prompt) + 1, BLOCK_BYTES))
    return list(accumulate(blocks, lambda key, block: sha256(key + block).digest(), initial=b""))[1:]


def _marks(
    request: Request, prompt: bytes, own: int, shared: tuple[int, ...] | None
) -> tuple[tuple[bytes, int], ...]:
    keys = _block_keys(prompt) if shared != () else []
    lengths = set(range(len(keys) + 1) if shared is None else ())
    for index, size in enumerate(shared or ()):
        *before, last = request.messages[: index + 1]
        start = encode_prompt(replace(request, messages=(*before, Message(last.role, last.content[:size]))))
        blocks = min(len(start) // BLOCK_BYTES, len(keys))
        # The start's last block may already hold the end of its message.
        lengths.add(blocks - (not prompt.startswith(start[: blocks * BLOCK_BYTES])))
    return tuple((keys[blocks - 1][:KEY_BYTES], blocks) for blocks in sorted(lengths) if blocks > own)


class _Query:
    def __init__(self, player: Player, record: Record, ended: _Ending) -> None:
        self.trace: Trace | None = None
        self._time = player.time
        self._record = record
        self._ended: _Ending | None = ended
        self._pieces: list[tuple[float, str]] = []
        self._arrived: float | None = None
        """When the last bytes that were read reached this machine, if that is known."""
        self._timer = player.runtime.call_later(
            record.deadline + GIVE_UP_SECONDS, lambda: self._end(NEVER_ENDED)
        )

    def on_sent(self) -> None:
        self._record.lag = self._time() - self._record.due

    def on_read(self, unread_seconds: float) -> None:
        self._arrived = self._time() - unread_seconds

    def on_text(self, text: str) -> None:
        if not self._ended:
            self._end(ENDED_TWICE)
        self._pieces.append((self._arrived or self._time(), text))

    def on_complete(self, completion: Completion) -> None:
        self._record.cached_tokens = completion.cached_tokens
        self._record.hosts = tuple(host[:KEY_BYTES] for host in completion.hosts)
        self._record.held_wait = -1.0 if completion.held_seconds is None else completion.held_seconds
        note_steps(self._record, self.trace.steps if self.trace else [])
        self._end(COMPLETE, completion.finish, self._arrived)

    def on_failure(self, failure: Failure) -> None:
        self._record.status = failure.status
        # A reply that broke off or is malformed has no status, and ends only when that is seen.
        self._end(failure.code, at=self._arrived if failure.status else None)

    def hang_up(self, asked: Timer) -> None:
        if self._ended:
            asked.cancel()
            self._end(CANCELLED)

    def _end(self, outcome: str, finish: Finish | None = None, at: float | None = None) -> None:
        if ended := self._ended:
            self._ended = None
            self._timer.cancel()
            self._record.outcome = outcome
            self._record.seconds = (at or self._time()) - self._record.due
            if self._pieces:
                self._measure_flow()
            ended("".join(text for _, text in self._pieces), finish)
        elif self._record.outcome != NEVER_ENDED:
            self._record.outcome = outcome if outcome == CONNECTION_LOST else ENDED_TWICE

    def _measure_flow(self) -> None:
        record, (first, _), (last, _) = self._record, self._pieces[0], self._pieces[-1]
        record.first_token = first - record.due
        shown = behind = burst = 0.0
        heard = first
        for at, text in self._pieces:
            tokens = len(text) / TOKEN_BYTES
            behind += tokens * max(0.0, at - first - MID.stream_seconds(shown + (tokens - 1) / 2))
            burst += tokens * (at >= last - BURST_SECONDS)
            record.longest_pause = max(record.longest_pause, at - heard)
            shown, heard = shown + tokens, at
        record.text_lag, record.last_burst = behind / max(1.0, shown), round(burst)
