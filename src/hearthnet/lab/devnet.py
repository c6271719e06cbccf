"""`hearthnet devnet` from Python, for the demo, benchmarks and fault runs.

with Devnet(folder, "--profile", "instant") as net:
    url = net.gateway.url
"""

import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Self

from hearthnet.lab.launch.children import spawn
from hearthnet.lab.listing import FILE_NAME, ListedNode, Listing, read_listing
from hearthnet.node.errors import SetupError
from hearthnet.node.lock import Lock


def wait_for(condition: Callable[[], object], seconds: float, what: str) -> None:
    """Raises TimeoutError. A condition that raises OSError, as a dead node's status does, is not yet met."""
    deadline = time.monotonic() + seconds
    while True:
        try:
            if condition():
                return
        except OSError:
            pass
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds:g} s for {what}")
        time.sleep(0.1)


class Devnet:
    """It ends with the `with` block, or with the thread that started it."""

    def __init__(
        self, folder: Path, *options: object, patience: float = 120.0, python: str = sys.executable
    ) -> None:
        """`python` may be that of another release."""
        self._python = python
        self.folder = folder.absolute()
        self.listing = Listing(model="", nodes=())
        self._options = [str(option) for option in options]
        self._patience = patience

    def __enter__(self) -> Self:
        self.folder.mkdir(parents=True, exist_ok=True)
        log = self.folder / "log"
        words = [self._python, "-Pm", "hearthnet", "devnet", "--dir", str(self.folder), *self._options]
        self.supervisor = spawn(words, log)
        try:
            wait_for(self._settled, self._patience, f"a test network in {self.folder}")
            if self.supervisor.poll() is not None:
                raise SetupError(f"the test network did not start: {log.read_text()}")
            self.listing = read_listing(self.folder)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception: object) -> None:
        self.supervisor.terminate()
        self.supervisor.wait()

    @property
    def gateway(self) -> ListedNode:
        return self.listing.with_role("gateway")[0]

    @property
    def hosts(self) -> list[ListedNode]:
        return self.listing.with_role("host")

    @property
    def relays(self) -> list[ListedNode]:
        return self.listing.with_role("relay")

    def _settled(self) -> bool:
        return self.supervisor.poll() is not None or (
            Lock(self.folder).holder() == self.supervisor.pid and (self.folder / FILE_NAME).exists()
        )
