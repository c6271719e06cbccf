"""The model's thread: it reads the task that it is told to in slices, and between them steps every stream.

Invariants:
- However long a prompt is, streams get a token in `TOKEN_SECONDS` on average while it is read.
- A task is read only while it fits beside the streams. If streams outgrow the pool, the newest breaks off.
  The pool holds a full context, so one task can always go on.
- In a pool of two contexts or more, no prompt is read into the last one, which is kept for audits.
- An audit waits `ROOM_SECONDS` at most. Then the newest streams make way, and no prompt takes its room.
- A slice has a pass of its own. In a shared one, llama.cpp would have it attend to every stream's cells.
"""

import logging
from collections.abc import Iterable
from itertools import pairwise
from math import ceil
from threading import Event, Thread
from time import monotonic, process_time

from hearthnet.models.engine import new_counters
from hearthnet.models.llama.costs import Cost
from hearthnet.models.llama.native import BATCH_OUTPUTS, BATCH_TOKENS, Context, Run
from hearthnet.models.llama.pool import Holder, Pool, longest
from hearthnet.models.llama.tasks import Task
from hearthnet.models.llama.threads import DeepThread
from hearthnet.models.prefixes import BLOCK_TOKENS

log = logging.getLogger(__name__)

# The least reading between two steps, and a slice's length with no stream, when a shorter prompt may come.
SLICE_SECONDS, LONG_SLICE_SECONDS = 0.1, 0.6
# A step of a few streams can cost as much as one of many, so this many times as long is read between two.
READING_PER_STEP = 6
# Under a block, attention on a CPU takes a path that is up to this many times as slow.
SLOW_ATTENTION = 3
# So a block is split only past this, which is half the pause that gateways allow a stream.
MAX_SLICE_SECONDS = 4.0
MIN_SLICE_TOKENS = 8
# Gateways give up on a stream of under two tokens a second. A slow machine runs fewer, to leave time to read.
TOKEN_SECONDS, MAX_STEP_SECONDS = 0.45, 0.35
# What is kept free for each stream's answer.
ANSWER_CELLS = 256
# Long enough for a stream to end by itself, and short enough that the juror is not late.
ROOM_SECONDS = 1.5
# What the scheduler's cache has forgotten leaves the pool within this long.
TIDY_SECONDS = 5.0
# A long prompt's time is summed over this many stretches, since its slices shrink as it is read.
QUOTED_STRETCHES = 8
# A first guess at what a pass itself costs, in tokens. Long slices hide it, so it is learnt only slowly.
CPU_PASS_TOKENS, GPU_PASS_TOKENS = 4, 64


class Batcher:
    """Other threads may read its figures, and call `read`, `wake`, `start` and `stop`."""

    context: Context

    def __init__(self, depth: float, streams: int, on_gpu: bool, longest_context: int) -> None:
        self.counters = new_counters()
        self._most_streams = streams
        self._longest_context = longest_context
        self._slow_attention = 1 if on_gpu else SLOW_ATTENTION
        self._seats: dict[Task, Holder] = {}
        self._streams: list[Task] = []
        self._held = 0
        """The cells of the streams."""
        self._reading: Task | None = None
        self._stalled = 0.0
        """The reading that steps have yet to make up for."""
        self._free_at = 0.0
        """When the pass under way, and any step that is due after it, should end."""
        # For each pass, token, token before a token, and row of logits.
        each_pass = GPU_PASS_TOKENS if on_gpu else CPU_PASS_TOKENS
        self._slice_cost = Cost((each_pass, 1, 1 / depth, 0.5))
        self._step_cost = Cost((each_pass, 1, 2 / depth))
        self._tidy_at = 0.0
        self._woken = Event()
        self._thread: Thread | None = None

    def start(self, context: Context, spill_bytes: int) -> None:
        self.context, self._pool = context, Pool(context, spill_bytes)
        self._thread = DeepThread(target=self._work, name="llama.cpp", daemon=True)
        self._thread.start()

    def stop(self) -> None:
        """Close the context. Streams break off, and other tasks begin again after the next `start`."""
        thread, self._thread = self._thread, None
        if not thread:
            return
        self.wake()
        thread.join()
        for task in list(self._seats):
            if task.streaming:
                task.break_off(spoilt=False)
            task.reached = 0
            self._unseat(task)
        self._retire()
        self._pool.clear()
        self.context.close()

    @property
    def streams(self) -> int:
        """How many could run at once, if they were like those that do."""
        running = len(self._streams)
        length = sum(len(task.ids) for task in self._streams) / max(1, running)
        first, each = self._step_cost.seconds(1, 0, 0), self._step_cost.seconds(0, 1, length)
        timely = (MAX_STEP_SECONDS - first) / each if each else self._most_streams
        fitting = self._prompt_cells / (self._held / max(1, running) + ANSWER_CELLS)
        return max(1, int(min(self._most_streams, timely, fitting)))

    @property
    def step_seconds(self) -> float:
        streams = self._streams
        return self._step_cost.seconds(1, len(streams) or 1, sum(len(task.ids) for task in streams))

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

    def _attention(self, start: int, end: int, slice_tokens: int) -> float:
        """The pairs of tokens, weighed by the path that slices of this length take."""
        slow = self._slow_attention if slice_tokens < BLOCK_TOKENS else 1
        return slow * (end - start) * (start + end) / 2

    @property
    def _prompt_cells(self) -> int:
        """What streams may fill. The rest is for audits, and holds the cache meanwhile."""
        rest = self.context.cells - self._longest_context
        return rest if rest >= self._longest_context else self.context.cells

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
        return max(0.0, self._free_at - monotonic())

    def read(self, task: Task | None) -> None:
        self._reading = task
        self.wake()

    def wake(self) -> None:
        self._woken.set()

    def _work(self) -> None:
        while True:
            self._woken.clear()
            if not self._thread:
                return
            reading = self._reading
            try:
                worked = self._turn(reading)
            except Exception:
                log.exception("A pass through the model failed, and its queries with it.")
                for task in {*self._seats, *filter(None, [reading])}:
                    task.break_off()
                worked = False
                self._retire()
            if not worked:
                reading = None  # It holds a prompt.
                self._woken.wait(TIDY_SECONDS if self._pool.caching else None)

    def _turn(self, reading: Task | None) -> bool:
        self._retire()
        if monotonic() >= self._tidy_at:
            self._tidy_at = monotonic() + TIDY_SECONDS
            self._pool.tidy()
        due = not self._streams or self._stalled < self._stretch
        if due and reading and not (reading.over or reading.streaming) and self._slice(reading):
            return True
        self._stalled = max(0.0, self._stalled - self._allowance)
        if streams := self._streams:
            runs = {task: self._run(task, 1) for task in streams}
            self._free_at = monotonic() + self.step_seconds
            if seconds := self._pass(runs, "decode"):
                self._step_cost.record(seconds, 1, len(streams), sum(len(task.ids) for task in streams))
            else:
                streams[-1].break_off(spoilt=False)
        return bool(streams)

    def _retire(self) -> None:
        for task in [task for task in self._seats if task.over]:
            holder = self._seats.pop(task)
            self._pool.shelve(holder)
            for state in task.states if task.spoilt else ():
                state.holders = []
        streams = [task for task in self._seats if task.streaming]
        if streams != self._streams:
            self._streams, self._held = streams, self._cells(streams)

    def _slice(self, task: Task) -> bool:
        """False if it must wait for room."""
        streams, holder = self._streams, self._seats.get(task)
        if streams and not self._fits(task):
            return self._press(task)
        if (holder is None or holder.end < task.resumed) and not (holder := self._seat(task)):
            return False
        start, count = holder.end, self._slice_tokens(holder.end, bool(streams))
        if BLOCK_TOKENS <= count < len(task.ids) - start < count + BLOCK_TOKENS:
            # The rest would be under a block.
            count = count - BLOCK_TOKENS if count > BLOCK_TOKENS else len(task.ids) - start
        end = min(start + count, len(task.ids), task.wanted + BATCH_OUTPUTS)
        checkpoints = task.checkpoints if self.context.network.window else ()
        end = min([end, *(place for place in checkpoints if place > start)])
        run = self._run(task, end - start)
        sizes = 1, end - start, self._attention(start, end, end - start), run.outputs
        self._free_at = monotonic() + self._slice_cost.seconds(*sizes) + bool(streams) * self.step_seconds
        # The slice counts as read from now on, since `busy_seconds` has its time.
        task.reached = end
        if not (seconds := self._pass({task: run}, task.kind)):
            task.reached = start
            if not streams:
                task.break_off(spoilt=False)
            return not streams
        self._slice_cost.record(seconds, *sizes)
        self._stalled = self._stalled + seconds if streams else 0.0
        if end in checkpoints and (copy := self._pool.open(task.states[: end // BLOCK_TOKENS])):
            self._pool.shelve(copy)
        if task.streaming and self._stalled < self._stretch:
            # The scheduler is about to name the next prompt. Without a pause, a step would follow each.
            self._woken.wait(self.step_seconds / 4)
        return True

    def _fits(self, task: Task) -> bool:
        pressing = [each for each in self._seats if each.cramped and task.kind != "audit"]
        cells = self._cells([*self._streams, *pressing, task])
        room = self.context.cells if task.kind == "audit" else self._prompt_cells
        return cells + ANSWER_CELLS * len(self._streams) <= room

    def _press(self, task: Task) -> bool:
        """Whether a stream has made way for it."""
        if task.kind != "audit":
            return False
        task.cramped = task.cramped or monotonic()
        if due := monotonic() >= task.cramped + ROOM_SECONDS:
            self._streams[-1].break_off(spoilt=False)
        return due

    def _slice_tokens(self, position: int, beside_streams: bool) -> int:
        if not (each := self._slice_cost.seconds(0, 1, position, 0)):
            return BLOCK_TOKENS
        if each * BLOCK_TOKENS > MAX_SLICE_SECONDS:
            return max(MIN_SLICE_TOKENS, int(LONG_SLICE_SECONDS / each))
        blocks = round((self._stretch if beside_streams else LONG_SLICE_SECONDS) / each / BLOCK_TOKENS)
        return min(max(1, blocks) * BLOCK_TOKENS, BATCH_TOKENS)

    def _seat(self, task: Task) -> Holder | None:
        self._unseat(task)
        states = task.states[: task.wanted // BLOCK_TOKENS]
        while not (holder := self._pool.open(states)):
            if not self._unseat_waiting(task):
                return None
        task.resumed, task.reached = 0, holder.end
        holder.checkpoint = task.checkpoints[0]
        self._seats[task] = holder
        return holder

    def _unseat(self, task: Task) -> None:
        if holder := self._seats.pop(task, None):
            self._pool.shelve(holder)

    def _unseat_waiting(self, *kept: Task) -> bool:
        task = next((task for task in self._seats if not task.streaming and task not in kept), None)
        if task:
            self._unseat(task)
        return bool(task)

    def _run(self, task: Task, count: int) -> Run:
        holder = self._seats[task]
        end = holder.end + count
        return Run(holder.number, holder.end, task.ids[holder.end : end], max(0, end - task.wanted))

    def _pass(self, runs: dict[Task, Run], kind: str) -> float:
        """The seconds that it took, or 0 if the streams leave no room for it."""
        began, cpu = monotonic(), process_time()
        while (rows := self.context.read(list(runs.values()))) is None:
            if not self._pool.make_room() and not self._unseat_waiting(*runs):
                return 0.0
            began = monotonic()
        row = iter(rows)
        for task, run in runs.items():
            holder = self._seats[task]
            task.reached = holder.end = holder.end + len(run.ids)
            self._pool.refresh(holder)
            for index in range(len(holder.states), holder.end // BLOCK_TOKENS):
                holder.add(task.state(index))
            for _, logits in zip(range(run.outputs), row, strict=False):
                task.see(logits)
        seconds = monotonic() - began
        self.counters[f"model_{kind}_seconds"] += seconds
        self.counters[f"model_cpu_{'audit' if kind == 'audit' else 'generation'}_seconds"] += (
            process_time() - cpu
        )
        return seconds

    def _cells(self, tasks: Iterable[Task]) -> int:
        """What these tasks take of the pool once they are read."""
        blocks: set[object] = set()
        rest = 0
        for task in tasks:
            holder = self._seats.get(task)
            tokens, holder = (holder.end, holder) if holder else longest(task.states)
            cells = holder.cells[: tokens // BLOCK_TOKENS] if holder else []
            blocks.update(cells)
            rest += len(task.ids) - len(cells) * BLOCK_TOKENS
        return len(blocks) * BLOCK_TOKENS + rest
