"""A request that gets one reply."""

from collections.abc import Callable

from hearthnet.ledger.records import Node
from hearthnet.net.runtime import Timer
from hearthnet.overlay.client.exchange import Exchange, Unanswered
from hearthnet.overlay.client.exposure import Exposure
from hearthnet.overlay.client.health import Outcome
from hearthnet.overlay.client.switchboard import Switchboard
from hearthnet.overlay.wire.messages import Ask

Done = Callable[[bytes | Unanswered], object]
"""Called once, and never before the call that took it has returned, or after a cancel."""


class Question:
    progress = ticks = 0

    def __init__(
        self,
        client: Switchboard,
        host: Node,
        payload: bytes,
        timeout: float,
        done: Done,
        exposure: Exposure,
        background: bool,
        acknowledged: Callable[[], object] | None = None,
        once: bool = False,
    ) -> None:
        self._client = client
        self._host = host.id
        self._timeout = timeout
        self._done = done
        self._acknowledged = acknowledged
        self._timer: Timer | None = None
        self._exchange = Exchange(
            client, host, payload, self, exposure, steady=False, background=background, once=once
        )

    def cancel(self) -> None:
        self._close(cancel=True)

    def on_reply(self, reply: bytes) -> None:
        if reply.startswith(Ask.ANSWER):
            self._close(cancel=False)
            self._done(reply.removeprefix(Ask.ANSWER))
        elif not self._timer:
            self._timer = self._client.runtime.call_later(self._timeout, self._on_timeout)
            if self._acknowledged:
                self._acknowledged()

    def on_lost(self, why: Unanswered) -> None:
        if why in (Unanswered.ABSENT, Unanswered.SILENT):
            self._client.health.report(self._host, Outcome.AWAY)
        self.cancel()
        self._done(why)

    def _on_timeout(self) -> None:
        self.cancel()
        self._done(Unanswered.LATE)

    def _close(self, *, cancel: bool) -> None:
        if self._timer:
            self._timer.cancel()
        self._exchange.close(cancel=cancel)
