"""The gateway's last few queries, in memory only, so that the user can see what became of them."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from hearthnet.gateway.api.reply import provenance
from hearthnet.gateway.outcome import AuditState, Completion, Failure, Handle, State, Trace
from hearthnet.models.request import Request

# Queries to remember: enough for an agent's run to outlast its audits. Each takes a kilobyte or so.
MAX_QUERIES = 100

# How many older ones to remember because their audit failed, or may yet. A chat asks after its own.
MAX_DOUBTED = 1000

# How many of the last keep their request, which can take a megabyte.
MAX_REQUESTS = 10

# The characters shown of a reply's id. All would let a reader continue another client's conversation.
ID_TAIL = 8

_DOING = {
    State.QUEUED: "waiting for a host",
    State.ROUTING: "looking for a host",
    State.ASKING: "asking a host",
    State.STREAMING: "answering",
    State.CHECKING: "checking the answer",
    State.COMPLETED: "sending the answer",
}


@dataclass(slots=True)
class RecentQuery:
    id: str
    """The end of the reply's id."""
    time: int
    model: str
    request: Request | None
    trace: Trace
    tag: str
    """Its client's name for it. A reply's id comes only with the first text."""
    progress: Callable[[], str] | None
    """While it runs."""
    ending: Completion | Failure | None = None

    def end(self, ending: Completion | Failure | None) -> None:
        """None means that the client went away."""
        self.progress = None
        self.ending = ending

    @property
    def running(self) -> bool:
        return self.progress is not None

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
        return facts | (
            {"state": "running", "progress": self.progress()} if self.progress else {"state": "cancelled"}
        )


class RecentQueries:
    def __init__(self, keep_requests: bool, now: Callable[[], float]) -> None:
        self._now = now
        self._keep_requests = keep_requests
        self.queries: deque[RecentQuery] = deque(maxlen=MAX_QUERIES)
        """The newest comes first."""
        self._doubted: deque[RecentQuery] = deque()

    def find(self, name: str) -> RecentQuery | None:
        """By its reply's id, or its tag."""
        kept = *self.queries, *self._doubted
        return next((each for each in kept if name.endswith(each.id) or name == each.tag), None)

    def begin(self, id: str, time: int, request: Request, handle: Handle, tag: str) -> RecentQuery:
        arrived = self._now() - handle.trace.steps[0].seconds
        kept = request if self._keep_requests else None
        query = RecentQuery(
            id[-ID_TAIL:],
            time,
            request.model,
            kept,
            handle.trace,
            tag,
            lambda: _progress(handle, self._now() - arrived),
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


def _progress(handle: Handle, seconds: float) -> str:
    if not (claim := handle.claim()):
        return f"{_DOING.get(handle.trace.steps[-1].state, 'ending')}: {seconds:.0f} s"
    expects = "expects" if seconds <= claim.seconds else "expected"
    said = f"the host {expects} {claim.seconds:.0f} s for {claim.tokens:,} tokens"
    return f"reading the prompt: {seconds:.0f} s; {said}"
