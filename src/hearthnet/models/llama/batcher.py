"""The model's thread: it obeys the cache, reads in slices, and between them steps every stream.

Invariants:
- However much is read or copied, streams get a token in `TOKEN_SECONDS` on average meanwhile.
- A task is read only once all earlier orders have been carried out.
- If tasks outgrow the pool, and the cache then makes no room, the newest breaks off.
- A slice has a pass of its own. In a shared one, llama.cpp would have it attend to every stream's cells.
- Only a task that has the model to itself reads a draft, so no other waits for one. A wrong draft's cells are
  gone before the next order.
- Between two steps, only what needs their logits is done, since a GPU then stands idle.
- Streams go on while given tokens are weighed. No slice is read meanwhile: it would overwrite their logits.
"""

import logging
from array import array
from collections import deque
from collections.abc import Callable, Iterable
from concurrent.futures import Future, wait
from functools import partial
from itertools import pairwise
from math import ceil
from threading import Event, Thread
from time import monotonic, process_time
from typing import NamedTuple

from hearthnet.models.backend import Room
from hearthnet.models.engine import EngineError, new_counters
from hearthnet.models.llama import drawing
from hearthnet.models.llama.costs import Cost
from hearthnet.models.llama.doubts import PASS_TOKENS
from hearthnet.models.llama.drafts import DraftCosts
from hearthnet.models.llama.memory import PoolPlan
from hearthnet.models.llama.native import BATCH_OUTPUTS, BATCH_TOKENS, Context, Logits, Run, dismiss_workers
from hearthnet.models.llama.pool import Pool
from hearthnet.models.llama.tasks import Callback, Task
from hearthnet.models.llama.threads import DeepThread
from hearthnet.models.llama.workshop import Workshop
from hearthnet.models.prefixes import BLOCK_TOKENS
from hearthnet.models.settings import cores, lower_priority

log = logging.getLogger(__name__)

# The least reading between two steps, and a slice's length with no stream, when a shorter prompt may come.
SLICE_SECONDS, LONG_SLICE_SECONDS = 0.1, 0.6
# A step of a few streams can cost as much as one of many, so this many times as long is read between two.
READING_PER_STEP = 6
# Under a block, attention on a CPU takes a path that is up to this many times as slow.
SLOW_ATTENTION = 3
# So a block is split only past this, which is half the pause that gateways allow a stream.
MAX_SLICE_SECONDS = 4.0
# With no stream, a slice holds up only the next task, or a host's stopping.
MAX_LONE_SLICE_SECONDS = 16.0
MIN_SLICE_TOKENS = 8
# Gateways give up on a stream of under two tokens a second. A slow machine runs fewer, to leave time to read.
TOKEN_SECONDS, MAX_STEP_SECONDS = 0.45, 0.35
# A new prompt may wait for a draft as for a long slice, or for this many steps, which a CPU needs to gain.
DRAFT_STEPS = 5
# Drafts make an edit up to about this many times as fast. Frames have room for that, and little more.
DRAFT_GAIN = 2.5
# After this long with nothing to do, memory that is no longer used is given back.
SHRINK_SECONDS = 10.0
# A long prompt's time is summed over this many stretches, since its slices shrink as it is read.
QUOTED_STRETCHES = 8
# A first guess at what a pass itself costs, in tokens. Long slices hide it, so it is learnt only slowly.
CPU_PASS_TOKENS, GPU_PASS_TOKENS = 4, 64
# The name of the sequence that holds the template's opening. No cache counts this far.
_OPENING = 1 << 63


class _Seat(NamedTuple):
    sequence: int
    checkpoint: int


def _prepare(tasks: Iterable[Task]) -> list[drawing.Draw | None]:
    return [task.prepare() for task in tasks]


def _show(task: Task, rows: Iterable[Logits]) -> None:
    for logits in rows:
        task.see(drawing.Row(logits))


class Batcher:
    """Other threads may read its figures, and call its public methods."""

    context: Context
    room: Room
    ask_for_room: Callable[[Callback], object]
    """It calls back once the cache has given its orders."""

    def __init__(self, depth: float, streams: int, on_gpu: bool, low_priority: bool = False) -> None:
        self.counters = new_counters()
        self.opening = array("I")
        """The template's own first tokens. They are no one's secret, so prompts of any salt share them."""
        self._most_streams, self._low_priority = streams, low_priority
        self._slow_attention = 1 if on_gpu else SLOW_ATTENTION
        self._orders: deque[Callback] = deque()
        self._seats: dict[Task, _Seat] = {}
        self._streams: list[Task] = []
        self._weighing: dict[Task, Future[object]] = {}
        """The task, if any, that is being shown its last slice's logits on another thread."""
        self._asked: Event | None = None
        """While the pool is full, whether the cache has answered."""
        self._ordered = self._copied = 0
        """Tokens to or from main memory, ever."""
        self._stalled = 0.0
        """The reading that steps have yet to make up for."""
        self._free_at = 0.0
        """When the pass under way, and any step that is due after it, should end."""
        # For each pass, token, token before a token, and row of logits.
        each_pass = GPU_PASS_TOKENS if on_gpu else CPU_PASS_TOKENS
        self._slice_cost = Cost((each_pass, 1, 1 / depth, 0.5))
        self._step_cost = Cost((each_pass, 1, 2 / depth))
        self._copy_cost = Cost((1,))
        self._draft_costs = DraftCosts()
        self._woken = Event()
        self._thread: Thread | None = None

    def start(self, context: Context, plan: PoolPlan) -> None:
        pool = Pool(context, plan.saved_bytes)
        dismiss_workers()  # A new pool makes a pass.
        self.context, self._pool = context, pool
        sequences = pool.size - (not pool.rigid)  # One is for the opening.
        self.room = Room(
            plan.cache_tokens,
            plan.saved_tokens,
            plan.cells,
            plan.reserve,
            sequences,
            pool.rigid,
            exact=not pool.rigid,
        )
        drawing.library()  # Or the first pass would be timed with its compiling.
        # Work beside a step would otherwise hold up one of its threads, and with it all the others.
        self._has_spare_core = context.network.gpu_share == 1 or context.threads < cores()
        self._preparer, self._weigher = Workshop(), Workshop()
        self._thread = DeepThread(target=self._work, name="llama.cpp", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        """Close the context. Streams break off, and other tasks begin again after the next `start`."""
        thread, self._thread = self._thread, None
        if not thread:
            return
        self.wake()
        thread.join()
        self._preparer.close()
        self._weigher.close()
        self._weighing.clear()
        for task in self._seats:
            if task.streaming:
                task.break_off(spoilt=False)
        self._retire()
        del self._pool
        self.context.close()

    @property
    def streams(self) -> int:
        """How many could run at once, if they were like those that do."""
        running = len(self._streams)
        length = sum(len(task.ids) for task in self._streams) / max(1, running)
        first, each = self._step_cost.seconds(1, 0, 0), self._step_cost.seconds(0, 1, length)
        timely = (MAX_STEP_SECONDS - first) / each if each else self._most_streams
        return max(1, int(min(self._most_streams, timely, self.room.sequences - 1)))

    @property
    def step_seconds(self) -> float:
        streams = self._streams
        return self._step_cost.seconds(1, len(streams) or 1, sum(len(task.ids) for task in streams))

    @property
    def draft_pace(self) -> float:
        alone = self._step_cost.seconds(1, 1, 0)
        return DRAFT_GAIN / alone if alone and not self._pool.rigid else 0.0

    def read_seconds(self, start: int, end: int, alone: bool = False) -> float:
        if end <= start:
            return 0.0
        beside = bool(self._streams) and not alone
        stride = max(BATCH_TOKENS, ceil((end - start) / QUOTED_STRETCHES))
        passes = attention = 0.0
        for first, last in pairwise([*range(start, end, stride), end]):
            count = self._slice_tokens((first + last) // 2, beside)
            passes += (last - first) / count
            attention += self._attention(first, last, min(count, end - start))
        slices = ceil(passes)
        seconds = self._slice_cost.seconds(slices, end - start, attention, 1)
        # The streams step between its slices.
        between_steps = min(max(seconds / slices, self._stretch), self._allowance)
        return seconds + beside * self.step_seconds * ((seconds - seconds / slices) // between_steps)

    def restore_seconds(self, tokens: int) -> float:
        return self._copy_cost.seconds(tokens)

    def _attention(self, start: int, end: int, slice_tokens: int) -> float:
        """The pairs of tokens, weighed by the path that slices of this length take."""
        slow = self._slow_attention if slice_tokens < BLOCK_TOKENS else 1
        return slow * (end - start) * (start + end) / 2

    @property
    def _allowance(self) -> float:
        """The most reading that one step makes up for."""
        return max(SLICE_SECONDS, TOKEN_SECONDS - self.step_seconds)

    @property
    def _stretch(self) -> float:
        """The reading after which a step is due."""
        return min(max(SLICE_SECONDS, READING_PER_STEP * self.step_seconds), self._allowance)

    @property
    def busy_seconds(self) -> float:
        return max(0.0, self._free_at - monotonic()) + self.restore_seconds(self._ordered - self._copied)

    def read(self, task: Task, sequence: int, start: int, checkpoint: int) -> None:
        task.read = start
        self._order(lambda: self._seats.update({task: _Seat(sequence, checkpoint)}))

    def cut(self, sequence: int, tokens: int) -> None:
        self._order(partial(self._cut, sequence, tokens))

    def copy(self, source: int, target: int, tokens: int) -> None:
        self._order(lambda: self._pool.copy(source, target, tokens))

    def save(self, sequence: int, copies: dict[int, int]) -> None:
        self._order_each(copies, lambda block: self._pool.save(sequence, block, copies[block]))

    def restore(self, sequence: int, copies: dict[int, int]) -> None:
        self._order_each(copies, lambda block: self._pool.restore(sequence, copies[block]))

    def keep(self, copies: frozenset[int]) -> None:
        self._order(lambda: self._pool.keep(copies))

    def wake(self) -> None:
        self._woken.set()

    def _order(self, order: Callback) -> None:
        self._orders.append(order)
        self.wake()

    def _order_each(self, copies: dict[int, int], move: Callable[[int], None]) -> None:
        """A block at a time, so that streams can step between two. A rigid model's last has them all."""

        def timed(block: int) -> None:
            began = monotonic()
            try:
                move(block)
            finally:
                self._copied += tokens
            self._copy_cost.record(seconds := monotonic() - began, tokens)
            self.counters["model_copy_seconds"] += seconds
            self._stalled += seconds * bool(self._streams)

        blocks = [max(copies)] if self.room.rigid else copies
        tokens = len(copies) * BLOCK_TOKENS // len(blocks)
        for block in blocks:
            self._ordered += tokens
            self._order(partial(timed, block))

    def _cut(self, sequence: int, tokens: int) -> None:
        for task in [task for task, seat in self._seats.items() if seat.sequence == sequence]:
            if task in self._weighing:
                self._weighing.pop(task).result()
            del self._seats[task]
            task.streaming = False
        self._pool.cut(sequence, tokens)

    def _work(self) -> None:
        if self._low_priority:
            lower_priority()
        while True:
            self._woken.clear()
            if not self._thread:
                return
            try:
                if not self._turn() and not self._woken.wait(SHRINK_SECONDS):
                    dismiss_workers()
                    self._pool.shrink()
                    self._woken.wait()
            except Exception:
                log.exception("A pass through the model failed, and its queries with it.")
                wait(self._weighing.values())
                while self._seats:
                    next(iter(self._seats)).break_off()
                    self._retire()

    def _turn(self) -> bool:
        """Carry out an order, or make a pass. False if there is nothing to do for now."""
        # With no stream or no room, nothing could be done meanwhile.
        if any(each.done() or self._asked or not self._streams for each in self._weighing.values()):
            self._weighing.popitem()[1].result()
        self._retire()
        due = bool(self._streams) and self._stalled >= self._stretch
        if self._orders and not due:
            self._orders.popleft()()
            return True
        waiting = (task for task in self._seats if not task.streaming)
        reading = None if due or self._weighing else next(waiting, None)
        if not (reading or self._streams):
            return bool(self._weighing)
        if self._read_on(reading) if reading else self._step():
            self._asked = None
        elif self._orders:
            self._orders.popleft()()
        elif self._asked and self._asked.is_set():
            self._asked = None
            next(reversed(self._seats)).break_off(spoilt=False)
        elif not self._asked:
            self._pool.cut(_OPENING, 0)
            self._asked = Event()
            self.ask_for_room(partial(self._order, self._asked.set))
        else:
            return False
        return True

    def _retire(self) -> None:
        for task in [task for task in self._seats if task.over]:
            seat = self._seats.pop(task)
            if task.spoilt:
                self._pool.cut(seat.sequence, 0)
                self._pool.cut(_OPENING, 0)
        self._streams = [task for task in self._seats if task.streaming and task not in self._weighing]

    def _step(self) -> bool:
        """False if there is no room, as for a slice."""
        streams = self._streams
        self._stalled = max(0.0, self._stalled - self._allowance)
        if len(self._seats) == 1 and not (self._orders or self._pool.rigid) and self._step_ahead(streams[0]):
            return True
        self._free_at = monotonic() + self.step_seconds
        if seconds := self._pass(dict.fromkeys(streams, 1), "decode"):
            self._step_cost.record(seconds, 1, len(streams), sum(len(task.ids) for task in streams))
            self._pool.regroup(self._seats[task].sequence for task in streams)
        return bool(seconds)

    def _step_ahead(self, task: Task) -> bool:
        """A step that reads a draft too. False if none is worth it, or has room."""
        step, costs, sequence = self.step_seconds, self._draft_costs, self._seats[task].sequence
        costs.forget()
        if not (step and (draft := costs.best(task.guess(), max(DRAFT_STEPS, LONG_SLICE_SECONDS / step)))):
            return False
        began, cpu, start, count = monotonic(), process_time(), self._pool.length(sequence), len(draft) + 1
        self._free_at, number = began + step * costs.steps(count), self._pool.number(sequence)
        assert number is not None, "a stream has its sequence"
        if (rows := self.context.read([Run(number, start, [task.ids[start], *draft], count)])) is None:
            return False
        for end, logits in enumerate(rows, start + 1):
            task.read = end  # The scheduler may hear of the answer's end at once, and keeps this much.
            task.see(drawing.Row(logits))
            if task.over or task.ids[end:].tolist() != draft[end - start - 1 : end - start]:
                break
        if not self.context.trim(number, task.read):
            raise EngineError("llama.cpp could not take back a draft.")
        self._pool.grow(sequence, task.read, self._seats[task].checkpoint)
        costs.record(count, self._count("decode", began, cpu) / step)
        self.counters["model_drafted_tokens"] += len(draft)
        self.counters["model_kept_draft_tokens"] += task.read - start - 1
        return True

    def _read_on(self, task: Task) -> bool:
        return self._read_again(task) if task.again else self._slice(task, len(task.ids))

    def _slice(self, task: Task, stop: int) -> bool:
        streams, (sequence, checkpoint) = self._streams, self._seats[task]
        opening = 0 if self._pool.length(sequence) or task.again else self._opening_tokens(task)
        if opening:
            self._pool.copy(_OPENING, sequence, opening)
        start = self._pool.length(sequence)
        count = self._slice_tokens(start, bool(streams))
        if BLOCK_TOKENS <= count < stop - start < count + BLOCK_TOKENS:
            # The rest would be under a block.
            count = count - BLOCK_TOKENS if count > BLOCK_TOKENS else stop - start
        end = min(start + count, stop, task.wanted + BATCH_OUTPUTS)
        if self._pool.rigid and start < checkpoint:
            end = min(end, checkpoint)
        sizes = 1, end - start, self._attention(start, end, end - start), max(0, end - task.wanted)
        self._free_at = monotonic() + self._slice_cost.seconds(*sizes) + bool(streams) * self.step_seconds
        # The slice counts as read from now on, since `busy_seconds` has its time.
        task.read = end
        if not (seconds := self._pass({task: end - start}, task.kind)):
            task.read = start
            return False
        if start < opening and not task.spoilt:
            self._pool.copy(sequence, _OPENING, opening)
        self._slice_cost.record(seconds, *sizes)
        self._stalled = self._stalled + seconds if streams else 0.0
        if task.streaming and self._stalled < self._stretch:
            # The scheduler is about to name the next prompt. Without a pause, a step would follow each.
            self._woken.wait(self.step_seconds / 4)
        return True

    def _read_again(self, task: Task) -> bool:
        """A pass that is longer than any slice is left out, so that streams wait no longer for it.

        A sequence that must go back for it comes forward in slices, and stops where the longest pass begins.
        """
        pool, again, (sequence, checkpoint) = self._pool, task.again, self._seats[task]
        longest = min(max(PASS_TOKENS), 2 * self._slice_tokens(again.stop, bool(self._streams)) - 1)
        if pool.rigid and pool.length(sequence) >= again.stop:
            pool.cut(sequence, checkpoint)
        if pool.length(sequence) < (base := max(checkpoint, again.stop - longest)):
            return self._slice(task, base)
        began, cpu, logits = monotonic(), process_time(), None
        read = partial(pool.read_again, sequence, task.ids[: again.stop], again.start)
        if len(again) <= longest and (logits := read()) is None and not pool.rigid:
            # The pool is full, and the answer's own cells are room that no one else needs.
            pool.cut(sequence, max(again.start, task.prompt_tokens))
            logits = read()
        task.read = pool.length(sequence)
        self._stalled += self._count(task.kind, began, cpu) * bool(self._streams)
        task.see_again(None if logits is None else drawing.Row(logits))
        return True

    def _opening_tokens(self, task: Task) -> int:
        count = len(self.opening)
        return count if not self._pool.rigid and task.ids[: min(count, task.wanted)] == self.opening else 0

    def _slice_tokens(self, position: int, beside_streams: bool) -> int:
        if not (each := self._slice_cost.seconds(0, 1, position, 0)):
            return BLOCK_TOKENS
        if each * BLOCK_TOKENS > (MAX_SLICE_SECONDS if beside_streams else MAX_LONE_SLICE_SECONDS):
            slowly = self._slice_cost.seconds(0, 1, self._slow_attention * position, 0)
            return max(1, int(MAX_SLICE_SECONDS / slowly / MIN_SLICE_TOKENS)) * MIN_SLICE_TOKENS
        blocks = round((self._stretch if beside_streams else LONG_SLICE_SECONDS) / each / BLOCK_TOKENS)
        return min(max(1, blocks) * BLOCK_TOKENS, BATCH_TOKENS)

    def _pass(self, counts: dict[Task, int], kind: str) -> float:
        """Read so many tokens of each. Returns the seconds that it took, or 0 if there is no room."""
        began, cpu, runs = monotonic(), process_time(), list[Run]()
        for task, count in counts.items():
            sequence = self._seats[task].sequence
            if (number := self._pool.number(sequence)) is None:
                return 0.0
            end = (start := self._pool.length(sequence)) + count
            runs.append(Run(number, start, task.ids[start:end], max(0, end - task.wanted)))
        overlap = kind == "decode" and self._has_spare_core
        ahead = [self._preparer.submit(partial(_prepare, counts))] if overlap else []
        try:
            rows = self.context.read(runs)
        finally:
            for each in ahead:
                each.result()
        if rows is None:
            return 0.0
        for task, run in zip(counts, runs, strict=True):
            (sequence, checkpoint), end = self._seats[task], run.position + len(run.ids)
            self._pool.grow(sequence, end, checkpoint)
            task.read = end
        if kind == "decode":
            scanned = drawing.scan(rows, _prepare(counts), self.context.threads)
            for task, row in zip(counts, scanned, strict=True):
                task.see(row)
        elif len(rows) > 1:
            # Steps will overwrite the first rows.
            kept = [*rows[: len(self._streams)].copy(), *rows[len(self._streams) :]]
            self._weighing[task] = self._weigher.submit(partial(_show, task, kept))
        else:
            _show(task, rows)
        return self._count(kind, began, cpu)

    def _count(self, kind: str, began: float, cpu: float) -> float:
        """Add a pass that began at these times to the counters, and return its seconds."""
        seconds = monotonic() - began
        self.counters[f"model_{kind}_seconds"] += seconds
        self.counters[f"model_cpu_{'audit' if kind == 'audit' else 'generation'}_seconds"] += (
            process_time() - cpu
        )
        return seconds
