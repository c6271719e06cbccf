"""A test node's part, and the runtime that plays it in each of the node's processes."""

import asyncio

import msgspec

from hearthnet.lab.delays import DelayedRuntime
from hearthnet.lab.impaired import ImpairedRuntime
from hearthnet.net.runtime import Runtime
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.files import read_json
from hearthnet.node.folder import Folder

PART = "testbed.json"


class Part(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """How a node differs from one that a volunteer would run."""

    cheat: str | None
    in_memory: bool
    faultable: bool
    usurping: bool = False
    lateness: float | None
    """Seconds on top of the usual delay of a link, or None for no delay at all."""


def read_part(folder: Folder) -> Part:
    return read_json(folder.path / PART, Part, "a test node's part")


def runtimes(folder: Folder) -> tuple[SocketRuntime, Runtime]:
    part, loop = read_part(folder), asyncio.get_running_loop()
    sockets = (
        ImpairedRuntime(loop, folder.path, folder.proxy)
        if part.faultable
        else SocketRuntime(loop, folder.proxy)
    )
    return sockets, sockets if part.lateness is None else DelayedRuntime(sockets, lateness=part.lateness)
