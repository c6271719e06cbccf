"""llama.cpp as a backend of the scheduler."""

from array import array
from collections.abc import Callable, Sequence
from contextlib import ExitStack, closing
from pathlib import Path
from typing import Protocol, cast

from hearthnet.ledger.records import Model
from hearthnet.models import backend
from hearthnet.models.admission import check_request
from hearthnet.models.call_forms import form_of
from hearthnet.models.ending import check_room
from hearthnet.models.engine import Answer, Cancel, Grade, Token
from hearthnet.models.llama.compiler import TooCostly
from hearthnet.models.llama.embeddings import Embeddings
from hearthnet.models.llama.evidence import Evidence, Limits
from hearthnet.models.llama.grammar import Grammar, Grammars
from hearthnet.models.llama.loading import Loading
from hearthnet.models.llama.mark_finder import check_marks
from hearthnet.models.llama.memory import PoolPlan
from hearthnet.models.llama.preparing import Preparer
from hearthnet.models.llama.prompts import Prompter
from hearthnet.models.llama.tasks import Audit, Callback, Setting, Task, Writing
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import Request, RequestError
from hearthnet.models.settings import EngineSettings
from hearthnet.models.text import mark_tokens, marks_of


class Callbacks(Protocol):
    """The part of a Runtime that this backend needs."""

    def call_from_thread(self, callback: Callback) -> None: ...


class Llama:
    writing_type = Writing

    def __init__(self, runtime: Callbacks, model: Model, path: Path, settings: EngineSettings) -> None:
        self.runtime = runtime
        self.model = model
        self.path = path
        self.settings = settings
        self.vocabulary = Vocabulary(path, form_of(model), marks_of(model), mark_tokens(model))
        self._prompter = Prompter(self.vocabulary)
        check_marks(model.name, self.vocabulary)
        with ExitStack() as parts:
            self._grammars = parts.enter_context(closing(Grammars(self.vocabulary)))
            self._preparer = parts.enter_context(closing(Preparer(self._post, self._tokenize, self._compile)))
            self.loading = loading = parts.enter_context(closing(Loading(path, model, settings)))
            loading.load(path)
            self._experts = bool(loading.network and int(loading.network.metadata("expert_count") or 0) > 1)
            self.embeddings = Embeddings(path, len(self.vocabulary.pieces))
            self.close = parts.pop_all().close
        self._batcher = batcher = loading.batcher
        self.counters, batcher.opening = batcher.counters, array("I", self._prompter.opening())
        self.read_seconds, self.restore_seconds = batcher.read_seconds, batcher.restore_seconds
        self.cut, self.copy, self.keep = batcher.cut, batcher.copy, batcher.keep
        self.save, self.restore = batcher.save, batcher.restore
        self.on_full: Callback = lambda: None
        batcher.ask_for_room = lambda done: self._post(lambda: (self.on_full(), done()))
        turn_tokens = self._prompter.turn_tokens()
        self._setting = Setting(
            model, self.vocabulary, self.embeddings, self.counters, self._post, batcher.wake, turn_tokens
        )

    @property
    def pool(self) -> PoolPlan:
        return self.loading.plan

    @property
    def room(self) -> backend.Room:
        return self._batcher.room

    @property
    def speed(self) -> int:
        """Over a prompt of half the context. It is known once the self-test has read one."""
        tokens = self.model.context // 2
        return max(1, round(tokens / (self._batcher.read_seconds(0, tokens, alone=True) or tokens)))

    @property
    def streams(self) -> int:
        return self._batcher.streams

    @property
    def token_seconds(self) -> float:
        return self._batcher.step_seconds

    @property
    def draft_pace(self) -> float:
        return self._batcher.draft_pace

    @property
    def busy_seconds(self) -> float:
        return self._batcher.busy_seconds

    def prepare(self, request: Request, ready: Callback, lane: bytes | None) -> Cancel | None:
        return self._preparer.prepare(request, ready, lane)

    def tokenize(self, request: Request) -> bytes:
        return self._preparer.prompt(request)

    def write(
        self, request: Request, prompt: bytes, given: Sequence[Token], on_first: Callback, on_end: Callback
    ) -> Writing:
        try:
            task = self.writing_type(self._setting, request, prompt, self._grammar(request), given)
        except TooCostly:
            param = "response_format" if request.schema else "tools"
            raise RequestError("The schemas take too long to compile. Simplify them.", param) from None
        task.begin(on_first, on_end)
        return task

    def check(
        self, request: Request, prompt: bytes, answer: Answer, done: Callable[[Grade | None], object]
    ) -> Audit:
        def conclude(found: Evidence | None) -> None:
            grade = (
                found.grade(self.model.tolerances, Limits.of(self.model), self._experts) if found else None
            )
            # Guard: test_an_answer_whose_grammar_the_juror_lacks_is_never_passed
            if found and not found.whole and grade is Grade.PASS:
                grade = None
            done(grade)

        task = self.weigh(request, prompt, answer, conclude)
        task.read_doubts_again()
        return task

    def weigh(
        self, request: Request, prompt: bytes, answer: Answer, done: Callable[[Evidence | None], object]
    ) -> Audit:
        """As `check`, but gives the evidence of a single reading."""
        try:
            task = Audit(self._setting, request, prompt, self._grammar(request, juror=True), answer.tokens)
        except TooCostly as error:
            task = Audit(self._setting, request, prompt, None, answer.tokens)
            task.begin(answer, done, uncompiled=error)
        else:
            task.begin(answer, done, uncompiled=None)
        return task

    def read(self, task: backend.Task, sequence: int, start: int, checkpoint: int) -> None:
        self._batcher.read(cast(Task, task), sequence, start, checkpoint)

    def _grammar(self, request: Request, juror: bool = False) -> Grammar | None:
        return self._preparer.grammar(request, juror)

    def _tokenize(self, request: Request) -> bytes:
        check_request(self.model, request)
        ids = self._prompter.encode(request)
        check_room(self.model, len(ids))
        return array("I", ids).tobytes()

    def _compile(self, request: Request, juror: bool) -> Grammar | None:
        return self._grammars.compile(request, self._prompter.thought(request), juror)

    def _post(self, callback: Callback) -> None:
        self.runtime.call_from_thread(callback)
