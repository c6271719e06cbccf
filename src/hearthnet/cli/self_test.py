"""`hearthnet self-test`: fetch a real model and check that this machine could host it."""

import argparse

from hearthnet.cli import options
from hearthnet.models import llama
from hearthnet.models.catalog import llama_extra, unused_gpu
from hearthnet.models.engine import EngineError
from hearthnet.models.settings import EngineSettings
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.folder import Folder
from hearthnet.node.logs import start_logging


def register(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--model", required=True, metavar="NAME|FILE", help="built in, or from calibrate")
    parser.add_argument("--weights", default="", help="a GGUF file or a folder; default: find or fetch it")
    parser.add_argument("--threads", type=int, default=0)
    parser.add_argument("--memory-gb", type=float, default=0, help="default: as much as a host takes")
    parser.add_argument("--gpu-layers", type=int, default=-1, help="default: all, if the build has a GPU")


def run(args: argparse.Namespace) -> int:
    model = options.model(args.model)
    if model.engine != llama.ENGINE:
        raise SetupError(f"{model.name} is exact on every machine, so it has no self-test; name a real model")
    start_logging("info")
    options.route_downloads(Folder(options.home() / "host"))
    settings = EngineSettings(
        weights=args.weights,
        threads=max(0, args.threads),
        gpu_layers=args.gpu_layers,
        memory_gb=max(0, args.memory_gb),
    )
    with reporting(EngineError):
        with llama_extra():
            from hearthnet.models.llama.self_test import HEADROOM, open_tested
        engine, report = open_tested(model, settings)
    engine.close()
    print(f"{engine.path} holds {model.name}.")
    print(f"This machine's results use {report.excess:.0%} of the tolerance, and may use {HEADROOM:.0%}.")
    print(f"It reads {engine.speed} tokens a second and writes {report.stream_speed:.0f}.")
    place = "the GPU" if engine.loading.planner.on_gpu else f"{settings.thread_count()} threads of the CPU"
    print(f"It runs on {place}, with {engine.pool.size / 1e9:.1f} GB for {engine.pool.cells:,} tokens.")
    if advice := unused_gpu(model, settings.gpu_layers):
        print(advice)
    return 0
