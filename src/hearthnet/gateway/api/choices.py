"""The answers to one request's queries, which end together: all of them complete, or the request fails."""

from collections.abc import Callable

from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.parameters import ParsedRequest
from hearthnet.gateway.outcome import AuditState, Completion, Failure
from hearthnet.gateway.refusals import DEADLINE, DISPROVED
from hearthnet.models.engine import Finish


class Choices(list[Collector]):
    """It calls `wake` whenever there is more."""

    def __init__(self, parsed: ParsedRequest, wake: Callable[[], object]) -> None:
        super().__init__(Collector(parsed, each, wake, self._on_ending) for each in parsed.queries)
        self._n = parsed.n
        self._wake = wake
        self.ending: Completion | Failure | None = None
        if not self:
            self._on_ending()

    def expire(self) -> None:
        """Call this just before showing the ending. A pause or a slow reader may have used up its time."""
        # Guard: test_an_answer_that_is_overdue_when_it_is_written_is_not_shown_complete
        if isinstance(self.ending, Completion) and self.ending.overdue():
            self.ending = DEADLINE

    def _on_ending(self) -> None:
        done = [each.ending for each in self if isinstance(each.ending, Completion)]
        if len(done) == len(self):
            self.ending = done[0] if len(done) == 1 else self._sum(done)
        elif not self.ending:
            self.ending = next((each.ending for each in self if isinstance(each.ending, Failure)), None)
        self._wake()

    def _sum(self, done: list[Completion]) -> Completion | Failure:
        """An early answer's audit may have failed while it waited for the last. A prompt counts once."""
        audit = AuditState.worst([AuditState.PASSED, *(each.audit for each in done)])
        if audit is AuditState.FAILED:
            return DISPROVED
        return Completion(
            Finish.STOP,
            tuple(dict.fromkeys(host for each in done for host in each.hosts)),
            prompt_tokens=sum(each.prompt_tokens for each in done[:: self._n]),
            cached_tokens=sum(each.cached_tokens for each in done[:: self._n]),
            completion_tokens=sum(each.completion_tokens for each in done),
            audit=audit,
            overdue=lambda: bool(done) and all(each.overdue() for each in done),
        )
