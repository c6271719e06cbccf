"""Options and argument types that several commands share."""

import argparse
import os
import re
import tomllib
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec

from hearthnet.ledger.records import Model, Parameters
from hearthnet.node.cards import Card
from hearthnet.node.config import KINDS, HostConfig
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.files import exists, read_json
from hearthnet.node.folder import Folder

LISTED_ROLES = ("relay", "host")
# Messages hold integers of 64 bits.
_TOO_LARGE = 2**63


def path(text: str) -> Path:
    """A shell leaves ~ alone in quotes and after =."""
    return Path(os.path.expanduser(text))


def home() -> Path:
    """Where a person's nodes and operator key live unless they say otherwise."""
    if chosen := os.environ.get("HEARTHNET_HOME"):
        return path(chosen)
    return Path(os.environ.get("XDG_DATA_HOME") or Path.home() / ".local" / "share") / "hearthnet"


def add_dir(parser: argparse.ArgumentParser, role: str) -> None:
    parser.add_argument(
        "--dir", type=path, default=home() / role, help=f"the {role}'s folder (default: %(default)s)"
    )


def add_any_dir(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--dir", type=path, help=f"a node's folder (default: those in {home()})")


def folders(chosen: Path | None, roles: Sequence[str] = tuple(KINDS)) -> list[Folder]:
    """The folder that `add_any_dir` was given, or else those of `roles` that exist in the usual place."""
    if chosen:
        return [Folder(chosen)]
    usual = [Folder(home() / role) for role in roles]
    if found := [folder for folder in usual if exists(folder.config_path)]:
        return found
    raise SetupError(f"{home()} holds no {' and no '.join(roles)}; start one, or give its folder with --dir")


def joined(chosen: Path | None, roles: Sequence[str] = tuple(KINDS)) -> list[Folder]:
    """As `folders`, but without those that have only made a card, if there are others.

    Where any role will do, hidden ones give way too.
    """
    found = folders(chosen, roles)
    found = [folder for folder in found if exists(folder.genesis_path)] or found
    return [folder for folder in found if not (folder.hidden_by and "gateway" in roles)] or found


def route_downloads(folder: Folder) -> None:
    """If this is a host with a `proxy`, have every model that this process fetches come through it."""
    if exists(folder.config_path) and isinstance(folder.config, HostConfig) and folder.config.proxy:
        with suppress(ModuleNotFoundError):  # Without the llama extra, nothing can fetch one.
            from hearthnet.models.llama.hub_access import route

            route(folder.config.proxy)


def operator_folder(chosen: Path | None) -> Folder:
    """A folder with its owner's operator key, a founding one if there is a choice."""
    candidates = [folder for folder in joined(chosen, LISTED_ROLES) if folder.config.role in LISTED_ROLES]
    if not candidates:
        raise SetupError(f"only founders may do this, and {chosen} is a gateway's, which has no operator")
    return max(candidates, key=lambda folder: folder.operator.id in folder.genesis.operators)


def count(text: str) -> int:
    if not (text.isascii() and text.isdigit()):
        raise argparse.ArgumentTypeError(f"{text!r} is not a whole number of 0 or more")
    if int(text) >= _TOO_LARGE:
        raise argparse.ArgumentTypeError(f"{text} is too large")
    return int(text)


def share(text: str) -> float:
    if not 0 <= float(text) <= 1:
        raise argparse.ArgumentTypeError("give a share from 0 to 1")
    return float(text)


def assignment(text: str) -> tuple[str, Any]:
    """KEY=VALUE, where the value is read as in TOML, except that text needs no quotes."""
    key, equals, value = text.partition("=")
    if not (key and equals):
        raise argparse.ArgumentTypeError(f"{text!r} is not of the form KEY=VALUE")
    try:
        return key, tomllib.loads(f"value = {value}")["value"]
    except tomllib.TOMLDecodeError:
        return key, value


def card(file: Path) -> Card:
    return read_json(file, Card, "a card just as hearthnet card prints it")


def node_id(text: str) -> bytes:
    """ID|CARD"""
    if re.fullmatch("[0-9a-fA-F]{64}", text):
        return bytes.fromhex(text)
    if not path(text).is_file():
        raise SetupError(f"{text} is neither a card's file nor an id, which is 64 hex digits")
    return card(path(text)).id


def add_network(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--model",
        action="append",
        default=[],
        metavar="NAME|FILE",
        help="a built-in model, or a file that describes one; may be repeated",
    )
    parser.add_argument(
        "--set",
        type=assignment,
        action="append",
        default=[],
        metavar="KEY=VALUE",
        help=f"a network parameter: {', '.join(Parameters.__struct_fields__)}",
    )


def parameters(assignments: list[tuple[str, Any]]) -> Parameters:
    for key, _ in assignments:
        if key not in Parameters.__struct_fields__:
            raise SetupError(f"--set {key}: the parameters are {', '.join(Parameters.__struct_fields__)}")
    try:
        given = msgspec.convert(dict(assignments), Parameters, strict=False)
    except msgspec.ValidationError as error:
        raise SetupError(f"--set: {str(error).replace('`$.', '`')}") from error
    for key, value in msgspec.structs.asdict(given).items():
        if isinstance(value, int) and abs(value) >= _TOO_LARGE:
            raise SetupError(f"--set {key}: {value} is out of range")
    return given


def model(name: str) -> Model:
    from hearthnet.models.catalog import BUILT_IN, check_engine  # A gateway must start without it.
    from hearthnet.models.engine import EngineError

    if name in BUILT_IN:
        return BUILT_IN[name]
    if not Path(name).exists():
        raise SetupError(f"{name} is neither a file nor a built-in model ({', '.join(BUILT_IN)})")
    described = read_json(Path(name), Model, "a model's description")
    with reporting(EngineError, about=name):
        check_engine(described)
    return described
