"""What a host has given, and what that has cost its owner, over all its runs."""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from collections.abc import Mapping
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

from hearthnet.node.errors import SetupError
from hearthnet.node.files import exists, read_json, write_json

log = logging.getLogger(__name__)

# How long a reply that shows them waits for a disk that has stalled.
PATIENCE_SECONDS = 1.0


class Totals:
    """They are only for show and for the daily cap, so a lost file or a full disk stops nothing."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._last_run: Mapping[str, float] = {}
        self.sums: dict[str, float] = {}
        self._thread = ThreadPoolExecutor(1, "totals")
        self._saving: Future[None] = self._thread.submit(lambda: None)
        try:
            if exists(path):
                self.sums = read_json(path, dict[str, float], "a host's totals")
        except SetupError as error:
            log.warning("Its totals begin anew: %s", error)

    def update(self, this_run: Mapping[str, float], now: time.struct_time) -> None:
        """`this_run` has figures that have only grown since the process started.

        New work is saved at once, in a thread, since a stalled disk would stop every answer.
        """
        sums, day = self.sums, now.tm_year * 1000 + now.tm_yday
        if sums.get("day") != day:
            sums |= {"day": day, "bytes_today": 0}
        for name, value in this_run.items():
            sums[name] = sums.get(name, 0) + value - self._last_run.get(name, 0)
        worked = any(this_run.get(name, 0) != self._last_run.get(name, 0) for name in ("answers", "audits"))
        self._last_run = this_run
        if worked:
            self.save()

    def save(self) -> None:
        self._saving.cancel()
        self._saving = self._thread.submit(self._write, dict(self.sums))

    async def saved(self) -> None:
        """Await this before showing them, so that a kill takes back nothing that the owner has seen."""
        if not self._saving.done():
            await asyncio.wait(
                [asyncio.wrap_future(self._thread.submit(lambda: None))], timeout=PATIENCE_SECONDS
            )

    def close(self) -> None:
        self.save()
        self._saving.result()

    def _write(self, sums: dict[str, float]) -> None:
        with contextlib.suppress(SetupError):
            write_json(self._path, sums, durable=False)

    def lines(self) -> list[str]:
        sums = Counter(self.sums)
        sent, received, today = (sums[f"bytes_{name}"] / 1e6 for name in ("sent", "received", "today"))
        return [
            f"Answers given: {sums['answers']:,.0f}. Tokens: {sums['tokens']:,.0f}. "
            f"Checks of other hosts: {sums['audits']:,.0f}. Hours of service: {sums['seconds'] / 3600:,.1f}.",
            f"Cost: {sums['model_seconds'] / 60:,.1f} minutes of the model and "
            f"{sums['cpu_seconds'] / 60:,.1f} of a core. "
            f"{sent:,.1f} MB sent and {received:,.1f} MB received, {today:,.1f} MB of that today.",
        ]
