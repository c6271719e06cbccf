"""One juror's part in one case, as the gateway sees it.

- A hearing has no timeout, so a late one keeps its place in the juror's queue.
- A juror that has a hearing is pinged, and is no longer counted on if it ignores that.
- The transcript is sent again only to a juror that has just said, to a ping, that it doesn't have it.
- A juror or entries that are full are waited for, if the answer has been shown and so can't start over.
- A kept juror is first sent only what is new in the conversation. No juror is sent a listed text, until it
  says that it can't fetch it.
- Only a juror's first return restarts its case's wait, so one that comes and goes holds up no other.
- A finding counts only if this juror signed it over this case.
- A first ping stands in for an upload. All cases' further pings share a fixed part of the entries' rate.
"""

from functools import partial
from math import inf

from msgspec.structs import replace

from hearthnet.audit.brief import Brief
from hearthnet.audit.escalation import JurorState
from hearthnet.audit.messages import (
    AT_WORK,
    FORGOTTEN,
    FULL,
    NO_FINDING,
    PETITIONS,
    REPLIES,
    Ping,
    SignedFinding,
)
from hearthnet.ledger.records import Node
from hearthnet.ledger.refusals import closure
from hearthnet.ledger.state.transactions import Opinion, Transaction
from hearthnet.net.runtime import PeerError, Timer, Wait
from hearthnet.overlay.client.attempt import MAX_TRANSCRIPT_BYTES
from hearthnet.overlay.client.core import Client, Unanswered
from hearthnet.overlay.client.uplink import QUEUE_SECONDS
from hearthnet.overlay.wire.history import padding
from hearthnet.overlay.wire.messages import MAX_WAIT, Omitted

# Bounds on the wait before a juror that has failed is pinged again.
FIRST_RETRY_SECONDS = 0.5
LAST_RETRY_SECONDS = 8.0
# A juror that keeps a user waiting is first pinged after this long. Any answers a ping as it acknowledges it.
FIRST_PING_SECONDS = 0.7
PONG_SECONDS = 0.5
# A finding that crossed a ping may come this much later than the ping's reply, over slower relays.
CROSSING_SECONDS = 1.5
# So many of a held answer's hearings go in line with queries, while that line is short.
FIRST_HEARINGS = 2

_STATES = {Opinion.PASS: JurorState.PASS, Opinion.FAIL: JurorState.FAIL, Opinion.DOUBT: JurorState.DOUBT}


class Summons:
    def __init__(self, client: Client, case: Brief, juror: Node, counted_on: bool) -> None:
        self.state = JurorState.AWAITED if counted_on else JurorState.MISSING
        self.finding: Transaction | None = None
        self.seconds = 0.0
        """How long the finding took, without outages and our own queue."""
        self.late = False
        """Whether the case waited for this juror in vain."""
        self.at_work = False
        """Whether it says that it is scoring the transcript."""
        self.deaf = False
        """Whether it acknowledged its last ping, and gave no reply."""
        self._client = client
        self._case = case
        self.juror = juror
        self._retry = FIRST_RETRY_SECONDS
        self._began = client.runtime.clock.running()
        self._reached = inf
        self._has_returned = self._lacks_text = self._has_sent = self._full = False
        self._omitted: Omitted | None = None
        self._salt = b""
        """Under which the juror keeps the conversation."""
        self._hearing: Timer | None = None
        self._next: Timer | None = None
        """The open ping, or the wait before the next."""

    @property
    def awaits_room(self) -> bool:
        """Whether the juror or our entries were full, for an answer that can't start over."""
        return self._full and not self.finding and self._case.held and self._case.plan.shown

    @property
    def expected(self) -> bool:
        """Whether a finding may be on its way: the juror is within its time for a hearing, or says so."""
        # Guard: test_an_answer_that_was_shown_waits_for_jurors_who_are_full
        if self.awaits_room:
            return True
        return self.at_work or bool(self._hearing and self.state is JurorState.AWAITED)

    @property
    def waited(self) -> float | None:
        """How long the juror has had its hearing, while that is open or once it has given a finding."""
        if self.finding:
            return self.seconds
        return (
            self._client.runtime.clock.running() - self._reached
            if self._hearing and self._reached < inf
            else None
        )

    @property
    def unsent(self) -> bool:
        """Whether the juror is counted on, and has yet to get its hearing."""
        return self.state is JurorState.AWAITED and self._reached == inf

    @property
    def queued(self) -> bool:
        """Whether its hearing waits for our own uplink."""
        return self.unsent and self._hearing is not None

    def withdraw(self) -> None:
        self.cancel()
        self.state = JurorState.UNASKED

    def give_up(self) -> None:
        """Stop counting on the juror. Its hearing stays open."""
        self.late |= self.state is JurorState.AWAITED
        self.state = JurorState.MISSING

    def send(self, ping_first: bool) -> None:
        if self.state is JurorState.UNASKED:
            self.state = JurorState.AWAITED
        if ping_first:
            self._ping()
        else:
            self._hear()

    def cancel(self) -> None:
        for pending in filter(None, (self._hearing, self._next)):
            pending.cancel()
        self._hearing = self._next = None
        self.at_work = False

    def _hear(self) -> None:
        case, juror = self._case, self.juror
        self._next = None
        # Many uploads at once would keep a home link from its user's other queries.
        background = case.disputed or not case.held or case.hearings >= FIRST_HEARINGS
        background = background or self._client.uplink.seconds > QUEUE_SECONDS
        hearing = case.hearing(juror)
        self._salt = hearing.placement.salt
        salt, listed = (
            b"" if self._has_sent else self._salt,
            None if self._lacks_text else case.exposure.listed,
        )
        hearing = hearing.abridged(self._client.histories, salt, listed)
        if (text := case.exposure.listed) and not listed:
            room = MAX_TRANSCRIPT_BYTES - len(PETITIONS.encode(hearing))
            hearing = replace(hearing, padding=padding(text[1], room))
        self._has_sent, self._omitted = True, hearing.omitted
        self._hearing = self._client.ask(
            juror,
            PETITIONS.encode(hearing),
            MAX_WAIT,
            self._on_finding,
            case.exposure,
            background,
            self._on_reached,
        )

    def _on_reached(self) -> None:
        """The juror's time counts from when it has the hearing, and not while that is in our own queue."""
        self._reached = min(self._reached, self._client.runtime.clock.running())
        self._wait(FIRST_PING_SECONDS if self._case.held else self._case.patience)

    def _wait(self, seconds: float) -> None:
        self._next = Wait(self._client.runtime, seconds, self._ping_again)

    def _ping(self) -> None:
        case, client = self._case, self._client
        if closure(client.ledger.roster):
            # No door would pass it on.
            self._next = client.runtime.call_later(0, partial(self._failed, Unanswered.ABSENT))
        else:
            ping = PETITIONS.encode(Ping(case.statement))
            self._next = client.ask(
                self.juror, ping, PONG_SECONDS, self._on_ping, case.exposure, not case.held
            )

    def _ping_again(self) -> None:
        runtime = self._client.runtime
        if self._case.pings.take(1, runtime.now()):
            self._ping()
        else:
            self._next = runtime.call_later(self._retry, self._ping_again)

    def _on_finding(self, reply: bytes | Unanswered) -> None:
        finding = self._read(reply) if isinstance(reply, bytes) else None
        if finding and (opinion := self._case.opinion(finding)):
            self.cancel()
            self.seconds = max(0.0, self._client.runtime.clock.running() - self._reached)
            self.finding, self.state, self.late = finding, _STATES[opinion], False
            transcript = self._case.transcript
            self._client.histories.note(transcript.terms, self._salt, transcript.answer.tokens)
            self._case.advance()
        elif reply == FORGOTTEN and self._omitted:
            self._lacks_text = bool(self._omitted.listed)
            self.cancel()
            self._hear()
        else:
            self._failed(reply)

    def _read(self, reply: bytes) -> Transaction | None:
        try:
            said = REPLIES.decode(reply)
        except PeerError:
            return None
        return (
            said.finding if isinstance(said, SignedFinding) and said.finding.signer == self.juror.id else None
        )

    def _on_ping(self, reply: bytes | Unanswered) -> None:
        self.at_work, self.deaf = reply == AT_WORK, reply is Unanswered.LATE
        if self.deaf:
            self.give_up()
            self._wait(self._case.patience)
            self._case.advance()
        elif not self._hearing and isinstance(reply, bytes):
            self._on_pong()
        elif not self._hearing or reply in (Unanswered.ABSENT, Unanswered.SILENT):
            self._failed(reply)
        elif reply == NO_FINDING:
            self._next = Wait(self._client.runtime, CROSSING_SECONDS, partial(self._failed, reply))
        else:
            self._wait(self._case.patience)

    def _on_pong(self) -> None:
        """The juror is there, and has no hearing."""
        if self.state is JurorState.ABSENT and not self._has_returned:
            self._has_returned = True
            self._case.recall()
        else:
            self._hear()

    def _failed(self, reply: bytes | Unanswered) -> None:
        self.cancel()
        client, self._full = self._client, reply in (FULL, Unanswered.LIMITED, Unanswered.OVERLOADED)
        # A decline shows that jurors are busy, and an outage doesn't.
        self._reached = (
            min(self._reached, client.runtime.clock.running()) if isinstance(reply, bytes) else inf
        )
        # Other jurors are no cure for trouble of our own, or for a roster that is a moment behind ours.
        ours = reply in (Unanswered.LIMITED, Unanswered.OVERLOADED, Unanswered.INTERRUPTED)
        ours = ours or not (client.connected and client.ledger.leased())
        # Its operator may since have become an entry.
        barred = not self._case.exposure.may_read(self.juror)
        if barred or (not ours and reply in (Unanswered.ABSENT, Unanswered.SILENT)):
            self.state = JurorState.ABSENT
        elif not ours and self._retry > FIRST_RETRY_SECONDS:
            self.state = JurorState.MISSING
        self._next = client.runtime.call_later(self._retry, self._ping_again)
        # An absent juror costs only pings. One that declines costs an upload each time, so it is asked less.
        declining = (client.runtime.clock.running() - self._began) / 2 if isinstance(reply, bytes) else 0
        if client.connected:  # Without an entry, nothing was sent.
            self._retry = min(max(LAST_RETRY_SECONDS, declining), 4 * self._retry)
        self._case.advance()
