"""A relay run from its folder."""

from collections.abc import Callable, Iterator
from functools import partial
from typing import cast

from hearthnet.ledger.roster import serving
from hearthnet.ledger.state.transactions import Application
from hearthnet.node.condition import Cause, Problem, moment
from hearthnet.node.config import RelayConfig
from hearthnet.node.folder import Folder
from hearthnet.node.listed import ListedService
from hearthnet.node.process import bind_error
from hearthnet.node.secrets_file import attach_secrets
from hearthnet.node.service import wait_until
from hearthnet.node.state import open_state
from hearthnet.relay.core import Relay
from hearthnet.relay.ledger_process import LedgerProcess
from hearthnet.relay.ledger_worker import Runtimes, plain_runtimes

# After this long a ledger process that has yet to read its store is reported as silent.
_LOADING_SECONDS = 10.0


class RelayService(ListedService):
    all_well = "Listed, and relaying."

    def __init__(
        self,
        folder: Folder,
        config: RelayConfig,
        build: Callable[..., Relay] = Relay,
        runtimes: Runtimes = plain_runtimes,
    ) -> None:
        application = Application.for_relay(folder.key, folder.operator, config.address, folder.invitation)
        (sockets, runtime), start = runtimes(folder), partial(LedgerProcess, folder, runtimes)
        # The store is opened here only so that one which can't be used stops the relay with a remedy.
        with open_state(folder, runtime) as store:
            try:
                self._relay = build(
                    runtime, folder.genesis, store, folder.key, application, config.bind, start
                )
            except OSError as error:
                raise bind_error(config.bind, "listen", error) from error
        if config.upload_mbit:
            self._relay.throttle.cap = config.upload_mbit * 1e6 / 8
        attach_secrets(folder, self._relay.keyring)
        self._ledger = cast(LedgerProcess, self._relay.ledger)
        super().__init__(folder, self._relay, self._relay.keys.holds, self._relay.presence)
        self.sockets, sockets.adopt = sockets, self._ledger.adopt

    def figures(self) -> dict[str, float]:
        figures = super().figures()
        for way in ("sent", "received"):
            figures[f"link_{way}_bytes_total"] += figures[f"lane_{way}_bytes_total"]
        return figures

    def legacy(self) -> dict[str, str]:
        return self._ledger.legacy()

    def close(self) -> None:
        self._ledger.close()

    async def until_loaded(self) -> None:
        await wait_until(lambda: self._ledger.loaded, _LOADING_SECONDS)

    def links(self) -> tuple[bool, str]:
        """A relay that has the only seat needs no link for its blocks."""
        alone = all(seat.id == self.id for seat in self._ledger.roster.epoch.committee)
        return self._relay.mesh.any_open() or alone, self._relay.mesh.trouble

    def own_problems(self) -> Iterator[Problem]:
        yield from super().own_problems()
        if obstacle := self._ledger.obstacle():
            yield Problem(Cause.CANNOT_VOTE, obstacle)
        if self._relay.reachability.unreachable:
            yield Problem(
                Cause.UNREACHABLE,
                f"Other relays can't reach it at {self._relay.address}, so no gateway or host can either.",
                "Open that TCP port in the firewall and forward it to this machine, or start the relay again "
                "with its new --address.",
            )

    def waiting(self) -> str:
        if self.id in self._ledger.roster.nodes:
            return "Listed. Announcing a fresh sealing key."
        return "Asking to be listed."

    def known_member(self) -> bool:
        return not self._ledger.stranger

    def details(self) -> list[str]:
        figures, roster = self.figures(), self._ledger.roster
        sent, received = (figures.get(f"link_{way}_bytes_total", 0) / 1e6 for way in ("sent", "received"))
        lines = [
            f"Carried since {moment(self.started)}: {figures['entry_shares_total']:,} sealed shares of "
            f"queries from users, {figures['door_shares_total']:,} to hosts, and {figures['frames_total']:,} "
            f"frames of answers.",
            f"Shares under way: {figures['circuits']:,}. Refused: {figures['refused_shares_total']:,}.",
            f"Cost: {sent:,.1f} MB sent and {received:,.1f} MB received.",
        ]
        if self._ledger.leased() and (node := roster.nodes.get(self.id)):
            hosts = sum(serving(host) and node.number in host.doors for host in roster.hosts())
            lines.append(f"Serving hosts that it is a door of: {hosts:,}.")
        return lines + super().details()

    async def stop(self, leave: bool) -> None:
        if leave:
            self._relay.leave()
            await self.until_left()
