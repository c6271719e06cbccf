"""Tells apart the programs that share a gateway, so that they take turns in its queue.

Two programs on one machine often send the same headers, since those come from a library and the environment.
But the requests of one job share their settings, and another's seldom have the same.
"""

import re
from collections import Counter
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager

from aiohttp import web

from hearthnet.models.request import Request

# One sender's further jobs share a turn, or a batch whose settings vary would have one for each query.
MAX_JOBS = 3

# Settings stand before or after the messages, so only this much of each end of an unparsed body is searched.
_END_BYTES = 256
_SETTING = re.compile(rb'"(?:model|max_\w*tokens|temperature|stream)":[^,}]*[,}]')


class Programs:
    def __init__(self) -> None:
        self._open: dict[str, Counter[int | None]] = {}
        """By sender and job, the queries that have yet to end."""

    def naming(self, http: web.Request, request: Request) -> AbstractContextManager[str]:
        """The name of a query's program, for as long as the query lasts."""
        return self._naming(sender_of(http), _job(request))

    def guessing(self, http: web.Request, body: bytes) -> AbstractContextManager[str]:
        """The same for a request that waits to be parsed, by those settings that a glance finds."""
        ends = body if len(body) <= 2 * _END_BYTES else body[:_END_BYTES] + body[-_END_BYTES:]
        return self._naming(f"unparsed {sender_of(http)}", hash(tuple(_SETTING.findall(ends))))

    @contextmanager
    def _naming(self, sender: str, job: int | None) -> Iterator[str]:
        jobs = self._open.setdefault(sender, Counter())
        # Guard: test_a_steady_batch_whose_settings_vary_is_served_in_order
        if job not in jobs and (None in jobs or len(jobs) >= MAX_JOBS):
            job = None
        jobs[job] += 1
        try:
            yield f"{sender} {job}"
        finally:
            jobs[job] -= 1
            if not jobs[job]:
                del jobs[job]
            if not jobs:
                del self._open[sender]


def sender_of(http: web.Request) -> str:
    return str([http.remote, *map(http.headers.get, ("Authorization", "X-Api-Key", "User-Agent"))])


def _job(request: Request) -> int:
    first = request.messages[0]
    instructions = first.content if first.role == "system" else ""
    settings = request.model, request.max_tokens, request.temperature, request.schema, request.tools
    return hash((*settings, instructions))
