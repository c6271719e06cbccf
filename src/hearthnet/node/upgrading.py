"""A node's part in an upgrade: announcing the vote, saying when it is ready, and learning of the switch.

It believes in a switch only on a certified block. If it has missed that block, and its relays no longer speak
its wire format, it has the later program fetch the ledger and check it.
"""

import asyncio
import logging
import math
import os
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress

from hearthnet import RELEASE
from hearthnet.ledger.roster import Change
from hearthnet.ledger.state.switch import PREPARED_GAP_MS
from hearthnet.ledger.state.transactions import Prepared, encode_transaction
from hearthnet.ledger.view import Ledger
from hearthnet.node import programs
from hearthnet.node.condition import Cause, Problem
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.releases import is_later

log = logging.getLogger(__name__)

# How often the owner's programs are looked for, while one is awaited and otherwise.
WAITING_SECONDS, IDLE_SECONDS = 2.0, 10.0
# The folder changes, and so may an installation, in the weeks that a vote can wait. A failure may pass.
REHEARSE_SECONDS, RETRY_SECONDS = 3600.0, 300.0
# A node without a lease looks ahead after the first wait, and doubles it up to the second.
FIRST_LOOK_SECONDS, LAST_LOOK_SECONDS = 4.0, 120.0


class Successor:
    """What the owner's programs have shown."""

    def __init__(self, folder: Folder, words: Sequence[str]) -> None:
        """`words` are the node's command line."""
        self.words = words
        self.ready: str | None = None
        """The awaited release if its program has passed, and else empty. None until that is known."""
        self._folder = folder
        self.trouble = ""
        self._tried: object = None
        self._tried_at = -math.inf
        self.stop_looking()
        programs.remove_copies(folder)

    async def prepare(self, release: str, put_off: bool = False) -> None:
        """Rehearse that release's program, unless that is `put_off`, or was lately done on the same files."""
        try:
            program = programs.named(self._folder).get(release)
            subject = release, program and (_written(program), _written(self._folder.programs_path))
            due = self._tried_at + (REHEARSE_SECONDS if self.ready else RETRY_SECONDS)
            if (program and put_off) or (subject == self._tried and time.monotonic() < due):
                return
            self._tried, self._tried_at = subject, time.monotonic()
            if program and (found := await programs.rehearse(self._folder, program, self.words)) != release:
                raise SetupError(f"{program} is now release {found}")
            self.ready, self.trouble = release if program else "", ""
        except SetupError as error:
            self.ready, self.trouble = "", f" It is not ready: {error}."

    def forget(self) -> None:
        """Owners may delete a release that is called off, so a second vote for it takes a new trial."""
        self.ready = self._tried = None

    def stop_looking(self) -> None:
        self._look_at, self._wait = math.inf, FIRST_LOOK_SECONDS

    async def look_ahead(self, beyond: str) -> str:
        """A release after that one, if it is time to ask, and a program proves that the network runs it."""
        self._look_at = min(self._look_at, time.monotonic() + self._wait)
        with suppress(SetupError):  # `prepare` tells of a file that can't be read.
            later = [path for each, path in programs.named(self._folder).items() if is_later(each, beyond)]
            if later and time.monotonic() >= self._look_at:
                self._look_at, self._wait = math.inf, min(2 * self._wait, LAST_LOOK_SECONDS)
                for program in later:
                    if is_later(release := await programs.look_ahead(self._folder, program), beyond):
                        return release
        return ""


class Upgrading:
    def __init__(
        self, folder: Folder, ledger: Ledger, words: Sequence[str], at_rest: Callable[[], bool]
    ) -> None:
        """A node `at_rest` has given its machine back, so it runs no trial, and keeps its last word."""
        self.successor = Successor(folder, words)
        self.switched: asyncio.Future[str] = asyncio.get_running_loop().create_future()
        """Gives a release after this one, once the network has switched to it."""
        self._folder = folder
        self._ledger = ledger
        self._at_rest = at_rest
        self._signed = -math.inf
        self._noted = ""
        ledger.watch(self._on_advance)
        self._on_advance(())

    @property
    def prepared(self) -> str | None:
        """A member whose model is retired goes on judging, but no trial can test its next one."""
        roster, model = self._ledger.roster, getattr(self._folder.config, "model", "")
        if not is_later(roster.upgrade.voted, RELEASE):
            return roster.upgrade.voted
        return "" if model and model not in roster.models else self.successor.ready

    def problems(self) -> Iterator[Problem]:
        if is_later(voted := self._ledger.roster.upgrade.voted, RELEASE):
            news = f"The founders have voted for release {voted}."
            if self.prepared == voted:
                yield Problem(Cause.UPGRADE, f"{news} This node is ready, and switches with the network.")
            elif self.successor.ready == voted:
                yield Problem(Cause.UPGRADE, f"{news} This host is ready once it has a listed model.")
            elif self.successor.ready is None and self._at_rest():
                yield Problem(Cause.UPGRADE, f"{news} This host tries it once its rest is over.")
            else:
                text = f"{news} Without that, this node stops serving when the network switches."
                remedy = programs.to_install(self._folder, voted)
                yield Problem(Cause.UPGRADE, text + self.successor.trouble, *remedy)

    async def attend(self, following: Callable[[], bool]) -> None:
        while True:
            if awaited := is_later(voted := self._ledger.roster.upgrade.voted, RELEASE):
                await self.successor.prepare(voted, put_off=self._at_rest())
            elif not self.switched.done():
                self.successor.forget()
            if following():
                self.successor.stop_looking()
            else:
                self._on_running(await self.successor.look_ahead(RELEASE))
            await asyncio.sleep(WAITING_SECONDS if awaited or not following() else IDLE_SECONDS)

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        ledger, roster, prepared = self._ledger, self._ledger.roster, self.prepared
        self._on_running(roster.upgrade.running)
        node, due = roster.nodes.get(self._folder.key.id), ledger.time >= self._signed + PREPARED_GAP_MS
        if not (node and due and ledger.leased()) or prepared is None:
            return
        word = prepared if prepared == roster.upgrade.voted else ""
        if word != node.prepared and (word or is_later(node.prepared, RELEASE)):
            self._signed = ledger.time
            ledger.submit(encode_transaction(roster.network, self._folder.key, Prepared(ledger.time, word)))

    def _on_running(self, release: str) -> None:
        """The switch waits for its note, or the old command could start again without knowing of it."""
        if not is_later(release, self._noted):
            return
        try:
            programs.note_switch(self._folder, release)
        except SetupError as error:
            log.error("The network has switched to release %s, but this node can't: %s", release, error)
            return
        self._noted = release
        if is_later(release, RELEASE) and not self.switched.done():
            self.switched.set_result(release)


def _written(path: str | os.PathLike[str]) -> int | None:
    with suppress(OSError):
        return os.stat(path).st_mtime_ns
    return None
