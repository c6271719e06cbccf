"""Checks a plan, claims its folder and ports, and hands it to the supervisor."""

import os
import sys
import time
from pathlib import Path

from msgspec.structs import replace

from hearthnet.lab.launch import nodes
from hearthnet.lab.launch.plan import LOOPBACK, ROLES, Plan
from hearthnet.lab.launch.ports import Reservation, reserve_anywhere
from hearthnet.lab.launch.supervisor import Supervisor
from hearthnet.lab.listing import FILE_NAME
from hearthnet.ledger.follow.blocks import CLOCK_TOLERANCE_MS
from hearthnet.ledger.state.founding import GenesisError
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.files import make_folder, read_json, write_json
from hearthnet.node.lock import Lock
from hearthnet.node.needs import STURDY_RELAYS
from hearthnet.node.system import raise_file_limit

_PLAN = "plan.json"
# Ten times the largest network that the design names.
MAX_NODES = 5_000_000
_LAST_PORT = 65_535


def read_plan(root: Path) -> Plan:
    return read_json(root / _PLAN, Plan, "the plan of a test network")


def run(root: Path, plan: Plan, machine: int = 0, watch: Path | None = None) -> None:
    """Run `machine`'s share until a signal. If `plan` has no first port, any free block will do.

    A folder that has held the same plan before is resumed, with its identities, ports and ledger.
    """
    check_plan(plan)
    root = root.absolute()
    make_folder(root)
    if watch and not (sys.platform == "linux" and os.access(watch.parent, os.W_OK) and not watch.is_dir()):
        raise SetupError(f"can't record to {watch}; --watch needs Linux, and a file in a folder that exists")
    Lock(root).take()
    (root / FILE_NAME).unlink(missing_ok=True)  # Left by a supervisor that was killed.
    raise_file_limit()
    # A proxy that the environment names can't reach this machine's own nodes.
    os.environ["no_proxy"] = f"{LOOPBACK},{os.environ.get('no_proxy') or os.environ.get('NO_PROXY', '')}"
    count = plan.port_count(machine)
    if (root / _PLAN).exists():
        plan = _resumed(root, plan)
    elif not plan.founded and len(plan.machines) == 1:
        plan = replace(plan, founded=int(time.time()))
    elif plan.founded > time.time() + CLOCK_TOLERANCE_MS / 1000:
        raise SetupError(f"--founded {plan.founded} is in the future; give the time now, in Unix seconds")
    reservation = _reserve(plan.first_port, count) if plan.first_port else reserve_anywhere(count)
    plan = replace(plan, first_port=reservation.first)
    if not (root / _PLAN).exists():
        _found(root, plan)
    Supervisor(root, plan, machine, watch).run()


def _found(root: Path, plan: Plan) -> None:
    """Write nothing unless the whole plan is sound, so that a corrected command can use the same folder."""
    for place in {place.role: place for place in plan.places()}.values():
        nodes.plan_config(plan, place)
    if (root / nodes.GENESIS).exists():
        raise SetupError(f"{root} holds a {nodes.GENESIS} that is not a test network's; use another --dir")
    with reporting(GenesisError):
        genesis = plan.genesis()
    write_json(root / nodes.COLLUDERS, plan.colluders())
    write_json(root / nodes.GENESIS, genesis)
    write_json(root / _PLAN, plan)


def _resumed(root: Path, plan: Plan) -> Plan:
    earlier = read_plan(root)
    plan = replace(plan, first_port=plan.first_port or earlier.first_port)
    plan = replace(plan, founded=plan.founded or earlier.founded)
    if [(m.name, m.digest) for m in plan.models] == [(m.name, m.digest) for m in earlier.models]:
        plan = replace(
            plan, models=earlier.models
        )  # A built-in model's description may change with a release.
    if changed := [name for name in plan.__struct_fields__ if getattr(plan, name) != getattr(earlier, name)]:
        raise SetupError(
            f"{root} holds a test network that differs in {', '.join(changed)} (see its {_PLAN}); "
            "give the same options to resume it, or use another --dir"
        )
    return plan


def _reserve(first: int, count: int) -> Reservation:
    ports = f"ports {first} to {first + count - 1}"
    if first + count - 1 > _LAST_PORT:
        raise SetupError(f"this machine's nodes would need {ports}; use more machines")
    try:
        return Reservation(first, count)
    except OSError as error:
        raise SetupError(
            f"can't take {ports}: {error.strerror}; stop what uses them, such as a node started by hand"
        ) from error


def check_plan(plan: Plan) -> None:
    relays, hosts, _ = (plan.sizes[role] for role in ROLES)
    least_hosts = max(plan.parameters.min_jurors, len(plan.models))
    if sum(plan.sizes.values()) > MAX_NODES:
        raise SetupError(f"a plan holds at most {MAX_NODES:,} nodes; ask for fewer")
    if relays < STURDY_RELAYS:
        raise SetupError(f"a test network must be able to lose a relay; use --relays {STURDY_RELAYS} or more")
    if hosts < least_hosts:
        raise SetupError(
            f"a model with under {plan.parameters.min_jurors} jurors is refused, and the jurors are hosts; "
            f"use --hosts {least_hosts} or more"
        )
    if (cheats := sum(plan.cheats.values())) > hosts:
        raise SetupError(f"--hosts includes the {cheats} cheats, so it can't be {hosts}")
    if 3 * plan.byzantine >= relays:
        raise SetupError(
            f"the ledger needs over two thirds of its relays honest; with --byzantine {plan.byzantine}, "
            f"use --relays {3 * plan.byzantine + 1} or more"
        )
