"""Runs the backend to completion without a scheduler around it, for self-tests and calibration."""

from collections.abc import Callable, Sequence
from itertools import count
from queue import SimpleQueue

from hearthnet.models.engine import Answer, EngineError
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import Evidence
from hearthnet.models.llama.tasks import Task, Writing
from hearthnet.models.prefixes import BLOCK_TOKENS, TOKEN_BYTES, common_blocks
from hearthnet.models.request import Request

# Sequences' names, apart from those of any cache.
_NAMES = count(-1, -1)


class Driver:
    """Takes the place of a backend's runtime. Its cache is the last task of each backend."""

    def __init__(self) -> None:
        self._callbacks: SimpleQueue[Callable[[], object]] = SimpleQueue()
        self._tasks: dict[Llama, dict[Task, int]] = {}
        """With their sequences."""

    def call_from_thread(self, callback: Callable[[], object]) -> None:
        self._callbacks.put(callback)

    def run_until(self, done: Callable[[], object]) -> None:
        while not done():
            self._callbacks.get()()

    def forget(self) -> None:
        while self._tasks:
            llama, tasks = self._tasks.popitem()
            for sequence in tasks.values():
                llama.cut(sequence, 0)

    def answer(self, llama: Llama, requests: Sequence[Request]) -> list[Answer]:
        """As many at once as the backend has streams."""
        tasks: list[Writing] = []
        prompts = [llama.tokenize(request) for request in requests]
        for request, prompt in zip(requests, prompts, strict=True):
            self.run_until(lambda: _has_room(llama, tasks))
            tasks.append(task := llama.write(request, prompt, (), lambda: None, lambda: None))
            self._read(llama, task, prompt)
            self.run_until(lambda: tasks[-1].streaming or tasks[-1].over)
        self.run_until(lambda: all(task.over for task in tasks))
        answers = [
            Answer(tuple(task.take()), 0, len(prompt) // TOKEN_BYTES, task.finish, task.marked)
            for task, prompt in zip(tasks, prompts, strict=True)
        ]
        if not all(answer.finish for answer in answers):
            raise EngineError(_FAILED.format("finish", llama.path))
        return answers

    def weigh(self, llama: Llama, request: Request, answer: Answer) -> Evidence:
        results: list[Evidence | None] = []
        prompt = llama.tokenize(request)
        self._read(llama, llama.weigh(request, prompt, answer, results.append), prompt)
        self.run_until(lambda: results)
        if results[0] is None:
            raise EngineError(_FAILED.format("score", llama.path))
        return results[0]

    def _read(self, llama: Llama, task: Task, prompt: bytes) -> None:
        tasks, sequence, start = self._tasks.setdefault(llama, {}), next(_NAMES), 0
        if last := next(reversed(tasks), None):
            start = common_blocks(last.context, prompt[:-TOKEN_BYTES]) * BLOCK_TOKENS
            llama.copy(tasks[last], sequence, start)
        for ended in [each for each in tasks if each.over]:
            llama.cut(tasks.pop(ended), 0)
        tasks[task] = sequence
        llama.read(task, sequence, start, start)


def _has_room(llama: Llama, tasks: Sequence[Task]) -> bool:
    """For one more like those that run, however long their answers get."""
    context = llama.model.context
    needs = [task.prompt_tokens + (task.request.max_tokens or context) for task in tasks if not task.over]
    return not needs or (len(needs) < llama.streams and sum(needs) + max(needs) <= llama.room.cells)


_FAILED = "llama.cpp could not {} an answer with {}: it overflowed, or ran out of memory. Try gpu_layers = 0."
