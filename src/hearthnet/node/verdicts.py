"""Reading the ledger's verdicts from a coroutine, and showing them."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from typing import Any

from hearthnet.ledger.follow.history import KEPT_VERDICTS
from hearthnet.ledger.records import FULL_REPUTATION, Verdict
from hearthnet.ledger.roster import Change, Judged
from hearthnet.ledger.view import Ledger

# The wait for one page of verdicts. A follower fetches it from a relay, which may have gone quiet.
PAGE_SECONDS = 10.0


def verdict_json(verdict: Verdict, details: bool = False) -> dict[str, Any]:
    """Without `details` it reads the same in every release, so that lists can be compared."""
    return {
        "seq": verdict.seq,
        "host": verdict.host.hex(),
        "standing": verdict.standing.name.lower(),
        "reputation": verdict.reputation / FULL_REPUTATION,
        "time": verdict.time / 1000,
        "reason": verdict.reason,
    } | ({"discredits": verdict.discredits} if details else {})


async def page_after(ledger: Ledger, seq: int) -> list[Verdict] | None:
    """None if no relay can give it now."""
    pages: asyncio.Queue[list[Verdict] | None] = asyncio.Queue()
    ledger.verdicts(seq, pages.put_nowait)
    try:
        return await asyncio.wait_for(pages.get(), PAGE_SECONDS)
    except TimeoutError:
        return None


class OwnVerdicts:
    """The verdicts on one host. They outlast its place on the roster, and so tell why it has none."""

    def __init__(self, ledger: Ledger, host: bytes) -> None:
        self._ledger = ledger
        self._host = host
        self._found: dict[int, Verdict] = {}
        self._read = 0
        ledger.watch(self._on_advance)

    def newest(self, count: int) -> list[Verdict]:
        """The newest comes first. Those from before this process started are known only after `fetch`."""
        return [self._found[seq] for seq in sorted(self._found, reverse=True)[:count]]

    @property
    def decisive(self) -> Verdict | None:
        """The last that set its standing, which its reason begins with. Others only change its reputation."""
        newest = self.newest(len(self._found))
        return next((each for each in newest if each.reason.upper().startswith(each.standing.name)), None)

    async def fetch(self) -> None:
        """Go through the verdicts that have not been looked at, as far as they can be had."""
        # The newest are on disk, and the rest may take relays long to give.
        if (kept := self._ledger.roster.verdict_count - KEPT_VERDICTS) > self._read:
            async for _ in self._pages(kept):
                pass
        async for last in self._pages(self._read):
            self._read = max(self._read, last)

    async def _pages(self, after: int) -> AsyncIterator[int]:
        while after < self._ledger.roster.verdict_count and (page := await page_after(self._ledger, after)):
            self._note(page)
            yield (after := page[-1].seq)

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        self._note([change.verdict for change in changes or () if isinstance(change, Judged)])

    def _note(self, verdicts: list[Verdict]) -> None:
        self._found |= {verdict.seq: verdict for verdict in verdicts if verdict.host == self._host}
