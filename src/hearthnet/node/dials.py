"""Decides each dial of a node or a command: to which relays, and through which proxy.

A gateway keeps to its `proxy`, its `entries` and its sides. So does a command, whichever of the user's
folders it is given. A running host or relay keeps to its own settings alone.
"""

import asyncio
from collections.abc import Callable, Mapping

from hearthnet.net.scope import Scope
from hearthnet.net.sockets import SocketRuntime
from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists
from hearthnet.node.folder import Folder


class OutOfReachError(SetupError):
    """No relay could be dialled, so nothing is known of the ledger."""


class Dials:
    def __init__(self, folder: Folder, scope: Scope | None, admitted: Callable[[bytes], bool]) -> None:
        """`admitted` says which relays are on the side of the address, if a gateway's sides bind `folder`."""
        self._folder, self._via = folder, folder.hidden_by or folder
        self._admitted = admitted if folder.sides_in else lambda relay: True
        self._entries_bind = True
        self.runtime = SocketRuntime(asyncio.get_running_loop(), self._via.proxy, scope, self.permits)

    def permits(self, relay: bytes, address: str) -> bool:
        """The runtime asks this before each connection, so no caller can forget to."""
        # Guard: test_no_command_can_dial_past_the_gateway
        if self._entries_bind and not self._via.permitted({relay: address}):
            return False
        return self._admitted(relay)

    def within_entries(self, known: Mapping[bytes, str]) -> dict[bytes, str]:
        """Those that the setting `entries` leaves, of all the ids and addresses that the folder knows."""
        folder, via = self._folder, self._via
        if (permitted := via.permitted(known)) or via is folder:
            return permitted
        # Such a gateway is for another network, and a running host shows its address in this one anyway.
        if folder.lock.holder() and not exists(via.genesis_path):
            self._entries_bind = False
            return dict(known)
        raise OutOfReachError(
            f"to hide your address, commands keep to the `entries` in {via.config_path}, but {folder.path} "
            "knows none of those relays; correct them"
        )
