"""A juror's made-up queries to a host that was complained of, or whose jury the ledger has called.

A host is silent only if it gives several probes neither a token nor a refusal, and all the while is heard
promptly on every ping. The pings show that the host, its link and the juror's own paths were working. So a
host that is busy, absent, asleep, cut off, short of processor time, or on a slow or full link, is not silent.

A host whose answer passes is asked once more, for logprobs. Each juror asks both ways, since a lie that only
some of them saw would reach no quorum.
"""

from collections.abc import Callable
from functools import partial

from hearthnet.audit.messages import PING
from hearthnet.audit.prompts import as_a_user_sends, logprobs_request, made_up_request, probe_request
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import may_offer
from hearthnet.ledger.state.transactions import Opinion
from hearthnet.models.engine import Grade, Token
from hearthnet.models.text import estimate_tokens
from hearthnet.net.runtime import Timer
from hearthnet.overlay.client.attempt import Attempt, End
from hearthnet.overlay.client.core import Client, Unanswered
from hearthnet.overlay.wire.transcript import Transcript

Score = Callable[[Transcript, Callable[[Grade | None], object]], object]

# Stalls in a row for silence. An overloaded host stalls at times, and findings add up over an epoch.
STALLS = 3
PATIENCE_SECONDS = 2.0
MAX_PATIENCE_SECONDS = 30.0
# How much longer a probe's waits are than a query's, since its silence is evidence.
GRACE_SECONDS = 3.0
LONGEST_PROBE_SECONDS = 150.0
# The size of a probe after a stall: no larger than a ping, so that a link which carries one carries both.
REPEAT_WORDS = 32
REPEAT_TOKENS = 32
PING_GAP_SECONDS = 0.5
# The longest round trip of a ping that still shows the host's link to be well.
QUICK_PING_SECONDS = 1.2

assert QUICK_PING_SECONDS < PATIENCE_SECONDS < MAX_PATIENCE_SECONDS
assert STALLS * (MAX_PATIENCE_SECONDS + GRACE_SECONDS) < LONGEST_PROBE_SECONDS

_OPINIONS: dict[Grade | None, Opinion] = {
    Grade.FAIL: Opinion.FAIL,
    Grade.SLIP: Opinion.FAIL,
    Grade.GROSS_SLIP: Opinion.FAIL,
    Grade.BLUNDER: Opinion.PROBE_DOUBT,
    Grade.DOUBT: Opinion.PROBE_DOUBT,
    Grade.DRIFT: Opinion.PROBE_DOUBT,
}
_STALLS = (End.LATE, End.STALLED, End.INVALID)


class Probe:
    """`done` is called once, with what the probe holds against the host, if anything."""

    def __init__(
        self, client: Client, host: bytes, score: Score | None, done: Callable[[Opinion | None], object]
    ) -> None:
        self._client = client
        self._runtime = client.runtime
        self._host = host
        self._score = score
        self._done = done
        self._stalls = 0
        self._passed = False
        self._query: list[Timer] = []
        self._ping: Timer | None = None

    def start(self) -> None:
        if not (host := self._target()):
            self._end(None)
            return
        model, seed = self._client.ledger.roster.models[host.model], self._runtime.random(32)
        repeat = made_up_request(model, seed, REPEAT_WORDS, REPEAT_TOKENS)
        request = repeat if self._stalls else probe_request(model, seed)
        if self._passed:
            request = logprobs_request(model, seed)
        request = as_a_user_sends(model, request, self._client.ledger.time)
        prefill = estimate_tokens(request) / max(1, host.speed)
        patience = min(MAX_PATIENCE_SECONDS, PATIENCE_SECONDS + 2 * prefill)
        client, deadline = self._client, LONGEST_PROBE_SECONDS
        attempt = Attempt(
            client, host, request, (), patience, deadline, self, client.exposure(), grace=GRACE_SECONDS
        )
        self._query = [attempt, self._runtime.call_later(deadline, partial(self.on_end, attempt, None))]

    def on_tokens(self, attempt: Attempt, tokens: list[Token]) -> None:
        """The transcript is read at the end."""

    def on_end(self, attempt: Attempt, end: End | None) -> None:
        transcript = attempt.transcript()
        if transcript and self._score:
            self._stop()
            self._score(transcript, self._on_grade)
        # Guard: test_a_host_whose_queue_is_jammed_is_not_silent
        elif transcript or self._passed or attempt.declined or end not in _STALLS:
            self._end(None)
        else:
            self._query[1].cancel()
            self._stalls += 1
            if self._stalls == 1:
                self._ping = self._runtime.call_later(0, self._send_ping)
            if self._stalls < STALLS:
                self.start()

    def _on_grade(self, grade: Grade | None) -> None:
        if grade is Grade.PASS and not self._passed:
            self._passed = True
            self.start()
        else:
            self._end(_OPINIONS.get(grade))

    def _target(self) -> Node | None:
        ledger = self._client.ledger
        host = ledger.roster.nodes.get(self._host) if ledger.leased() else None
        # Guard: test_a_staller_that_asks_for_no_queries_is_still_probed_and_suspended
        # Without it: return host if host and may_offer(host) and not host.only_judges else None
        return host if host and may_offer(host) and host.model in ledger.roster.models else None

    def _send_ping(self) -> None:
        if host := self._target():
            done = partial(self._on_ping, self._runtime.now(), self._stalls)
            self._ping = self._client.ask(host, PING, 0, done, self._client.exposure())
        else:
            self._end(None)

    def _on_ping(self, sent: float, stalls: int, reply: bytes | Unanswered) -> None:
        heard = isinstance(reply, bytes) or reply is Unanswered.LATE
        # Guard: test_no_juror_finds_a_troubled_host_silent
        if not heard or self._runtime.now() - sent > QUICK_PING_SECONDS:
            self._end(None)
        elif stalls < STALLS:
            self._ping = self._runtime.call_later(PING_GAP_SECONDS, self._send_ping)
        else:
            self._end(Opinion.SILENT)

    def _stop(self) -> None:
        for pending in filter(None, (*self._query, self._ping)):
            pending.cancel()

    def _end(self, opinion: Opinion | None) -> None:
        self._stop()
        self._done(opinion)
