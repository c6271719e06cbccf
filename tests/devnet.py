"""A test network whose nodes a test can kill, restart and add to.

with Devnet(folder, "--profile", "instant") as net:
    net.kill(net.hosts[0])
    net.add("host")
"""

import os
import signal
from contextlib import ExitStack
from functools import cached_property
from pathlib import Path
from typing import Self

from msgspec.structs import replace

from hearthnet.lab import devnet
from hearthnet.lab.devnet import wait_for
from hearthnet.lab.launch import nodes
from hearthnet.lab.launch.children import spawn
from hearthnet.lab.launch.churn import Inviters
from hearthnet.lab.launch.plan import Place, ports_needed
from hearthnet.lab.launch.ports import reserve_anywhere
from hearthnet.lab.launch.start import read_plan
from hearthnet.lab.listing import ListedNode
from hearthnet.node.folder import read_genesis
from hearthnet.node.lock import Lock
from hearthnet.node.system import LEAVE_SIGNAL


class Devnet(devnet.Devnet):
    """Whatever it starts ends with it."""

    def __enter__(self) -> Self:
        self._added = ExitStack()
        return super().__enter__()

    def __exit__(self, *exception: object) -> None:
        self._added.close()
        super().__exit__(*exception)

    def send(self, node: ListedNode, number: int) -> None:
        """Signal the process that runs `node` now, if there is one."""
        if pid := Lock(Path(node.dir)).holder():
            os.kill(pid, number)

    def kill(self, node: ListedNode) -> None:
        self._end(node, signal.SIGKILL)

    def leave(self, node: ListedNode) -> None:
        """Have `node` drain and come off the roster."""
        self._end(node, LEAVE_SIGNAL)

    def restart(self, node: ListedNode) -> ListedNode:
        """Start a dead node again. Like `add`, this does not wait for it to be ready."""
        process = spawn(node.command, Path(node.dir) / "log")
        self._added.callback(process.wait)
        self._added.callback(process.kill)
        pid = process.pid
        renewed = (replace(n, pid=pid) if n.command == node.command else n for n in self.listing.nodes)
        self.listing = replace(self.listing, nodes=tuple(renewed))
        return replace(node, pid=pid)

    def add(self, role: str, cheat: str | None = None, invited: bool = True) -> ListedNode:
        """Start a node that the genesis doesn't know, so that it must join through the ledger."""
        plan = read_plan(self.folder)
        ports = reserve_anywhere(ports_needed(role))
        self._added.callback(ports.release)
        index = plan.sizes[role]
        while (self.folder / f"{role}-{index}").exists():
            index += 1
        place = Place(plan.seed, role, index, 0, ports.first, cheat)
        running = [each for each in plan.places() if Lock(self.folder / each.name).holder()]
        invitation = self._inviters.invite(place, running) if invited and role != "gateway" else b""
        nodes.write_folder(self.folder, plan, place, invitation)
        (node,) = nodes.listed(self.folder, plan, [place], pid=0)
        self.listing = replace(self.listing, nodes=(*self.listing.nodes, node))
        return self.restart(node)

    @cached_property
    def _inviters(self) -> Inviters:
        return Inviters(read_genesis(self.folder / nodes.GENESIS))

    def _end(self, node: ListedNode, number: int) -> None:
        self.send(node, number)
        wait_for(lambda: not Lock(Path(node.dir)).holder(), self._patience, f"{node.dir} to stop")
