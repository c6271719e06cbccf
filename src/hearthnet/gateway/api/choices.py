"""The answers to one request's queries, which end together: all of them complete, or the request fails."""

from collections.abc import Callable

from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.parameters import ParsedRequest
from hearthnet.gateway.outcome import AuditState, Completion, Failure
from hearthnet.models.engine import Finish


class Choices(list[Collector]):
    """It calls `wake` whenever there is more."""

    def __init__(self, parsed: ParsedRequest, wake: Callable[[], object]) -> None:
        super().__init__(Collector(parsed, each, wake, self._on_ending) for each in parsed.queries)
        self._n = parsed.n
        self._wake = wake
        self.failure: Failure | None = None
        """The first. It can come until the client has the ending, also of an answer that was whole."""

    @property
    def ending(self) -> Completion | Failure | None:
        """As things stand. Only what `confirm` returns may be shown."""
        done = [each.ending for each in self if isinstance(each.ending, Completion)]
        if self.failure or len(done) < len(self):
            return self.failure
        return done[0] if len(done) == 1 else self._sum(done)

    def confirm(self) -> Completion | Failure | None:
        """The ending, if it may be shown now. Write it without awaiting anything."""
        if not isinstance(self.ending, Completion):
            return self.failure
        # Each is asked, so that those which must wait do so together.
        ready = [each.query.may_deliver() for each in self if each.query]
        # Guard: test_a_slow_reader_is_shown_no_ending_under_an_old_head
        # Without it: return self.ending
        return self.ending if all(ready) else self.failure

    def fail(self, failure: Failure) -> None:
        self.failure = self.failure or failure
        self._wake()

    def close(self) -> None:
        """All of its queries have ended."""
        self._wake = lambda: None
        for each in self:
            each.close()

    def _on_ending(self) -> None:
        failures = (each.ending for each in self if isinstance(each.ending, Failure))
        self.failure = self.failure or next(failures, None)
        self._wake()

    def _sum(self, done: list[Completion]) -> Completion:
        """A prompt counts once, by the choice that hit least, since the others may have hit on its work."""
        hits = [each.cached_tokens for each in done]
        return Completion(
            Finish.STOP,
            tuple(dict.fromkeys(host for each in done for host in each.hosts)),
            prompt_tokens=sum(each.prompt_tokens for each in done[:: self._n]),
            cached_tokens=sum(min(hits[first : first + self._n]) for first in range(0, len(hits), self._n)),
            completion_tokens=sum(each.completion_tokens for each in done),
            audit=AuditState.worst([AuditState.PASSED, *(each.audit for each in done)]),
        )
