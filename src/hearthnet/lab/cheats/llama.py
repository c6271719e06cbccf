"""Hosts that cheat on a real model. Wherever a cheat has the true fingerprint, it signs that."""

from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from shutil import copyfile

from gguf import GGUFReader
from msgspec.structs import replace

from hearthnet.lab.cheats.engine import PARTIAL_EVERY
from hearthnet.lab.cheats.kinds import Flaw, invented
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.engine import Engine, Generation, Token
from hearthnet.models.llama import sampler
from hearthnet.models.llama.drawing import Row
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import Evidence
from hearthnet.models.llama.files import derived_file, find_weights
from hearthnet.models.llama.native import BATCH_TOKENS, Context, Logits, Network, Run, quantize
from hearthnet.models.llama.tasks import Callback, Writing
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.request import Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.node.errors import SetupError

LOOP_TOKENS = 10
TRUNCATED_TOKENS = 8
PRUNED_LAYERS = (15, 16)
EXPERTS_SHARE = 0.75
# The share of each tolerance that a careful cheat dares to use.
DARING = 0.7

_SMALLER = {"smollm2-360m": "smollm2-135m"}


def corrupt(honest: Engine, kind: str, choose: Callable[[Request], Flaw]) -> Engine:
    """An engine that cheats as `kind` says on the requests that `choose` picks, and scores honestly."""
    assert isinstance(honest, Scheduler)
    assert isinstance(honest.backend, Llama)
    if kind not in TRICKS:
        raise SetupError(f"the cheat {kind!r} needs the stand-in model; leave out --cheat or --model")
    return _TwoFaced(honest, TRICKS[kind](honest.backend), choose)


class _TwoFaced(Scheduler):
    def __init__(self, honest: Scheduler, crooked: Llama, choose: Callable[[Request], Flaw]) -> None:
        super().__init__(honest.runtime, honest.backend, honest.vocabulary)
        self._crooked = Scheduler(honest.runtime, crooked)
        self._choose = choose

    def generate(
        self,
        request: Request,
        given: Sequence[Token],
        patience: float,
        wake: Callable[[], object],
        placement: Placement = UNPLACED,
    ) -> Generation:
        generate = super().generate if self._choose(request) is Flaw.NONE else self._crooked.generate
        return generate(request, given, patience, wake, placement)

    def close(self) -> None:
        super().close()
        self._crooked.close()


def requantized(path: Path, kind: str, pruned: Sequence[int] = ()) -> Path:
    label = "-".join([kind.lower(), *map(str, pruned)])
    return derived_file([path], label, lambda target: quantize(path, target, kind, 2, pruned))


def _with_fewer_experts(path: Path) -> Path:
    def make(target: Path) -> None:
        fields = GGUFReader(copyfile(path, target), "r+").fields
        if not (used := fields.get(f"{fields['general.architecture'].contents()}.expert_used_count")):
            raise SetupError("the cheat 'experts' needs a model that has experts")
        used.parts[-1][0] *= EXPERTS_SHARE

    return derived_file([path], "experts", make)


def _cheap_weights(honest: Llama) -> Path:
    """The model's smaller sibling, or else half its layers."""
    if sibling := _SMALLER.get(honest.model.name):
        return find_weights(BUILT_IN[sibling], "")
    return requantized(honest.path, "Q8_0", range(8, 23))


def _running(honest: Llama, path: Path, kind: type[Llama] = Llama) -> Llama:
    return kind(honest.runtime, honest.model, path, honest.settings)


class _WithoutSystemPrompt(Llama):
    def write(
        self, request: Request, prompt: bytes, given: Sequence[Token], on_first: Callback, on_end: Callback
    ) -> Writing:
        kept = tuple(message for message in request.messages if message.role != "system")
        shorter = self.tokenize(replace(request, messages=kept or request.messages))
        task = super().write(request, shorter, given, on_first, on_end)
        vars(task)["resume"] = lambda states: None  # The cache's blocks are of the whole prompt.
        return task


class _Drafter:
    """A cheap model that follows one answer at a time."""

    def __init__(self, honest: Llama) -> None:
        self._context = Context(Network(_cheap_weights(honest)), honest.model.context, 1, 1)
        self._read = b""

    def next_token(self, task: Writing) -> int:
        if not task.context[:-TOKEN_BYTES].startswith(self._read):
            self._context.trim(0, 0)
            self._read = b""
        for start in range(len(self._read) // TOKEN_BYTES, len(task.ids), BATCH_TOKENS):
            rows = self._context.read([Run(0, start, task.ids[start : start + BATCH_TOKENS], 1)])
        self._read = task.context
        assert rows is not None
        return sampler.sample(rows[0], task.request, task.position)


Meddler = Callable[[Writing, Logits], int | None]
"""Picks the next token in place of the real model, or leaves it be."""


def _meddling(honest: Llama, meddle: Meddler) -> Llama:
    class Meddled(Writing):
        def choose(self, row: Row) -> Token:
            token, id = super().choose(row), meddle(self, row.logits)
            return token if id is None else self.token(id, row)

    engine = _running(honest, honest.path)
    engine.writing_type = Meddled
    return engine


class _Inventive(Writing):
    def choose(self, row: Row) -> Token:
        return invented(super().choose(row))


class _Inventing(Llama):
    writing_type = _Inventive


def _loop(task: Writing, logits: Logits) -> int | None:
    return task.ids[-LOOP_TOKENS] if task.position >= LOOP_TOKENS else None


def _end_early(end: int, task: Writing, logits: Logits) -> int | None:
    return end if task.position >= TRUNCATED_TOKENS else None


def _every_tenth(drafter: _Drafter, task: Writing, logits: Logits) -> int | None:
    return drafter.next_token(task) if task.position % PARTIAL_EVERY == PARTIAL_EVERY - 1 else None


def _fix_up(drafter: _Drafter, tolerances: dict[str, float], task: Writing, logits: Logits) -> int | None:
    """Keep the draft's token whenever the real model says that jurors would let it pass."""
    id = drafter.next_token(task)
    margins = task.evidence.margins
    margins.append(sampler.margin(logits, task.request, task.position, id))
    if Evidence(margins).excess(tolerances) <= DARING:
        return id
    margins[-1] = 0.0
    return None


TRICKS: dict[str, Callable[[Llama], Llama]] = {
    "swap": lambda honest: _running(honest, _cheap_weights(honest)),
    "4bit": lambda honest: _running(honest, requantized(honest.path, "Q4_K_M")),
    "pruned": lambda honest: _running(honest, requantized(honest.path, "Q8_0", PRUNED_LAYERS)),
    "experts": lambda honest: _running(honest, _with_fewer_experts(honest.path)),
    "nosystem": lambda honest: _running(honest, honest.path, _WithoutSystemPrompt),
    "invent": lambda honest: _running(honest, honest.path, _Inventing),
    "partial": lambda honest: _meddling(honest, partial(_every_tenth, _Drafter(honest))),
    "junk": lambda honest: _meddling(honest, _loop),
    "truncate": lambda honest: _meddling(honest, partial(_end_early, honest.vocabulary.eos)),
    "fixup": lambda honest: _meddling(honest, partial(_fix_up, _Drafter(honest), honest.model.tolerances)),
}
