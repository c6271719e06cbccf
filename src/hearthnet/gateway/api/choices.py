"""The answers to one request's queries, which end together: all of them complete, or the request fails."""

from collections.abc import Callable
from dataclasses import replace

from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.parameters import ParsedRequest
from hearthnet.gateway.api.responses_memory import is_any_banned
from hearthnet.gateway.bans import Bans
from hearthnet.gateway.outcome import AuditState, Completion, Failure
from hearthnet.gateway.refusals import DEADLINE, DISPROVED, HOST_BANNED, NO_PATH
from hearthnet.models.engine import Finish

NO_VERDICTS = replace(
    NO_PATH, message="No relay gives the verdicts that the conversation is checked by. Try again."
)


class Choices(list[Collector]):
    """It calls `wake` whenever there is more."""

    def __init__(self, parsed: ParsedRequest, wake: Callable[[], object]) -> None:
        super().__init__(Collector(parsed, each, wake, self._on_ending) for each in parsed.queries)
        self._n = parsed.n
        self._wake = wake
        self.ending: Completion | Failure | None = None
        if not self:
            self._on_ending()

    async def confirm(self, bans: Bans) -> None:
        """Call this just before showing the ending. An early answer's host may have been banned since."""
        if len(self) > 1 and isinstance(self.ending, Completion):
            banned = await is_any_banned(self._done(), bans.since)
            # Guard: test_an_early_answer_whose_host_is_banned_meanwhile_is_not_completed
            if banned is not False:
                self.ending = HOST_BANNED if banned else NO_VERDICTS
        self.expire()

    def expire(self) -> None:
        """A pause or a slow reader may have used up the time to show the ending."""
        # Guard: test_an_answer_that_is_overdue_when_it_is_written_is_not_shown_complete
        if isinstance(self.ending, Completion) and self.ending.overdue():
            self.ending = DEADLINE

    def _done(self) -> list[Completion]:
        return [each.ending for each in self if isinstance(each.ending, Completion)]

    def _on_ending(self) -> None:
        done = self._done()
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
