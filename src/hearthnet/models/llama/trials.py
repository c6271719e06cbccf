"""Honest answers under varied conditions, to learn how much honest machines differ."""

from collections.abc import Callable, Iterator, Sequence
from contextlib import closing, contextmanager
from dataclasses import dataclass
from pathlib import Path
from pydoc_data.topics import topics as manual
from random import Random

from hearthnet.ledger.records import Model
from hearthnet.models.engine import Answer
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import Evidence
from hearthnet.models.request import Message, Request, Tool
from hearthnet.models.settings import EngineSettings

Progress = Callable[[int], object]
"""Is told the tokens of each pass through the model."""
Written = list[tuple[Request, Answer]]

ROUND_ANSWERS = 16
# What a long round leaves of the context for its template, question and answer.
_RESERVED_TOKENS = 320
# Of a short prompt and its answer.
_USUAL_TOKENS = 100
_SYSTEM = ("Answer briefly.", "You are a patient teacher.", "You are a pirate. Stay in character.")
_SCHEMA = (
    '{"type":"object","properties":{"title":{"type":"string"},"year":{"type":"integer"}},'
    '"required":["title","year"]}'
)


@dataclass(frozen=True)
class Corpus:
    questions: Sequence[str]
    """Each has a place for a subject."""
    subjects: Sequence[str]
    document: str


CALIBRATION = Corpus(
    questions=(
        *("Explain {} to a child.", "Write a poem about {}.", "List five facts about {}.", "{}?"),
        *(
            "Write a Python class that models {}.",
            "What is 17 times 23, and what of {}?",
            "Repeat '{}' often.",
        ),
        *(
            "Erkläre mir bitte {}.",
            "Parle-moi de {}.",
            "¿Qué sabes sobre {}?",
            "请解释一下{}。",
            "Расскажи про {}.",
        ),
    ),
    subjects=(
        "tides",
        "bread",
        "Rome",
        "a hash table",
        "jazz",
        "glaciers",
        "chess",
        "bees",
        "inflation",
        "😀",
    ),
    document="\n".join(manual[name] for name in sorted(manual)),
)


@dataclass(frozen=True)
class Machine:
    """Where one side of a round runs."""

    path: Path
    gpu_layers: int = 0


def passage(engine: Llama, text: str, tokens: int) -> str:
    """The start of `text`, as long as is wanted and leaves room for a question and its answer."""
    tokens = max(0, min(tokens, engine.model.context - _RESERVED_TOKENS))
    ids = engine.vocabulary.tokenize(text[: 8 * tokens].encode())[:tokens]
    return b"".join(engine.vocabulary.pieces[id] for id in ids).decode(errors="ignore")


@dataclass(frozen=True)
class Round:
    """Requests that one host answers together, and that one juror then scores. `seed` decides the rest."""

    model: Model
    host: Machine
    juror: Machine
    seed: int
    document_tokens: int = 0
    threads: int = 1
    corpus: Corpus = CALIBRATION
    lengths: Sequence[int] = (2, 8, 24, 48, 48, 64, 160)
    answers: int = ROUND_ANSWERS

    @property
    def tokens(self) -> int:
        """About how many go through the model."""
        return 2 * (self.document_tokens + self.answers * _USUAL_TOKENS)

    def write(self, progress: Progress = lambda tokens: None) -> Written:
        with self._engine(self.host, "host", progress) as (driver, engine):
            requests = self.requests(engine)
            return list(zip(requests, driver.answer(engine, requests), strict=True))

    def score(self, written: Written, progress: Progress = lambda tokens: None) -> list[Evidence]:
        with self._engine(self.juror, "juror", progress) as (driver, engine):
            return [driver.weigh(engine, *pair) for pair in written]

    def requests(self, engine: Llama) -> list[Request]:
        random, corpus = Random(self.seed), self.corpus
        start = random.randrange(len(corpus.document) // 2)
        document = passage(engine, corpus.document[start:], self.document_tokens)
        requests = []
        for _ in range(self.answers):
            question = random.choice(corpus.questions).format(random.choice(corpus.subjects))
            messages = [Message("user", f"{document}\n\n{question}".lstrip())]
            if not document and random.random() < 0.3:
                messages.insert(0, Message("system", random.choice(_SYSTEM)))
            shape = "prose" if document else random.choice(["schema", "call", *["prose"] * 14])
            requests.append(
                Request(
                    self.model.name,
                    tuple(messages),
                    seed=random.getrandbits(63),
                    max_tokens=random.choice(self.lengths),
                    temperature=random.choice((0, 0.3, 0.7, 0.7, 1, 1, 1.5, 2)),
                    top_p=random.choice((1, 1, 0.95, 0.9, 0.5)),
                    schema=_SCHEMA if shape == "schema" else "",
                    tools=(Tool("find", "Find a book.", _SCHEMA),) if shape == "call" else (),
                    must_call=shape == "call",
                )
            )
        return requests

    @contextmanager
    def _engine(self, machine: Machine, role: str, progress: Progress) -> Iterator[tuple[Driver, Llama]]:
        random, driver = Random(f"{self.seed} {role}"), Driver()
        streams = random.choice((1, 2) if self.document_tokens else (1, 4, 16, 16))
        settings = EngineSettings(
            streams=streams, cache_tokens=1, threads=self.threads, gpu_layers=machine.gpu_layers
        )
        with closing(Llama(driver, self.model, machine.path, settings)) as engine:
            engine.loading.batcher.context.on_read = progress
            yield driver, engine
