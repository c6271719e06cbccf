"""Who is there. Every relay sends the seats a heartbeat, and each seat keeps its own record of them.

Heartbeats pass through no leader, so no one can censor them. They decide whom a member lets expire, and they
tell an operator how close the ledger is to halting. By them seats also agree on a date.
"""

from collections.abc import Iterable
from dataclasses import dataclass
from math import inf
from statistics import median_low

from msgspec.structs import replace

from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.follow.blocks import CLOCK_TOLERANCE_MS
from hearthnet.ledger.follow.messages import Heartbeat
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store

# Heartbeats are as frequent as lets a seat get this many a second from seats, and as many from other relays.
BEATS_A_SECOND = 5
SHORTEST_BEAT_SECONDS = 5.0
LONGEST_BEAT_SECONDS = 60.0
# Each one tests the disk, which is stuck if that takes longer than this.
STUCK_SECONDS = SHORTEST_BEAT_SECONDS / 2
# A heartbeat outlasts the loss of the next.
BEATS_VALID = 2.5
# Timeouts and the voters' tolerance cover this much delay between seats as they are.
USUAL_DELAY_SECONDS = 0.3
# With much more, a block is a lease old before the next one comes.
LONGEST_DELAY_SECONDS = 3.0
# A relay that has heard no one for this long was away, and then takes this long to read what waited for it.
AWAY_SECONDS = 2 * SHORTEST_BEAT_SECONDS
BACKLOG_SECONDS = 3.0
# Clocks that are each right to 2 s differ by up to 4. One that is further from ours than this is not heeded.
MAX_SKEW_MS = 4100
# The end of an epoch: enough blocks that some have honest leaders, and few restarts fall within them.
LAST_BLOCKS = 4
# From just before then, a newcomer that awaits its seat sends heartbeats this often.
TRIAL_BEAT_SECONDS = 1.0

assert MAX_SKEW_MS > 2 * CLOCK_TOLERANCE_MS  # Every right clock is heeded.
assert TRIAL_BEAT_SECONDS < SHORTEST_BEAT_SECONDS <= LONGEST_BEAT_SECONDS


def beat_seconds(peers: int) -> float:
    return min(max(SHORTEST_BEAT_SECONDS, peers / BEATS_A_SECOND), LONGEST_BEAT_SECONDS)


@dataclass(frozen=True)
class _Beat:
    valid_until: float
    able: bool
    clock_ms: int
    """The sender's clock less our uptime, as the heartbeat arrived. It outlasts a setting of ours."""
    transit_ms: float
    """The longest that it can have been under way."""
    lag: int
    """As in `Heartbeat`."""
    delay: float
    """Half of the last round trip, in seconds."""
    wait: float
    """As in `Heartbeat`, in seconds."""


class Pulse:
    def __init__(self, runtime: Runtime, store: Store, chain: Chain, own: bytes) -> None:
        self._runtime = runtime
        self._store = store
        self._chain = chain
        self._own = own
        self._beats: dict[bytes, _Beat] = {}
        self._heard: dict[bytes, float] = {}
        self._lost: set[bytes] = set()
        """Relays whose link fell, and that have been silent since."""
        self._seated_since = self._listening_since = runtime.now()
        """Since when this relay has had a seat, and a lease as well."""
        self._probed: float | None = None
        """When the write was made that the disk has yet to confirm."""
        self._trials: dict[bytes, float] = {}
        """Since when each newcomer has owed us quick heartbeats."""
        self._last_heard = self._backlog_until = runtime.now()

    def interval(self, relay: bytes) -> float:
        chain = self._chain
        return beat_seconds(len(chain.seat_of if relay in chain.seat_of else chain.roster.relay_numbers))

    def beats(self, wait: float = 0.0) -> dict[bytes, Heartbeat]:
        """Our next heartbeat to each seat. This also tests the disk, and forgets relays that have left."""
        self._test_disk()
        for relay in [relay for relay in self._heard if not self._chain.is_relay(relay)]:
            del self._heard[relay]
            self._beats.pop(relay, None)
            self._lost.discard(relay)
        return self.stamped(self._chain.seat_of, wait)

    def stamped(self, seats: Iterable[bytes], wait: float) -> dict[bytes, Heartbeat]:
        """A heartbeat of this moment for each of these."""
        head = self._chain.head
        beat = Heartbeat(
            head.height,
            self._clock(),
            not self.obstacle(),
            head.digest(),
            self._uptime(),
            wait=int(1000 * wait),
        )
        return {
            seat: replace(beat, lag=self._beats[seat].lag) if seat in self._beats else beat
            for seat in seats
            if seat != self._own
        }

    def delay(self) -> float:
        """Seconds that a message takes to most other seats, if that is unusually long, and otherwise 0."""
        delay = median_low([beat.delay for beat in self._valid_beats()] or [0.0])
        return min(delay, LONGEST_DELAY_SECONDS) if delay > USUAL_DELAY_SECONDS else 0.0

    def quorum_wait(self) -> float:
        """Seconds until enough others' votes for a quorum have left. Only a needed seat can lengthen it."""
        needed = self._chain.voters.quorum - len(self._chain.seats_of(self._own))
        waits = sorted(beat.wait for beat in self._valid_beats())
        return waits[needed - 1] if 0 < needed <= len(waits) else 0.0

    def date(self) -> int:
        """The clock by which this seat dates blocks and judges their dates."""
        return self._clock() + self._correction()

    def listen(self, leased: bool) -> None:
        """Call this before each block is applied or judged. Silence counts only while we could hear."""
        now = self._runtime.now()
        if self._own not in self._chain.seat_of:
            self._seated_since = self._listening_since = now
        elif not leased:
            self._listening_since = now

    def on_block(self) -> None:
        chain, now = self._chain, self._runtime.now()
        judges = self._own in chain.seat_of and self._is_turn_near(2 * LAST_BLOCKS)
        newcomers = chain.book.on_trial() if judges else ()
        self._trials = {relay: self._trials.get(relay, now) for relay in newcomers}

    def hear(self, relay: bytes) -> float:
        """Returns for how long no relay had been heard. A pause and a partition are alike in that."""
        now = self._runtime.now()
        if (silence := now - self._last_heard) > AWAY_SECONDS:
            self._backlog_until = now + BACKLOG_SECONDS
        self._heard[relay] = self._last_heard = now
        self._lost.discard(relay)
        return silence

    def lose(self, relay: bytes) -> None:
        """A heartbeat is good for over a minute in a large committee. A fallen link ends that at once."""
        if relay in self._heard:
            self._lost.add(relay)

    def is_lost(self, relay: bytes) -> bool:
        return relay in self._lost

    def on_beat(self, relay: bytes, beat: Heartbeat) -> None:
        parameters = self._chain.roster.parameters
        behind = (self._chain.head.height - beat.height) * parameters.block_seconds > parameters.lease_seconds
        valid_until = self._runtime.now() + BEATS_VALID * self.interval(relay)
        lag = self._uptime() - beat.sent
        delay = 0.0 if beat.lag is None else (lag + beat.lag) / 2000
        transit_ms = inf if beat.lag is None else max(0, lag + beat.lag)
        # One that waited through our own pause shows no slow link, and would lengthen every view by 6 s.
        if self._runtime.now() < self._backlog_until and (earlier := self._beats.get(relay)):
            lag, delay = earlier.lag, earlier.delay
        wait = min(beat.wait / 1000, LONGEST_DELAY_SECONDS)
        self._beats[relay] = _Beat(
            valid_until, beat.able and not behind, beat.clock - self._uptime(), transit_ms, lag, delay, wait
        )

    def answers(self, relay: bytes) -> bool:
        """Whether it has been heard since its heartbeat before last was due."""
        quiet = self._runtime.now() - self._heard.get(relay, -inf)
        return relay == self._own or quiet < BEATS_VALID * self.interval(relay)

    def works(self, relay: bytes) -> bool:
        """Whether its last heartbeat still holds, and shows that it can vote."""
        beat = self._valid_beat(relay)
        return relay == self._own or bool(beat and self._could_vote(beat))

    def _could_vote(self, beat: _Beat) -> bool:
        """A relay without a seat gets no heartbeats, so only we can tell that its clock is wrong."""
        return (
            beat.able
            and abs(self._lead(beat) + 1000 * self.delay()) <= MAX_SKEW_MS + 1000 * USUAL_DELAY_SECONDS
        )

    def is_silent(self, relay: bytes) -> bool:
        """Whether a relay has said nothing for longer than we can have been cut off without noticing.

        One that may be about to get a seat can't be given so long. For it, a fallen link is enough, and for
        a newcomer the loss of its quick heartbeats, or one which shows that it could not vote.
        """
        near = relay not in self._chain.seat_of and self._is_turn_near(LAST_BLOCKS)
        if near and (relay in self._lost or self._fails_trial(relay)):
            return True
        quiet = self._runtime.now() - max(self._heard.get(relay, 0), self._listening_since)
        patience = self._chain.roster.parameters.lease_seconds + BEATS_VALID * self.interval(relay)
        return relay != self._own and quiet > patience

    def is_on_trial(self) -> bool:
        """Whether the seats are about to expect quick heartbeats of this relay. Its blocks may come late."""
        age = (self._clock() - self._chain.head.date) / 1000
        running = age < self._chain.roster.parameters.lease_seconds
        near = running and self._is_turn_near(2 * LAST_BLOCKS, age)
        return near and self._own not in self._chain.seat_of and self._own in self._chain.book.on_trial()

    def _fails_trial(self, relay: bytes) -> bool:
        # After a halt, a newcomer needs time to find that the ledger runs.
        settled = self._listening_since + self._chain.roster.parameters.lease_seconds
        owed = max(self._trials.get(relay, inf), settled, self._runtime.clock.recovered)
        unable = (beat := self._valid_beat(relay)) and not self._could_vote(beat)
        since = owed if unable else max(owed, self._heard.get(relay, 0))
        return self._runtime.now() - since > BEATS_VALID * TRIAL_BEAT_SECONDS + 2 * self.delay()

    def _is_turn_near(self, blocks: int, since_head: float = 0) -> bool:
        roster = self._chain.roster
        left = roster.parameters.epoch_seconds - (self._chain.head.time - roster.epoch.start) / 1000
        return left - since_head <= blocks * roster.parameters.block_seconds

    def _test_disk(self) -> None:
        if self._probed is None:
            self._probed = self._runtime.now()
            self._store.write({}, self.forget_disk)

    def forget_disk(self) -> None:
        """The disk has confirmed our write, or has been replaced."""
        self._probed = None

    @property
    def disk_stuck(self) -> bool:
        if self._probed is None:
            return False
        clock = self._runtime.clock  # A write that waited through our own pause says nothing of the disk.
        return clock.now() - max(self._probed, clock.woke) > STUCK_SECONDS

    def obstacle(self) -> str | None:
        """Why this relay can't vote, if it can't."""
        if self.disk_stuck:
            return (
                "A write has not finished, so it can't vote in time. Its disk is very slow or full, or its "
                "machine is short of CPU."
            )
        delay_ms = 1000 * self.delay()
        clocks = [self._lead(beat) + delay_ms for beat in self._valid_beats()]
        if abs(error := median_low(self._own_leads() + clocks)) > (
            MAX_SKEW_MS if self._correction() else CLOCK_TOLERANCE_MS
        ):
            # Heartbeats that arrive late make our clock look fast.
            cure = "Turn on NTP." + " If that is on, it lacks CPU or bandwidth." * (error < 0)
            return f"Its clock is {-error / 1000:+.0f} s off the committee's, so it can't vote. {cure}"
        return None

    def able_seats(self) -> int | None:
        """How many are heard from and can vote. None unless we have sat long enough to know."""
        sat = self._runtime.now() - self._seated_since
        if self._own not in self._chain.seat_of or sat < BEATS_VALID * self.interval(self._own):
            return None
        own = 0 if self.obstacle() else len(self._chain.seats_of(self._own))
        return own + sum(beat.able for beat in self._valid_beats())

    def _correction(self) -> int:
        """From our clock to the middle of the seats' clocks, without the highest and the lowest third.

        This is Welch and Lynch's fault-tolerant midpoint. It lies between two right clocks, so neither
        colluders nor delays make a date less true than a right clock is.
        """
        proven = map(self._proven_lead, self._valid_beats())
        leads = sorted(self._own_leads() + [lead for lead in proven if abs(lead) <= MAX_SKEW_MS])
        wrong = (len(self._chain.seats) - 1) // 3
        return int(leads[wrong] + leads[-1 - wrong]) // 2 if len(leads) > 2 * wrong else 0

    def _own_leads(self) -> list[float]:
        """Our clock counts once for each of our seats, or once if we have none."""
        return [0] * max(1, len(self._chain.seats_of(self._own)))

    def _lead(self, beat: _Beat) -> int:
        """How far the sender's clock is ahead of ours, less the heartbeat's delay."""
        return beat.clock_ms + self._uptime() - self._clock()

    def _proven_lead(self, beat: _Beat) -> float:
        """The part of its lead or lag that no delay explains. Among right clocks there is none."""
        lead = self._lead(beat)
        # Guard: test_delayed_heartbeats_set_no_date_back
        # Without it: return lead
        return lead if lead > 0 else min(0, lead + beat.transit_ms)

    def _valid_beats(self) -> list[_Beat]:
        """One for each seat of the other relays."""
        return [beat for seat in self._chain.seats if (beat := self._valid_beat(seat.id))]

    def _valid_beat(self, relay: bytes) -> _Beat | None:
        beat = self._beats.get(relay)
        return beat if beat and relay not in self._lost and beat.valid_until > self._runtime.now() else None

    def _uptime(self) -> int:
        return int(self._runtime.now() * 1000)

    def _clock(self) -> int:
        return int(self._runtime.wall() * 1000)
