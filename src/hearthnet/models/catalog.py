"""The models that come with the package, and the engine that a model on the ledger asks for."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, NamedTuple

import msgspec

from hearthnet.ledger.records import Model
from hearthnet.models import llama, standin
from hearthnet.models.engine import Engine, EngineError
from hearthnet.models.profiles import PROFILES, Profile
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings, Lend
from hearthnet.net.runtime import Runtime

if TYPE_CHECKING:
    from hearthnet.models.llama.loading import Loading

# These files are the output of `hearthnet calibrate`.
_CALIBRATED = [
    msgspec.json.decode(path.read_bytes(), type=Model)
    for path in sorted(Path(__file__).with_name("calibrated").glob("*.json"))
]
BUILT_IN = {model.name: model for model in (standin.STANDIN, standin.STANDIN_SMALL, *_CALIBRATED)}
# Those for which a gigabyte beside the weights is plenty.
SMALL = {name for name in BUILT_IN if name.startswith(("standin", "smollm2"))}
# Files that only a machine with such a GPU has.
_GPU_SIGNS = {
    "/dev/nvidiactl": "CUDA",
    "/dev/kfd": "ROCm",
    "/System/Library/Frameworks/Metal.framework": "Metal",
}


class Prepared(NamedTuple):
    start: Callable[[], Engine]
    """Makes the engine at once, on the cores' thread."""
    loading: "Loading | None" = None


def prepare_engine(
    runtime: Runtime, model: Model, settings: EngineSettings, lend: Lend | None = None
) -> Prepared:
    """Raises EngineError if this machine can't serve the model. A real one is fetched and tested."""
    check_engine(model)
    if model.engine == llama.ENGINE:
        with llama_extra():
            from hearthnet.models.llama.self_test import open_tested
        backend, _ = open_tested(model, settings, lend)
        backend.runtime = runtime
        return Prepared(partial(Scheduler, runtime, backend, backend.vocabulary.pieces), backend.loading)
    profile = _profile(settings)
    cache_tokens = settings.cache_tokens or profile.cache_tokens
    profile = replace(profile, streams=settings.streams, cache_tokens=cache_tokens)
    return Prepared(partial(standin.StandinEngine, runtime, model, profile))


def check_engine(model: Model) -> None:
    if model.engine not in (llama.ENGINE, standin.ENGINE):
        raise EngineError(
            f'{model.name} needs the engine "{model.engine}", and this version of Hearthnet has only '
            f'"{llama.ENGINE}" and "{standin.ENGINE}". Correct the model\'s description, or upgrade.'
        )


def _profile(settings: EngineSettings) -> Profile:
    if settings.profile not in PROFILES:
        raise EngineError(f'There is no profile "{settings.profile}". Use one of: {", ".join(PROFILES)}.')
    return PROFILES[settings.profile]


def check_fit(model: Model, settings: EngineSettings) -> None:
    """Raises EngineError if the model can't fit in what is free now. It neither fetches nor loads weights."""
    check_engine(model)
    if model.engine == llama.ENGINE:
        with llama_extra():
            from hearthnet.models.llama import memory
        memory.check_fit(model, settings)
    else:
        _profile(settings)


def unused_gpu(model: Model, gpu_layers: int) -> str:
    """What to do if this machine has a GPU that its llama.cpp can't use, and otherwise nothing."""
    kind = next((kind for sign, kind in _GPU_SIGNS.items() if Path(sign).exists()), None)
    if not kind or not gpu_layers or model.engine != llama.ENGINE:
        return ""
    with llama_extra():
        from hearthnet.models.llama.native import has_gpu
    if has_gpu():
        return ""
    return (
        f"This machine has a GPU, but its llama-cpp-python can't use it. Install the {kind} build, as "
        "docs/models.md says, or set gpu_layers = 0."
    )


@contextmanager
def llama_extra() -> Iterator[None]:
    """Explains a failed import from `models.llama`."""
    try:
        yield
    except ModuleNotFoundError as error:
        raise EngineError(
            f"Real models need the llama extra ({error}). In Hearthnet's folder, run: pip install '.[llama]'"
        ) from error
