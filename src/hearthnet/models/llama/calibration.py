"""Describes a model for the ledger: its digest, its tolerances, and a sample for hosts' self-tests."""

import os
import sys
from concurrent.futures import FIRST_EXCEPTION, BrokenExecutor, ProcessPoolExecutor, wait
from contextlib import closing
from ctypes import Array, c_longlong
from math import ceil, inf
from multiprocessing import get_context
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import NamedTuple

from msgspec import ValidationError, convert
from msgspec.structs import replace
from tqdm import tqdm

from hearthnet.ledger.records import Model
from hearthnet.models.engine import EngineError
from hearthnet.models.features import entry
from hearthnet.models.llama import ENGINE
from hearthnet.models.llama.copies import file_digest
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import FINGERPRINT_BYTES, Evidence, Limits
from hearthnet.models.llama.files import cache_folder, hub_source, resolve
from hearthnet.models.llama.form_finder import find_form
from hearthnet.models.llama.mark_finder import find_marks
from hearthnet.models.llama.memory import Planner
from hearthnet.models.llama.native import Network, has_gpu, quantize
from hearthnet.models.llama.prompts import Prompter
from hearthnet.models.llama.self_test import SAMPLES, sample_request
from hearthnet.models.llama.template_check import check_template
from hearthnet.models.llama.trials import ROUND_ANSWERS, Machine, Round
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import MAX_PENALTY_WINDOW
from hearthnet.models.sampling import Sampling
from hearthnet.models.settings import EngineSettings, cores, free_bytes
from hearthnet.models.text import COMMON_MARKS, END_RESPONSE, RESPONSE, WRAPS
from hearthnet.models.vocabulary import feature

# A tolerance is this many times the worst that calibration saw.
HEADROOM = 1.5
# A calibration may miss the near ties that make margins. The other floors cover a fingerprint's rounding.
FLOORS = {"margin": 0.8, "mean_margin": 0.015, "spread": 0.12, "mean_spread": 0.03}
# Every host must hold a full context, so a model's trained length is not taken unasked.
DEFAULT_CONTEXT = 8192
# The usual quantizations, and the bits a weight that a file of each has at least.
QUANTIZATIONS = {"Q8_0": 8.4, "Q6_K": 6.5, "Q5_K_M": 5.5, "Q4_K_M": 4.6, "Q3_K_M": 3.7, "Q2_K": 2.6}
# A jury suspends a host if this share of its probes are in doubt, and a little more makes that quick.
CAUGHT_SHARE = 0.75
# What a short prompt, its tool and its answer need, beside the template's own words.
_SHORT_CONTEXT = 512
# After a document, each token costs several times as much, and rounding is no worse.
_DEEP_ANSWERS = 8
# The keys under `general.sampling.` in a GGUF file, by the settings that they give.
_SAMPLING_KEYS = {
    "temperature": "temp",
    "top_k": "top_k",
    "top_p": "top_p",
    "min_p": "min_p",
    "frequency_penalty": "penalty_freq",
    "presence_penalty": "penalty_present",
    "repetition_penalty": "penalty_repeat",
    "penalty_window": "penalty_last_n",
}
_BAR = "{l_bar}{bar}| {elapsed} gone, {remaining} left"
# Or numpy starts a thread for each core in each worker, and llama.cpp's spin while another program has the
# core of the one that they wait for. See journal/smollm3.md.
_WORKERS_ENVIRONMENT = {"OPENBLAS_NUM_THREADS": "1", "GOMP_SPINCOUNT": "1000"}
# In a worker, the tokens that each round has read so far.
_read: "Array[c_longlong]"


class Calibration(NamedTuple):
    model: Model
    on_gpu: bool
    """Whether a real GPU was compared with the CPU, and not an imitation."""
    caught: dict[str, float]
    """For each cheaper quantization down to the first that is caught, the share of answers not passed."""


def calibrate(source: str, name: str, context: int | None, answers: int, jobs: int | None) -> Calibration:
    path = resolve(source)
    form, marks = find_form(plain := Vocabulary(path)), find_marks(plain)
    check_template(vocabulary := Vocabulary(path, form, marks))
    with closing(Network(path, 0)) as network:
        context, bits = min(context or DEFAULT_CONTEXT, network.trained_context), network.bits
        sampling = _recommended_sampling(network)
    habits = [form.feature] if form else []
    habits += [marks.feature] if marks != COMMON_MARKS or marks.closing in plain.template else []
    habits += [entry("tokens", tokens)] if (tokens := vocabulary.find_mark_tokens()) else []
    habits += [sampling.feature] if sampling != Sampling() else []
    habits += [WRAPS] if RESPONSE + END_RESPONSE in vocabulary.template else []
    model = Model(
        name=name,
        engine=ENGINE,
        digest=file_digest(path),
        context=context,
        end_tokens=vocabulary.end_tokens,
        fingerprint_bytes=FINGERPRINT_BYTES,
        longest_token=max(map(len, vocabulary.pieces)),
        features=("tools", "schema", feature(vocabulary.pieces), *habits),
        source=hub_source(source),
    )
    cpu, threads = Machine(path), EngineSettings(threads=cores()).thread_count()
    preamble = len(Prompter(vocabulary).encode(sample_request(model)))
    # A smaller context changes no result, and leaves memory for more copies of the model.
    short = replace(model, context=min(context, preamble + _SHORT_CONTEXT))
    with TemporaryDirectory(dir=cache_folder()) as folder:
        copy = Path(folder) / "copy.gguf"
        other = Machine(path, -1)
        if not has_gpu():
            # A GPU rounds activations in blocks of 32, as a CPU does only for 8-bit weights.
            _copy(path, copy, "Q8_0", threads)
            other = Machine(copy)
        pairs = (other, cpu), (cpu, other), (other, other), (cpu, cpu)
        # A document can't be split between processes, so each in turn gets all the threads.
        deep = [
            Round(model, *pairs[seed], seed, tokens, threads, lengths=(32,), answers=_DEEP_ANSWERS)
            for seed, tokens in enumerate((context, context // 4))
        ]
        seeds = range(len(deep), len(deep) + ceil((answers - len(deep) * _DEEP_ANSWERS) / ROUND_ANSWERS))
        jobs = jobs or _fitting_jobs(short, other, min(threads, len(seeds)))
        share = max(1, threads // jobs)
        rounds = [Round(short, *pairs[seed % 4], seed, 0, share) for seed in seeds]
        found = _run(rounds, jobs, "1/3 Short prompts") + _run(deep, 1, "2/3 Long prompts")
        seen = [evidence.measures() for evidence in found]
        tolerances = {
            measure: round(max(floor, HEADROOM * max(each[measure] for each in seen)), 4)
            for measure, floor in FLOORS.items()
        }
        caught = {}
        for kind in (kind for kind, least in QUANTIZATIONS.items() if least + 1 < bits):
            _copy(path, copy, kind, threads)
            cheap = Round(short, Machine(copy, -1), Machine(path, -1), seeds.stop, 0, threads)
            doubts = [evidence.excess(tolerances) > 1 for evidence in _run([cheap], 1, f"3/3 {kind}")]
            caught[kind] = sum(doubts) / len(doubts)
            if caught[kind] >= CAUGHT_SHARE:
                break
    driver = Driver()
    with closing(
        Llama(driver, model, path, EngineSettings(streams=1, cache_tokens=1, gpu_layers=0))
    ) as engine:
        [sample] = driver.answer(engine, [sample_request(model)])
    features = *model.features, Limits.above(found, tolerances).feature
    model = replace(model, features=features, tolerances=tolerances, sample=SAMPLES.encode(sample))
    return Calibration(model, has_gpu(), caught)


def _copy(path: Path, copy: Path, kind: str, threads: int) -> None:
    print(f"Making a {kind} copy to compare with.", file=sys.stderr)
    quantize(path, copy, kind, threads)


def _recommended_sampling(network: Network) -> Sampling:
    texts = {name: network.value(f"general.sampling.{key}") for name, key in _SAMPLING_KEYS.items()}
    settings: dict[str, object] = {name: text for name, text in texts.items() if text}
    for name, unlimited in ("top_k", 0), ("penalty_window", MAX_PENALTY_WINDOW):
        if settings.get(name) == "-1":
            settings[name] = unlimited
    try:
        return convert(settings, Sampling, strict=False)
    except ValidationError as error:
        raise EngineError(
            f"Hosts can't sample as the file's general.sampling says: {error}. Use another file of the model."
        ) from error


def _fitting_jobs(model: Model, machine: Machine, most: int) -> int:
    """As many as fit in half of what is free. Unlike one model's threads, they never wait for each other."""
    if machine.gpu_layers:
        return 1
    settings = EngineSettings(cache_tokens=1, gpu_layers=0)
    with closing(Planner(machine.path, model.context, settings)) as planner:
        fitting = max(1, free_bytes() // 2 // (planner.weights + planner.plan(inf, loaded=False).size))
    return most // ceil(most / fitting)


def _run(rounds: list[Round], jobs: int, label: str) -> list[Evidence]:
    """In other processes, so that llama.cpp's death is explained. They report their passes as they go."""
    os.environ.update(_WORKERS_ENVIRONMENT)
    spawning = get_context("spawn")
    read = spawning.RawArray("q", len(rounds))
    with (
        tqdm(desc=label, total=sum(each.tokens for each in rounds), bar_format=_BAR, smoothing=0) as bar,
        ProcessPoolExecutor(jobs, spawning, _share, (read,)) as pool,
    ):
        work = [pool.submit(_run_one, *pair) for pair in enumerate(rounds)]
        try:
            while bar.n < bar.total:
                for ended in wait(work, 1, FIRST_EXCEPTION).done:
                    ended.result()
                parts = zip(rounds, work, read, strict=True)
                bar.n = sum(each.tokens if job.done() else min(n, each.tokens - 1) for each, job, n in parts)
                bar.refresh()
            return [evidence for job in work for evidence in job.result()]
        except BrokenExecutor as error:
            raise EngineError(
                "llama.cpp died while it ran the model. If memory ran out, lower --jobs or --context. To "
                "test this build, run: hearthnet self-test --model smollm2-135m"
            ) from error
        finally:
            pool.shutdown(cancel_futures=True)


def _share(read: "Array[c_longlong]") -> None:
    global _read
    _read = read


def _run_one(index: int, trial: Round) -> list[Evidence]:
    def progress(tokens: int) -> None:
        _read[index] += tokens

    return trial.score(trial.write(progress), progress)
