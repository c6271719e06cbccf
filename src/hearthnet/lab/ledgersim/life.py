"""Weeks of a network's life on the state machine: nights, outages, guests, cheats and founders who quit.

15% of the founders collude throughout, and fail every honest host on whose jury they are a quorum.
The referee keeps its own average and its own list of who has been
seen, from who is really up, and takes from the ledger only whether it is open and what it has decided.
"""

import math
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from itertools import count, product
from random import Random
from typing import Annotated

from msgspec import Meta

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.events import Event, Refereed
from hearthnet.lab.ledgersim.cluster import key_of
from hearthnet.lab.ledgersim.referee import Violation
from hearthnet.lab.ledgersim.town import COLLUDING, EPOCH_SECONDS, Signed, Town
from hearthnet.lab.scenario import Count
from hearthnet.ledger.jury import admission_case, jury
from hearthnet.ledger.records import Standing
from hearthnet.ledger.refusals import hindrance
from hearthnet.ledger.roster import seated, serving
from hearthnet.ledger.state.book import Book
from hearthnet.ledger.state.transactions import AddFounder, Call, Decree, Finding, Invite, Opinion, Shrink

HOUR, DAY = 3600, 86_400
# Leaders are known ahead. Among 15% colluders, this many lead in a row about twice a month.
CENSORED_BLOCKS = 7
# Enough that a night leaves a jury.
_Hosts = Annotated[int, Meta(ge=14)]


class Life(Town):
    def __init__(
        self,
        lot: Random,
        hosts: int,
        guests: int,
        epoch_seconds: int,
        share: float = COLLUDING,
        relays: int = 7,
    ) -> None:
        self._epoch_seconds = epoch_seconds
        self._averages = [float(hosts), 2 * hosts / 3, 2 * hosts / 3]
        """Of the jurors who could judge: over a day, over a week, and two thirds of their fading peak."""
        self._peak = 0.0
        """The fading peak of the verified members who were really up, with seats or without."""
        self._seen: dict[bytes, int] = {}
        self._ambush, self._censored, self._steady = False, 0, False
        self._sworn: set[bytes] = set()
        """The hosts that have sat in a pool while the network was open."""
        self._stayers: set[bytes] = set()
        """Those of them that were up and seated when it was last open."""
        self._down: dict[bytes, int] = {}
        """The last epoch in which each host was down."""
        self._suspended: set[bytes] = set()
        self.elapsed = 0
        self.cheats: list[SigningKey] = []
        super().__init__(lot, max(relays, hosts // 10), hosts, int(share * hosts), epoch_seconds, guests)
        self._spare = list(self.guests)
        self._sworn = {key.id for key in self.colluders + self.honest}
        self._seen = dict.fromkeys(self.up, 0)
        self._ring = self.liars | {key.id for key in self.colluders}

    def block(self, bodies: Iterable[Signed], seconds: float = 2) -> None:
        roster, bodies = self.roster, list(bodies)
        epoch, closed = roster.epoch.number, roster.closed
        present = sum(host.member and serving(host) for host in roster.hosts())
        if self._censored:
            self._censored -= 1
            bodies = [(key, body) for key, body in bodies if key.id in self._ring]
        elif self._ambush and any(isinstance(body, Call) for _, body in bodies):
            self._ambush, self._censored = False, CENSORED_BLOCKS
        super().block(bodies, seconds)
        if roster.epoch.number > epoch and not closed:
            spans = (max(1, days * DAY / self._epoch_seconds) for days in (1, 7, 7))
            sizes = zip(self._averages, (present, present, 2 * present / 3), spans, strict=True)
            self._averages = [mean + (size - mean) / span for mean, size, span in sizes]
            self._peak += (present - self._peak) / max(1, 7 * DAY / self._epoch_seconds)
        self._averages[2] = max(self._averages[2], 2 * roster.present / 3)
        if self._steady and roster.closed:
            raise Violation(f"colluders closed a steady network, with {roster.present} present")

    def play(self, scenes: Iterable[Callable[[], object]]) -> list[Event]:
        for scene in scenes:
            scene()
        moments = self.counts["moments open"] + self.counts["moments closed"]
        return [Refereed(moments, {**self.counts, "days": round(self.elapsed / DAY, 1)})]

    def live(self, epochs: int) -> None:
        """What has just changed is judged at once, and then at each of these epochs."""
        for seconds in (15, *[self._epoch_seconds] * epochs):
            self.step(seconds)
            self.elapsed += seconds
            self._seen |= dict.fromkeys(self.up, self.elapsed)
            self._check_count()
            self._check_service()
            self.block(list(self._judgements()))
            self._check_hosts()

    def night(self, swing: float | None = None) -> None:
        """For nine hours of a day, a third or a fifth of the honest hosts are left. Colluders may go too."""
        awake, swing = self.awake(self.honest), swing or self.lot.choice((3, 5))
        asleep = self.lot.sample(awake, round((1 - 1 / swing) * len(awake)))
        self.stop(asleep + self.lot.choice(([], [], [], [], self.colluders)), self.lot.choice((0, 1)))
        self.live(self._epochs(9 * HOUR))
        self.start(asleep + self.colluders)
        self.live(self._epochs(15 * HOUR))

    def winter(self) -> None:
        """Long nights, each leaving just enough hosts to stay open, until colluders are most of those."""
        for _ in range(self.lot.randint(3, 8)):
            awake = self.awake(self.honest)
            left = min(len(awake), max(0, self.roster.needed - len(self.colluders)))
            self.stop(asleep := self.lot.sample(awake, len(awake) - left), 1)
            self.live(self._epochs(20 * HOUR))
            self.start(asleep)
            self.live(self._epochs(4 * HOUR))

    def outage(self) -> None:
        """It may be followed by another, of those who were left, before anyone returns."""
        first = self.lot.sample(self.honest, round(self.lot.uniform(0.4, 1) * len(self.honest)))
        self.stop(first, 0)
        self.live(self._epochs(self.lot.choice((HOUR, DAY, 3 * DAY))))
        second = self.awake(self.honest) if self.lot.random() < 0.5 else []
        self.stop(second, 0)
        self.live(1)
        for wave in (first, second):
            self.start(wave)
            self.live(0)

    def troubles(self) -> None:
        """Hours of outages in quick succession, or of a slow decline. Relays die too, and colluders go."""
        lot, orderly = self.lot, self.lot.choice((0, 1, 0.5))
        slowly = lot.random() < 0.15
        for _ in range(7 if slowly else lot.randint(1, 4)):
            awake = self.awake(self.honest)
            share = 0.36 if slowly else lot.choice((1, lot.random(), 0.3, 0.8))
            self.stop(lot.sample(awake, int(share * len(awake))), orderly)
            if not slowly:
                self.start(lot.sample(self.honest, lot.choice((0, 0, len(self.honest) // 4))))
                self.slander = lot.random() < 0.5
                self.stop(self.colluders if lot.random() < 0.2 else (), orderly)
                self.stop(lot.sample(self.relays, lot.choice((0, (len(self.relays) - 1) // 3))), 0)
            self.live(7 if slowly else lot.choice((0, 1, 3, 5, 8)))
            self.start((*self.colluders, *self.relays))
        self.start(self.hosts)
        self.live(3)

    def visit(self) -> None:
        """One member's guests, as many as the honest hosts, come for hours and go home."""
        guests = self._arrivals(len(self.honest))
        self._invite(self.lot.choice(self.honest), guests)
        self.live(self._epochs(self.lot.choice((HOUR, 6 * HOUR))))
        self.stop(guests, self.lot.choice((0, 1)))
        self.live(1)

    def ambush(self) -> None:
        """Lying doors call every guest as colluders come to lead, and the colluding hosts go."""
        self._steady = self.roster.present >= max(self._averages) - 1
        self.slander, self._ambush = True, True
        self.stop(self.colluders, self.lot.choice((0, 1)))
        self.step(15)
        self._steady = self._ambush = False
        self._censored = 0
        self.start(self.colluders)
        self.live(0)
        self.slander = self.lot.random() < 0.5

    def coup(self) -> None:
        """Colluders keep uninvited hosts in stock, and invite them once the honest are gone."""
        stock = self._arrivals(len(self.honest) // 2)
        self.stop(self.honest, 0)
        self.live(0)
        if self.roster.closed:
            self._invite(self.colluders[0], stock)
            self.live(3)
        self.stop(stock, 1)
        self.start(self.honest)
        self.live(0)

    def reserve(self) -> None:
        """A colluder's guests sit for an epoch or two, go away, and return once the honest are gone."""
        guests = self._arrivals(len(self.honest) // 2)
        self._invite(self.colluders[0], guests)
        self.live(2)
        self.stop(guests, 1)
        self.live(3)
        self.stop(self.honest, 0)
        self.live(0)
        self.start(guests)
        self.live(3)
        if (seats := self.roster.present - len(self.colluders)) > (len(guests) + 1) // 2:
            raise Violation(f"{seats} of {len(guests)} guests that were held back count in an outage")
        self.stop(guests, 1)
        self.start(self.honest)
        self.live(0)

    def cheat(self) -> None:
        """An uninvited host passes its challenge, and then gives wrong answers."""
        self.cheats += self._arrivals(1)

    def succession(self) -> None:
        """About half of the founders quit for good. The rest, and the colluders alone, keep voting."""
        quitters = self.lot.sample(self.honest, round(0.72 * len(self.honest)))
        self.stop(quitters + self.relays[-2:], 1)
        self.honest = [key for key in self.honest if key not in quitters]
        remaining = self.awake((*self.honest, *self.colluders, *self.relays))
        heirs = map(partial(key_of, "heir"), count())
        for _ in range(5):
            self.live(self._epochs(6 * DAY))
            self._vote([key for key in remaining if key.id in self._ring], next(heirs))
            if carried := self._vote(remaining, heir := next(heirs)):
                remaining.append(heir)
        if not carried:
            raise Violation("the founders who remain can't pass a decree")
        if self.roster.closed:
            size = self.roster.present
            self.block((voter, Decree(self._time, Shrink(hosts=size))) for voter in remaining)
            self._averages = list(map(min, self._averages, (size, size, 2 * size / 3)))
            self._peak = min(self._peak, size)
            self.counts["networks reopened by decree"] += 1

    def mend(self) -> None:
        """All return. In two days the network is open, and no honest host is still shut out."""
        self.start(self.honest + self.colluders)
        self.live(self._epochs(2 * DAY))
        out = sum(self.roster.nodes[key.id].standing is not Standing.VERIFIED for key in self.honest)
        if out or self.roster.closed:
            state = "closed" if self.roster.closed else "open"
            raise Violation(f"two days after all returned it is {state}, with {out} honest hosts shut out")
        twin = Book(self.genesis)
        twin.restore(*self.book.dump())
        if len({repr(book.plan((), self._time + 1000 * DAY, b"", b"")) for book in (twin, self.book)}) > 1:
            raise Violation("fork: a relay that starts from a snapshot ends the epoch otherwise")

    def _epochs(self, seconds: int) -> int:
        return math.ceil(seconds / self._epoch_seconds)

    def _arrivals(self, number: int) -> list[SigningKey]:
        arrivals, self._spare = self._spare[:number], self._spare[number:]
        self.start(arrivals)
        self.live(2 if number > 1 else 0)
        return arrivals

    def _invite(self, inviter: SigningKey, guests: list[SigningKey]) -> None:
        self.block((inviter, Invite(guest.id)) for guest in guests)

    def _vote(self, voters: list[SigningKey], heir: SigningKey) -> bool:
        self.block((voter, Decree(self._time, AddFounder(heir.id))) for voter in voters)
        if carried := heir.id in self.roster.founders.everyone:
            lately = sum(seen > self.elapsed - 28 * DAY + self._epoch_seconds for seen in self._seen.values())
            if 2 * len(voters) <= lately:
                raise Violation(f"{len(voters)} of the {lately} founders seen lately passed a decree")
            self._seen[heir.id] = self.elapsed
        return carried

    def _judgements(self) -> Iterator[Signed]:
        """Colluders fail whomever they can. The honest admit the pending who are up, and fail cheats."""
        roster, now = self.roster, self.roster.epoch.number
        cheats = {key.id for key in self.cheats}
        # The sleeping come first, since suspending them doesn't close the network.
        for host, epoch in product(
            sorted(roster.hosts(), key=lambda host: host.id in self.up), roster.epochs
        ):
            if host.id in self._ring or host.standing is Standing.DROPPED:
                continue
            drawn = jury(roster, epoch, host)
            ring = [juror for juror in drawn.jurors if juror.id in self._ring]
            honest = [juror for juror in drawn.jurors if juror.id not in self._ring]
            if host.id in cheats and epoch == now:
                jurors, opinion = honest, Opinion.FAIL
            elif len(ring) >= drawn.quorum:
                self.counts["juries held by colluders"] += 1
                jurors, opinion = ring, Opinion.FAIL
            elif host.standing is Standing.PENDING and host.id in self.up and epoch == now:
                jurors, opinion = honest, Opinion.ADMIT
            else:
                continue
            case = admission_case(host.model) if opinion is Opinion.ADMIT else bytes(32)
            finding = Finding(epoch, host.id, case, opinion)
            yield from ((self._keys[juror.id], finding) for juror in jurors if juror.id in self.up)

    def _check_count(self) -> None:
        """Usual is a whole number on the ledger, so each bound allows one."""
        roster, usual = self.roster, max(self._averages)
        hosts = [
            host for host in roster.hosts() if host.id in self._sworn and host.standing is Standing.VERIFIED
        ]
        able = sum(host.id in self.up for host in hosts)
        hidden = len(self.hidden() & self._sworn - self.up)
        self.counts["moments closed" if roster.closed else "moments open"] += 1
        sitting = [host for host in roster.hosts() if host.number in roster.pooled and host.id in self.up]
        seats = sum(host.standing is Standing.VERIFIED for host in sitting)
        if not seats <= roster.present <= seats + len(self.hidden() - self.up):
            raise Violation(f"{roster.present} count as present, and {seats} can judge")
        # Founders keep their seats through hours of absence.
        due = self.awake(self.honest + self.colluders) if self.elapsed < DAY / 2 else sitting
        if sitting and len(jury(roster, roster.epoch.number, sitting[0]).jurors) < min(len(due) - 1, 45):
            raise Violation("a member that is up has no seat")
        if roster.closed and 5 * seats > 2 * (usual + 1):
            raise Violation(f"it is closed with {seats} jurors up, where {usual:.1f} are usual")
        if not roster.closed and 5 * (able + hidden) <= 2 * (usual - 1):
            raise Violation(f"it is open with {able} jurors up, where {usual:.1f} are usual")
        self._down |= {key.id: roster.epoch.number for key in self.hosts if key.id not in self.up}
        unseated = {host.id for host in hosts if host.number not in roster.pooled}
        if lost := unseated & self._stayers & (self._sworn if roster.closed else self.up):
            raise Violation(f"{len(lost)} members lost their seats while they were up, or it was closed")
        if not roster.closed:
            # A pool that is drawn by lot is frozen an epoch ahead, when one that has just returned was away.
            lag = 2 if len(roster.pooled) > roster.parameters.jury_size + 1 else 0
            settled = {host for host in self.up if self._down.get(host, -lag) + lag <= roster.epoch.number}
            self._stayers = settled & {host.id for host in sitting}
            self._sworn |= {roster.numbered[n].id for n in roster.pooled if n in roster.numbered}

    def _check_service(self) -> None:
        """A host is served only with a jury, and with enough of all the members, seated or not."""
        roster, up = self.roster, self.up | self.hidden()
        members = [host for host in roster.hosts() if host.member and serving(host) and seated(host)]
        if not roster.closed:
            self._peak = max(self._peak, sum(host.id in self.up for host in members))
        seats = sum(host.id in up and host.number in roster.pooled for host in members)
        served = [host for host in roster.hosts() if serving(host) and not hindrance(roster, host)]
        if served and 5 * seats <= 2 * (2 * self._peak / 3 - 1):
            raise Violation(f"it serves with {seats} jurors up, where {self._peak:.1f} members have been")
        for host in served:
            drawn = jury(roster, roster.epoch.number, host)
            if sum(serving(juror) and juror.id in up for juror in drawn.jurors) < drawn.quorum:
                raise Violation("a host is served that its jury could not convict")

    def _check_hosts(self) -> None:
        cheats = {key.id for key in self.cheats}
        for host in self.roster.hosts():
            if host.id in cheats and host.standing is Standing.DROPPED:
                self.counts["cheats dropped"] += 1
                self.cheats.remove(self._keys[host.id])
                self.stop([self._keys[host.id]], 0)
                self._ring.add(host.id)
            elif host.id not in cheats | self._ring and not seated(host):
                raise Violation("an honest host was dropped or unseated")
        suspended = {host.id for host in self.roster.hosts() if host.standing is Standing.SUSPENDED} - cheats
        self.counts["honest hosts suspended"] += len(suspended - self._suspended)
        self._suspended = suspended


def hours(seed: int) -> list[Event]:
    """One schedule of hours. Twice the colluders of the design can suspend hosts, and must drop none."""
    lot = Random(seed)
    hosts, share = lot.choice((20, 27, 40, 60)), lot.choice((COLLUDING, 2 * COLLUDING))
    life = Life(lot, hosts, 0, EPOCH_SECONDS, share, relays=lot.choice((7, 10, 14)))
    return life.play([life.troubles])


def weeks(seed: int) -> list[Event]:
    """One schedule of a week or so, or of the five weeks after founders quit."""
    lot = Random(seed)
    hosts, quits = lot.choice((14, 20, 27, 40)), lot.random() < 0.2
    life = Life(lot, hosts, guests=2 * hosts, epoch_seconds=DAY if quits else 4 * HOUR)
    scenes = [
        life.night,
        life.winter,
        life.outage,
        life.visit,
        life.ambush,
        life.coup,
        life.reserve,
        life.cheat,
    ]
    chosen = [life.succession] if quits else lot.choices(scenes, k=lot.randint(2, 5))
    life.counts.update(f"scenes of {scene.__name__}" for scene in chosen)
    return life.play([*chosen, life.mend])


def month(seed: int, hosts: _Hosts = 40, days: Count = 30) -> list[Event]:
    """Days of real epochs, each with a cheat and a 3:1 night. Other scenes come between them, weekly."""
    life = Life(
        Random(seed), hosts, guests=days + 3 * hosts * math.ceil(days / 7), epoch_seconds=EPOCH_SECONDS
    )
    weekly = {1: life.ambush, 2: life.visit, 4: life.coup, 5: life.reserve, 6: life.outage}
    daily = [(life.cheat, partial(life.night, 3), weekly.get(day % 7)) for day in range(days)]
    return life.play([*(scene for day in daily for scene in day if scene), life.mend])
