"""What a host checks before it joins, so that a wrong file or a faulty machine is told, not convicted."""

import logging
import os
import signal
import subprocess
import sys
from contextlib import ExitStack, closing, suppress
from dataclasses import dataclass
from pathlib import Path
from threading import Thread
from time import monotonic

import llama_cpp
from msgspec import msgpack
from msgspec.structs import replace

from hearthnet.ledger.records import Model
from hearthnet.models.engine import Answer, EngineError
from hearthnet.models.interruption import LOOK_SECONDS, stop_if_unwanted
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import Evidence
from hearthnet.models.llama.files import checked_weights
from hearthnet.models.llama.memory import Planner
from hearthnet.models.llama.trials import CALIBRATION, passage
from hearthnet.models.prefixes import BLOCK_TOKENS, TOKEN_BYTES
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings, Lend
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec

log = logging.getLogger(__name__)

SAMPLES = Codec[Answer](Answer)
# The share of the mean spread's tolerance that a machine may use. Jurors' probes vary around its result.
HEADROOM = 0.8
_STREAMS, _SCORED = 16, 4
_READING_SECONDS = 0.7
# How often the log tells of a self-test that goes on.
NEWS_SECONDS = 60.0
_PLAIN_BUILD = (
    "build llama.cpp for any CPU: CMAKE_ARGS=-DGGML_NATIVE=OFF pip install --force-reinstall --no-deps "
    f"--no-cache-dir llama-cpp-python=={llama_cpp.__version__}"
)
_REMEDIES: dict[int, str] = {
    signal.SIGILL: f"It was built with instructions that fail on this CPU, so {_PLAIN_BUILD}",
    signal.SIGKILL: "That happens when memory runs out. Close other programs, or set memory_gb lower.",
}


@dataclass(frozen=True)
class Report:
    excess: float
    """The mean spread, as a share of its tolerance."""
    stream_speed: float


_RESULT = msgpack.Decoder(Report | str)


def sample_request(model: Model) -> Request:
    """What `Model.sample` answers. Changing it fails every host's self-test."""
    return Request(model.name, (Message("user", "Describe how a river shapes a valley."),), 1, max_tokens=32)


def open_tested(model: Model, settings: EngineSettings, lend: Lend | None = None) -> tuple[Llama, Report]:
    with ExitStack() as failing:
        with checked_weights(model, settings.weights) as path:
            if lend:
                with closing(Planner(path, model.context, settings)) as planner:
                    settings = replace(settings, memory_gb=lend(planner.weights, planner.least) / 1e9)
            report = run_apart(model, path, settings)
            engine = failing.enter_context(closing(Llama(driver := Driver(), model, path, settings)))
        _time_passes(driver, engine)
        failing.pop_all()
    return engine, report


def run_apart(model: Model, path: Path, settings: EngineSettings) -> Report:
    """The self-test, in a process of its own, since one that llama.cpp has killed can't say why."""
    with ExitStack() as ending:
        lifeline = os.pipe()
        for end in lifeline:
            ending.callback(os.close, end)
        child = subprocess.Popen(
            [sys.executable, "-P", "-m", __name__, path, str(lifeline[0])],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            pass_fds=lifeline[:1],
            env=os.environ | {"GGML_NO_BACKTRACE": "1"},
        )
        ending.enter_context(child)
        ending.callback(child.kill)
        log.info("Testing %s on this machine. A large model can take ten minutes.", model.name)
        output, errors = _converse(child, msgpack.encode((model, settings)))
    if child.returncode:
        raise EngineError(_death(model, child.returncode, errors.decode(errors="replace")))
    result: Report | str = _RESULT.decode(output)
    if isinstance(result, str):
        raise EngineError(result)
    return result


def _converse(child: subprocess.Popen[bytes], task: bytes) -> tuple[bytes, bytes]:
    # Written first, since `communicate` sends no more of its input once it has timed out.
    pipe, child.stdin = child.stdin, None
    assert pipe
    with suppress(BrokenPipeError), pipe:
        pipe.write(task)
    began = told = monotonic()
    while True:
        stop_if_unwanted()
        with suppress(subprocess.TimeoutExpired):
            return child.communicate(timeout=LOOK_SECONDS)
        if monotonic() - told >= NEWS_SECONDS:
            told = monotonic()
            log.info("The self-test is still running, after %.0f s.", told - began)


def _end_with_parent(lifeline: int) -> None:
    """Nothing is written to this pipe. It closes when the parent ends, in whatever way."""
    os.read(lifeline, 1)
    os._exit(1)


def _death(model: Model, status: int, errors: str) -> str:
    cause = signal.strsignal(-status) if status < 0 else f"exit status {status}"
    last_words = "".join(f" It said: {line!r}." for line in errors.strip().splitlines()[-1:])
    remedy = _REMEDIES.get(-status, f"If it has a GPU, try gpu_layers = 0. Otherwise {_PLAIN_BUILD}")
    return f"llama.cpp died in the self-test of {model.name} ({cause}).{last_words} {remedy}"


def _main() -> None:
    Thread(target=_end_with_parent, args=[int(sys.argv[2])], daemon=True).start()
    model, settings = msgpack.decode(sys.stdin.buffer.read(), type=tuple[Model, EngineSettings])
    # Drivers and backends may print, so the result has the standard output to itself.
    with open(os.dup(sys.stdout.fileno()), "wb") as output:
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
        try:
            with closing(Llama(driver := Driver(), model, Path(sys.argv[1]), settings)) as engine:
                output.write(msgpack.encode(run_self_test(driver, engine)))
        except EngineError as error:
            output.write(msgpack.encode(str(error)))


def run_self_test(driver: Driver, engine: Llama) -> Report:
    """The ledger's sample shows that this machine scores as others do. Answers of its own, many at once
    after a long prompt, show that it writes as it scores, where backends' faults are mostly found.
    """
    model, request = engine.model, sample_request(engine.model)
    try:
        sample = SAMPLES.decode(model.sample)
    except PeerError:
        sample = None
    if not sample or sample.prompt_tokens != len(engine.tokenize(request)) // TOKEN_BYTES:
        raise EngineError(
            f"{model.name} has no sample that fits. Its founders must run 'hearthnet calibrate'."
        )
    foreign = driver.weigh(engine, request, sample)

    began = monotonic()
    [alone] = driver.answer(engine, [replace(request, seed=2, max_tokens=16)])
    speed = len(alone.tokens) / (monotonic() - began)
    document, tokens = _document(driver, engine)
    # A slow machine is given fewer answers too, so that it starts in seconds.
    streams = min(engine.settings.streams, _STREAMS, tokens // BLOCK_TOKENS)
    requests = [
        Request(model.name, (Message("user", f"{document}\n\nExplain point {seed}."),), seed, 3 * streams)
        for seed in range(streams)
    ]
    answers, own = driver.answer(engine, requests), Evidence()
    driver.forget()
    for pair in list(zip(requests, answers, strict=True))[-_SCORED:]:
        own += driver.weigh(engine, *pair)

    excess = max(each.measures()["mean_spread"] for each in (foreign, own)) / model.tolerances["mean_spread"]
    worst = max(excess / HEADROOM, foreign.excess(model.tolerances), own.proof(model.tolerances))
    if worst > 1:
        raise EngineError(
            f"This machine's results for {model.name} are {worst:.1f} times as far off as is safe, so jurors "
            "would suspend it. The weights are right. Try gpu_layers = 0, install llama-cpp-python without "
            "special options, and test the machine's memory."
        )
    return Report(excess, speed)


def _time_passes(driver: Driver, engine: Llama) -> None:
    """An engine learns its speed by running, and a host must name that before its first query."""
    driver.answer(engine, [replace(sample_request(engine.model), max_tokens=8)])
    _document(driver, engine)
    driver.forget()


def _document(driver: Driver, engine: Llama) -> tuple[str, int]:
    """As much text as this machine reads in a few seconds: on a GPU, a full context."""
    tokens, began = 128, monotonic()
    while True:
        text = passage(engine, CALIBRATION.document, tokens)
        driver.answer(engine, [Request(engine.model.name, (Message("user", text),), 1, max_tokens=1)])
        if tokens >= engine.model.context or monotonic() - began > _READING_SECONDS:
            return text, tokens
        tokens *= 2


if __name__ == "__main__":
    _main()
