"""The stand-in as a backend: real tokens and states, released at the profile's pace."""

from collections.abc import Callable, Sequence
from time import thread_time
from typing import cast

from hearthnet.ledger.records import Model
from hearthnet.models.backend import Room, Task, Writing
from hearthnet.models.ending import Ending, ending_is_valid
from hearthnet.models.engine import Answer, Finish, Grade, Token, new_counters
from hearthnet.models.prefixes import BLOCK_BYTES, BLOCK_TOKENS, TOKEN_BYTES
from hearthnet.models.profiles import Profile
from hearthnet.models.request import Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.standin.draft import BATCH_TOKENS, Draft, read_prompt
from hearthnet.models.standin.examples import rehearse
from hearthnet.models.standin.tokenizer import encode_tokens
from hearthnet.models.standin.weights import advance
from hearthnet.net.runtime import Runtime, Timer


class StandinEngine(Scheduler):
    def __init__(self, runtime: Runtime, model: Model, profile: Profile) -> None:
        super().__init__(runtime, Standin(runtime, model, profile, self))
        self.profile = profile

    def write(self, draft: Draft, count: int) -> list[Token]:
        """The next `count` tokens of an answer. Those past its end are left out afterwards."""
        return draft.write(count)

    def accepts(self, draft: Draft, given: Sequence[Token]) -> bool:
        """Whether another host's tokens are right. Either way `draft` moves past them."""
        return draft.agrees(given)

    def passes(self, draft: Draft, tokens: Sequence[Token]) -> bool:
        """As `accepts`, for a juror."""
        return draft.agrees(tokens)


class Standin:
    """`thread_time` only feeds the counters, so a seeded run still replays exactly."""

    on_full: Callable[[], object]

    def __init__(self, runtime: Runtime, model: Model, profile: Profile, engine: StandinEngine) -> None:
        self.runtime = runtime
        self.model = model
        self.profile = profile
        self.engine = engine
        self.counters = new_counters()
        self.speed = profile.speed
        self.streams = profile.streams
        self.room = Room(profile.cache_tokens, profile.saved_tokens)
        self.token_seconds = profile.stream_seconds(1)
        self.draft_pace = 0.0
        self._sequences: dict[int, list[int]] = {}
        """The state after each block."""
        self._copies: dict[int, int] = {}
        self._tasks: dict[int, _Task] = {}
        self._copied_at = 0.0

    @property
    def busy_seconds(self) -> float:
        return max(0.0, self._copied_at - self.runtime.now())

    def read_seconds(self, start: int, end: int) -> float:
        return self.profile.prefill_seconds(max(0, end - start))

    def restore_seconds(self, tokens: int) -> float:
        return self.profile.copy_seconds(tokens)

    def prepare(self, request: Request, ready: Callable[[], object], lane: bytes | None) -> None:
        """No request needs it."""

    def tokenize(self, request: Request) -> bytes:
        return read_prompt(self.model, request)

    def write(
        self,
        request: Request,
        prompt: bytes,
        given: Sequence[Token],
        on_first: Callable[[], object],
        on_end: Callable[[], object],
    ) -> Writing:
        return _Writing(self, request, prompt, given, on_first, on_end)

    def check(
        self, request: Request, prompt: bytes, answer: Answer, done: Callable[[Grade | None], object]
    ) -> Task:
        return _Check(self, request, prompt, answer, done)

    def read(self, task: Task, sequence: int, start: int, checkpoint: int) -> None:
        self._tasks[sequence] = cast(_Task, task)
        self._tasks[sequence].seat(self._sequences.setdefault(sequence, []), start)

    def cut(self, sequence: int, tokens: int) -> None:
        self.copy(sequence, sequence, tokens)
        if task := self._tasks.pop(sequence, None):
            task.pause()
        if not tokens:
            del self._sequences[sequence]

    def copy(self, source: int, target: int, tokens: int) -> None:
        states = self._tasks[source].states if source in self._tasks else self._sequences.get(source, [])
        self._sequences[target] = states[: tokens // BLOCK_TOKENS]

    def save(self, sequence: int, copies: dict[int, int]) -> None:
        self._copies |= {name: self._sequences[sequence][block] for block, name in copies.items()}
        self._pace(len(copies))

    def restore(self, sequence: int, copies: dict[int, int]) -> None:
        self._sequences.setdefault(sequence, []).extend(self._copies[name] for name in copies.values())
        self._pace(len(copies))

    def keep(self, copies: frozenset[int]) -> None:
        for name in self._copies.keys() - copies:
            del self._copies[name]

    def _pace(self, blocks: int) -> None:
        """Nothing is read while blocks are copied, either way."""
        seconds = self.profile.copy_seconds(blocks * BLOCK_TOKENS)
        self.counters["model_copy_seconds"] += seconds
        self._copied_at = self.runtime.now() + self.busy_seconds + seconds
        for task in self._tasks.values():
            if task.pause():
                task.run()

    def close(self) -> None:
        """It holds nothing but its tasks."""


class _Task:
    """Reading is a timer. A block's state is worked out when it is asked for."""

    kind = "prefill"
    cpu_counter = "model_cpu_generation_seconds"

    def __init__(
        self, backend: Standin, request: Request, prompt: bytes, tokens: Sequence[Token], trusted: int = 0
    ) -> None:
        """`tokens` follow the prompt. All but the first `trusted` are compared with the model's own."""
        rehearse(request)  # Raises RequestError now, and not when the prompt is read.
        self.context = prompt + encode_tokens(tokens)
        self._backend = backend
        self._runtime = backend.runtime
        self._request = request
        self._prompt_bytes = len(prompt)
        self._given, self._compared = tokens, trusted
        self._draft: Draft | None = None
        self._states: list[int] = []
        self._read = 0.0
        self._since: float | None = None
        self._timer: Timer | None = None

    @property
    def read(self) -> int:
        more = (
            0.0 if self._since is None else max(0.0, self._runtime.now() - self._since) * self._backend.speed
        )
        return min(round(self._read + more), len(self.context) // TOKEN_BYTES)

    @property
    def states(self) -> list[int]:
        states, context = self._states, self.context
        state = states[-1] if states else 0
        for start in range(len(states) * BLOCK_BYTES, self.read // BLOCK_TOKENS * BLOCK_BYTES, BLOCK_BYTES):
            states.append(state := advance(state, context[start : start + BLOCK_BYTES]))
        return states

    def seat(self, states: list[int], start: int) -> None:
        self._states, self._read = states, start
        self.run()

    def run(self) -> None:
        backend = self._backend
        seconds = backend.read_seconds(self.read, len(self.context) // TOKEN_BYTES)
        self._since = self._runtime.now() + backend.busy_seconds
        self._timer = self._runtime.call_later(backend.busy_seconds + seconds, self._on_timer)

    def pause(self) -> bool:
        """Returns whether it was being read."""
        if self._since is None or not self._timer:
            return False
        self._timer.cancel()
        self._book(self.read)
        return True

    def stop(self) -> None:
        self.pause()
        if self._timer:
            self._timer.cancel()
            self._timer = None

    def _book(self, read: int) -> None:
        backend = self._backend
        backend.counters[f"model_{self.kind}_seconds"] += backend.read_seconds(round(self._read), read)
        self._read, self._since = read, None

    def _on_timer(self) -> None:
        self._book(len(self.context) // TOKEN_BYTES)
        began = thread_time()
        draft = self._draft = self._draft or self._begin_draft()
        # Long answers are compared a batch at a time, so that the host's other work goes on.
        batch = self._given[self._compared : self._compared + BATCH_TOKENS]
        self._compared += len(batch)
        agreed = not batch or self._agrees(draft, batch)
        then = self.run if agreed and self._compared < len(self._given) else self._on_read(draft, agreed)
        self._backend.counters[self.cpu_counter] += thread_time() - began
        then()

    def _begin_draft(self) -> Draft:
        blocks = self._prompt_bytes // BLOCK_BYTES
        rest = self.context[blocks * BLOCK_BYTES : self._prompt_bytes]
        draft = Draft(
            self._backend.model, self._request, advance(self.states[blocks - 1] if blocks else 0, rest)
        )
        draft.read(self._given[: self._compared])
        return draft

    def _agrees(self, draft: Draft, tokens: Sequence[Token]) -> bool:
        raise NotImplementedError

    def _on_read(self, draft: Draft, agreed: bool) -> Callable[[], object]:
        """Do the model's work on the context, and return the callback to make."""
        raise NotImplementedError


class _Check(_Task):
    kind = "audit"
    cpu_counter = "model_cpu_audit_seconds"

    def __init__(
        self,
        backend: Standin,
        request: Request,
        prompt: bytes,
        answer: Answer,
        done: Callable[[Grade], object],
    ) -> None:
        super().__init__(backend, request, prompt, answer.tokens, answer.start)
        self._answer = answer
        self._done = done

    def _agrees(self, draft: Draft, tokens: Sequence[Token]) -> bool:
        return self._backend.engine.passes(draft, tokens)

    def _on_read(self, draft: Draft, agreed: bool) -> Callable[[], object]:
        """The model is exact, so one wrong token is proof."""
        counted = self._answer.prompt_tokens == self._prompt_bytes // TOKEN_BYTES
        right = agreed and counted and ending_is_valid(self._backend.model, self._request, self._answer)
        self._backend.counters["model_audits"] += 1
        return lambda: self._done(Grade.PASS if right else Grade.FAIL)


class _Writing(_Task):
    """Tokens are computed a batch ahead and released by the clock, so a batch costs one wake-up."""

    unproved = broken = marked = False
    unenforceable = ""

    def __init__(
        self,
        backend: Standin,
        request: Request,
        prompt: bytes,
        given: Sequence[Token],
        on_first: Callable[[], object],
        on_end: Callable[[], object],
    ) -> None:
        super().__init__(backend, request, prompt, given)
        self.finish: Finish | None = None
        self.rejected = False
        self._callbacks: tuple[Callable[[], object], Callable[[], object]] | None = on_first, on_end
        self._tokens = list(given)
        self._start = self._taken = self._released = len(given)
        self._ending = Ending(backend.model, request, len(prompt) // TOKEN_BYTES)
        self._first_at: float | None = None

    def take(self) -> list[Token]:
        if self._first_at is None:
            return []
        if self._callbacks:
            due = 1 + int((self._runtime.now() - self._first_at) * self._backend.profile.stream_speed)
            due = due if self._backend.profile.paced else len(self._tokens)
            self._released = max(self._released, min(self._start + due, len(self._tokens)))
        tokens = self._tokens[self._taken : self._released]
        self._taken = self._released
        self.finish = self._ending.finish if self._taken == len(self._tokens) else None
        return tokens

    def stop(self) -> None:
        super().stop()
        if self._callbacks and self._first_at is not None:
            backend, made = self._backend, self._tokens[self._start : self._released]
            self.context += encode_tokens(made)
            self._read += len(made)
            backend.counters["model_generated_tokens"] += len(made)
            backend.counters["model_decode_seconds"] += len(made) * backend.token_seconds / backend.streams
        self._callbacks = None

    def _agrees(self, draft: Draft, tokens: Sequence[Token]) -> bool:
        return self._backend.engine.accepts(draft, tokens)

    def _on_read(self, draft: Draft, agreed: bool) -> Callable[[], object]:
        assert self._callbacks
        given, (on_first, on_end) = self._tokens, self._callbacks
        if not agreed or self._ending.admit(given) < len(given):
            self.rejected = True
            return on_end
        self._first_at = self._runtime.now()
        self._write_batch(draft, self._first_at)
        return on_first

    def _write_batch(self, draft: Draft, first_at: float) -> None:
        backend, ending = self._backend, self._ending
        if not ending.finish:
            batch = backend.engine.write(draft, min(ending.room, BATCH_TOKENS))
            self._tokens += batch[: ending.admit(batch)]
        last_at = first_at + (len(self._tokens) - self._start - 1) * backend.token_seconds
        delay = max(0.0, last_at - self._runtime.now())
        self._timer = self._runtime.call_later(delay, lambda: self._on_batch_due(draft, first_at))

    def _on_batch_due(self, draft: Draft, first_at: float) -> None:
        assert self._callbacks
        self._released = len(self._tokens)
        if self._ending.finish:
            self._callbacks[1]()
        else:
            began = thread_time()
            self._write_batch(draft, first_at)
            self._backend.counters[self.cpu_counter] += thread_time() - began
