"""The gateway's last few queries, in memory only, so that the user can see what became of them."""

from collections import deque
from dataclasses import dataclass
from typing import Any

from hearthnet.gateway.api.reply import provenance
from hearthnet.gateway.outcome import AuditState, Completion, Failure, Trace
from hearthnet.models.request import Request

# Queries to remember: enough for an agent's run to outlast its audits. Each takes a kilobyte or so.
MAX_QUERIES = 100

# How many older ones to remember because their audit failed, or may yet. A chat asks after its own.
MAX_DOUBTED = 1000

# How many of the last keep their request, which can take a megabyte.
MAX_REQUESTS = 10

# The characters shown of a reply's id. All would let a reader continue another client's conversation.
ID_TAIL = 8


@dataclass(slots=True)
class RecentQuery:
    id: str
    """The end of the reply's id."""
    time: int
    model: str
    request: Request | None
    trace: Trace
    running: bool = True
    ending: Completion | Failure | None = None

    def end(self, ending: Completion | Failure | None) -> None:
        """None means that the client went away."""
        self.running = False
        self.ending = ending

    @property
    def doubted(self) -> bool:
        audits = {part.audit for part in self.trace.parts}
        if isinstance(self.ending, Completion):
            audits.add(self.ending.audit)
        return self.running or not audits.isdisjoint((AuditState.PENDING, AuditState.FAILED))

    def describe(self) -> dict[str, Any]:
        facts = {"id": self.id, "time": self.time, "model": self.model, "has_request": bool(self.request)}
        facts["hosts"] = [part.host.hex() for part in self.trace.parts]
        facts["parts"] = [
            {"host": part.host.hex(), "tokens": part.tokens, "audit": part.audit.value}
            for part in self.trace.parts
        ]
        if self.trace.parts:
            facts["audit"] = AuditState.worst(part.audit for part in self.trace.parts).value
        facts["steps"] = [
            {"seconds": round(seconds, 3), "state": state.value, "cause": cause, "host": host and host.hex()}
            for seconds, state, cause, host in self.trace.steps
        ]
        match self.ending:
            case Completion(prompt_tokens=prompt, cached_tokens=cached, ledger_time=time):
                facts |= {"prompt_tokens": prompt, "cached_tokens": cached, "ledger_time": time}
                return facts | {"state": "complete"} | provenance(self.ending)
            case Failure(code=code):  # Its message may quote the request.
                return facts | {"state": "failed", "code": code}
        return facts | {"state": "running" if self.running else "cancelled"}


class RecentQueries:
    def __init__(self, keep_requests: bool) -> None:
        self._keep_requests = keep_requests
        self.queries: deque[RecentQuery] = deque(maxlen=MAX_QUERIES)
        """The newest comes first."""
        self._doubted: deque[RecentQuery] = deque()

    def find(self, reply_id: str) -> RecentQuery | None:
        return next((each for each in (*self.queries, *self._doubted) if reply_id.endswith(each.id)), None)

    def begin(self, id: str, time: int, request: Request, trace: Trace) -> RecentQuery:
        query = RecentQuery(
            id[-ID_TAIL:], time, request.model, request if self._keep_requests else None, trace
        )
        if len(self.queries) == MAX_QUERIES and self.queries[-1].doubted:
            self._keep(self.queries[-1])
        self.queries.appendleft(query)
        if len(self.queries) > MAX_REQUESTS:
            self.queries[MAX_REQUESTS].request = None
        return query

    def _keep(self, query: RecentQuery) -> None:
        """Room is made first from those that have passed meanwhile."""
        if len(self._doubted) == MAX_DOUBTED:
            self._doubted.remove(next((each for each in self._doubted if not each.doubted), self._doubted[0]))
        self._doubted.append(query)
