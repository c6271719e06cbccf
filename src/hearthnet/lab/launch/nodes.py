"""A planned node's folder, and the process that runs it with its part in the test."""

import contextlib
import os
import sys
from collections.abc import Sequence
from functools import partial
from pathlib import Path
from typing import Any

from hearthnet.gateway.service import GatewayService
from hearthnet.host.service import HostService
from hearthnet.lab import byzantine, cheats
from hearthnet.lab.delays import SLOW_RELAY_DELAY
from hearthnet.lab.launch.part import PART, Part, read_part, runtimes
from hearthnet.lab.launch.plan import LOOPBACK, Place, Plan
from hearthnet.lab.listing import ListedNode
from hearthnet.lab.sharing import LightStore, share_records
from hearthnet.lab.witness import Notebook
from hearthnet.models import standin
from hearthnet.models.catalog import SMALL
from hearthnet.models.settings import EngineSettings, free_bytes
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store
from hearthnet.node.config import Config, GatewayConfig, HostConfig, RelayConfig, make_config
from hearthnet.node.files import make_folder, read_json, write_json, write_key
from hearthnet.node.folder import Folder
from hearthnet.node.process import gives_way, run_nodes
from hearthnet.node.service import Service
from hearthnet.node.state import open_state
from hearthnet.relay.core import Relay
from hearthnet.relay.service import RelayService

GENESIS = "genesis.json"
COLLUDERS = "colluders.json"


def plan_config(plan: Plan, place: Place) -> Config:
    settings: dict[str, Any] = {"role": place.role, "http": f"{LOOPBACK}:{place.port}"}
    if plan.per_process.get(place.role, 1) > 1:
        settings["log_level"] = "warning"
    if place.role == "relay":
        settings["address"] = plan.address(place)
        settings["listen"] = plan.address(place) if plan.machines == (LOOPBACK,) else ""
    elif place.role == "host":
        settings |= {"model": plan.model(place).name, "profile": plan.hardware(place).name}
        settings["drain_seconds"] = 15
        if plan.model(place).engine != standin.ENGINE:
            # Every local host runs a real model on the same cores and memory.
            share = EngineSettings().thread_count() * len(plan.machines) // plan.sizes["host"]
            memory = free_bytes() / 2e9 * len(plan.machines) / plan.sizes["host"]
            if all(model.name in SMALL for model in plan.models):
                memory = min(memory, 1.0 * len(plan.models))
            settings["low_priority"] = False
            settings |= {"threads": max(1, share), "max_streams": 4, "memory_gb": round(memory, 2)}
    return make_config(settings | plan.settings.get(place.role, {}), "--config")


def write_folder(root: Path, plan: Plan, place: Place, invitation: bytes = b"") -> None:
    """Make the place's folder unless it is whole already."""
    # Nodes that share a process come in thousands, and are not meant to outlive a power cut.
    durable = plan.per_process.get(place.role, 1) == 1
    folder = Folder(root / place.name)
    if folder.config_path.exists():
        return
    make_folder(folder.path)
    for shared in (GENESIS, COLLUDERS) if place.cheat else (GENESIS,):
        with contextlib.suppress(FileExistsError):
            os.link(root / shared, folder.path / shared)
    write_key(folder.key_path, place.key, durable=durable)
    if place.role != "gateway":
        write_key(folder.operator_path, place.operator, durable=durable)
    if invitation:
        folder.write_invitation(invitation, durable=durable)
    in_memory = place.role != "relay" and not durable
    lateness = SLOW_RELAY_DELAY * plan.is_slow(place) if plan.link_delay else None
    part = Part(
        cheat=place.cheat,
        in_memory=in_memory,
        faultable=plan.faultable,
        usurping=plan.usurping,
        lateness=lateness,
    )
    write_json(folder.path / PART, part, durable=durable)
    folder.write_config(plan_config(plan, place), durable=durable)


def command(root: Path, places: Sequence[Place]) -> tuple[str, ...]:
    return (sys.executable, "-Pm", "hearthnet", "testbed-node", *(str(root / each.name) for each in places))


def listed(root: Path, plan: Plan, places: Sequence[Place], pid: int) -> list[ListedNode]:
    words = command(root, places)
    return [
        ListedNode(
            id=place.key.id.hex(),
            role=place.role,
            cheat=place.cheat,
            pid=pid,
            dir=str(root / place.name),
            url=f"http://{LOOPBACK}:{place.port}",
            command=words,
            address=plan.address(place) if place.role == "relay" else None,
        )
        for place in places
    ]


def run(paths: Sequence[Path]) -> None:
    words = ("testbed-node", *map(str, paths))
    if not gives_way(Folder(paths[0]), words):
        run_nodes([Folder(path) for path in paths], _open_service, words)


def _open_service(folder: Folder, closing: contextlib.AsyncExitStack) -> Service:
    part, config = read_part(folder), folder.config
    if isinstance(config, RelayConfig):
        relay = byzantine.liar(part.usurping, _colluders(folder, part)) if part.cheat else Relay
        return RelayService(folder, config, relay, runtimes)
    sockets, runtime = runtimes(folder)
    store = LightStore(runtime) if part.in_memory else closing.enter_context(open_state(folder, runtime))
    service = _build(folder, part, runtime, store)
    service.sockets = sockets
    if part.in_memory and folder.config.role == "gateway":
        share_records(service.program.ledger)
    return service


def _colluders(folder: Folder, part: Part) -> frozenset[bytes]:
    path = folder.path / COLLUDERS
    return read_json(path, frozenset[bytes], "a list of colluders") if part.cheat else frozenset()


def _build(folder: Folder, part: Part, runtime: Runtime, store: Store) -> Service:
    config = folder.config
    colluders = _colluders(folder, part)
    if isinstance(config, HostConfig):
        build = partial(cheats.witnessed_host, Notebook(folder.path.parent).write, part.cheat, colluders)
        (model,) = (model for model in folder.genesis.models if model.name == config.model)
        return HostService(folder, config, model, runtime, store, build)
    assert isinstance(config, GatewayConfig)
    return GatewayService(folder, config, runtime, store)
