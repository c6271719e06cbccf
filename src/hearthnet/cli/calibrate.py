"""`hearthnet calibrate`: measure a real model, and write the description that founders put on the ledger."""

import argparse
from pathlib import Path

import msgspec
from msgspec.structs import replace

from hearthnet.cli import options
from hearthnet.cli.main import main
from hearthnet.ledger.records import Model
from hearthnet.ledger.state.decrees import model_fault
from hearthnet.models.catalog import llama_extra
from hearthnet.models.engine import EngineError
from hearthnet.models.standin import STANDIN
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.files import exists, remove_file, write_json
from hearthnet.node.folder import Folder
from hearthnet.node.lock import editing

# Fewer would miss the tail of honest noise.
_FEWEST_ANSWERS = 128


def register(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "source",
        help="a GGUF file, its name in Ollama, its address on Hugging Face, "
        "or hf:OWNER/REPO[@REVISION][:QUANT|/FILE]",
    )
    parser.add_argument("--name", help="what users will call the model; default: its file's name")
    parser.add_argument("--out", type=Path, help="default: NAME.json")
    parser.add_argument(
        "--context", type=int, metavar="TOKENS", help="default: 8192; coding agents need 32768"
    )
    parser.add_argument("--answers", type=int, default=256, help="default: %(default)s")
    parser.add_argument("--jobs", type=int, help="copies of the model at once; default: what memory allows")
    parser.add_argument("--propose", action="store_true", help="then vote to add it, as a founder")
    options.add_any_dir(parser)


def run(args: argparse.Namespace) -> int:
    limits = (args.answers, _FEWEST_ANSWERS), (args.context, 1024), (args.jobs, 1)
    if any(given is not None and given < least for given, least in limits):
        raise SetupError(f"--answers must be at least {_FEWEST_ANSWERS}, --context 1024 and --jobs 1")
    founder = options.operator_folder(args.dir) if args.propose else None
    options.route_downloads(Folder(args.dir or options.home() / "host"))
    with reporting(EngineError):
        with llama_extra():
            from hearthnet.models.llama.calibration import CAUGHT_SHARE, calibrate
            from hearthnet.models.llama.sources import choose_file, default_name
        source = choose_file(args.source)
        name = args.name or default_name(source, args.source)
        if fault := model_fault(replace(STANDIN, name=name)):
            raise SetupError(f"{name}: {fault}; choose one with --name")
        if not args.out and "/" in name:
            raise SetupError(f"{name} can't be the name of a file, so choose one with --out")
        # A calibration can take hours, so its file is tried first.
        _write_new(out := args.out or Path(f"{name}.json"), None)
        model, on_gpu, caught = calibrate(source, name, args.context, args.answers, args.jobs)
    try:
        _write_new(out, model)
    except SetupError as error:
        print(msgspec.json.encode(model).decode())
        raise SetupError(f"{error}. The description was printed instead; save it as a file") from error
    print(f"Wrote {out}, with the tolerances {model.tolerances}.")
    print("They span this machine's CPU and", "its GPU." if on_gpu else "an imitation of a GPU's rounding.")
    for kind, share in caught.items():
        verdict = "can" if share >= CAUGHT_SHARE else "CAN'T reliably"
        print(f"Jurors {verdict} tell {kind} weights from these: {share:.0%} of such answers did not pass.")
    print(f"On other kinds of machine, check them with: hearthnet self-test --model {out}")
    if not founder:
        return 0
    print(f"Send {out} to the other founders, who vote with: hearthnet network add-model {out}")
    return main(["network", "add-model", str(out), "--dir", str(founder.path)])


def _write_new(out: Path, model: Model | None) -> None:
    """None only tries it. Two calibrations differ, and founders may have voted for the one that is there."""
    with editing(out):
        if exists(out):
            raise SetupError(f"{out} exists already, so this needs another --out")
        write_json(out, model)
        if model is None:
            remove_file(out)
