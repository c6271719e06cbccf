"""Adversaries with a plan. Each is longer than a storm, and draws its own kind of trouble from the seed."""

from functools import cache, partial
from typing import cast

from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import CheapUsurper, Node, application_of, key_of
from hearthnet.lab.ledgersim.referee import Violation
from hearthnet.lab.ledgersim.story import Story, copy_disks
from hearthnet.ledger.follow import checkpoints
from hearthnet.ledger.follow.messages import MESSAGES, Heads, Submit
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state.transactions import Join, encode_transaction

VERDICT_SECONDS = 10.0


class Colluding(Story):
    """Up to 15% of the relays censor the others' presences, and may vote only for their own blocks."""

    def _collude(self) -> list[Node]:
        """Return the honest relays."""
        relays, ring = self.relays, self.referee.ring
        self._ring = self.random.sample(relays, round(0.15 * len(relays) - 0.01))
        for node in self._ring:
            ring.add(node.id)
            node.build = partial(CheapUsurper, ring=ring)
        return [node for node in relays if node not in self._ring]

    def _veto(self, vetoes: bool) -> None:
        for node in self._ring:
            if node.ledger:
                cast(CheapUsurper, node.ledger).vetoes = vetoes

    def end(self) -> None:
        super().end()
        self._veto(False)


class Absence(Colluding):
    """Waves of honest relays stay away for long enough to expire. Colluders veto, and come and go."""

    sizes = ((7, 7), (7, 7), (7, 4), (8, 8), (6, 6))

    def rage(self) -> None:
        random, honest = self.random, self._collude()
        self.start()
        self.run(random.uniform(3, 10))
        away: list[Node] = []
        for _ in range(random.choice((1, 1, 2))):
            up = [node for node in honest if node not in away]
            how = random.choice(("crashes", "crashes", "pauses", "partitions", "full disks", "leaves"))
            # Most often just so many go that the colluders are needed for a quorum.
            count = min((len(up) + len(self._ring) - 1) // 3, len(up))
            if how == "leaves" or random.random() < 0.2:
                count = random.choice((len(up), random.randint(0, len(up))))
            wave = random.sample(up, count)
            away += wave
            self.referee.excuse_absence(*wave)
            self.remove(wave, how)
            self._veto(random.random() < 0.8)
            if random.random() < 0.3:
                self.later(random.uniform(0, 70), self._hide_ring)
            halted = 3 * len(away) >= len(self.relays)
            self.run(random.uniform(20, 40) if halted else random.uniform(90, 170))
        if random.random() < 0.5:
            self.mend()
            self.note("returns", *away)
            self.run(10)

    def _hide_ring(self) -> None:
        self.note("colluders' absences", *self._ring)
        for node in self._ring:
            node.machine.pause()
            self.later(self.random.uniform(1, 25), node.machine.resume)


class Growth(Story):
    """A network outgrows its four founding relays, which then come back with old or empty disks."""

    sizes = ((4, 10), (4, 10), (4, 10), (4, 7))

    def rage(self) -> None:
        random = self.random
        founders = list(self.relays)
        self.start()
        self.run(random.uniform(1, 4))
        backups = copy_disks(founders)
        for _ in range(6):
            self.invite_relay().start()
        self.world.run_until(lambda: all(self._has_grown(node) for node in self.relays), 60)
        self.run(random.uniform(0.5, 6))
        if random.random() < 0.3:
            self._cure(self.followers[0], self.relays[-1])
        seats = self.genesis.parameters.committee_seats
        lost = random.sample(founders, 3 if seats == 10 else 2)
        self.remove(founders)
        for node in lost:
            node.lose_disk(random.choice(({}, backups[node])))
            self.referee.excuse_votes(node)
        self.note("founders' lost disks", *lost)
        if random.random() < 0.7:
            self.isolate(founders + self.followers)
        for node in lost + random.choice(([], [], founders)):
            self.later(2 * random.random(), partial(self.revive, node))
        self.run(random.uniform(6, 12))

    def _cure(self, follower: Node, friend: Node) -> None:
        """The follower has been on a high false chain of the founders', and is given a fresh join link."""
        follower.crash()
        head, roster = checkpoints.read(self.genesis, b"")
        checkpoints.save(follower.machine.store, replace(head, height=friend.replica.height + 1), roster)
        self.give_link(follower, friend.replica)
        follower.start()

    def _has_grown(self, node: Node) -> bool:
        seats = self.genesis.parameters.committee_seats
        return len(node.replica.committee.keys) == seats and len(node.replica.roster.relay_numbers) == 10


class ClockJump(Story):
    """All relays' clocks jump together and are put right, while the follower is kept in the past."""

    sizes = ((4, 4), (4, 4), (5, 4))

    def rage(self) -> None:
        random = self.random
        self.start()
        self.run(random.uniform(4, 10))
        jump = random.choice((-1, 1, 1)) * random.choice((5.0, 16.0, 20.0, 3600.0, 3e8))
        # A follower that is kept from the heads of a jump until their dates come true must not trust them.
        if 8 < jump <= 20:
            self.isolate(self.followers)
            self.later(jump, self._drip)
        for change in (jump, -jump):
            self.note("clock jumps")
            self.referee.clock_errors.add(jump)
            for node in self.relays:
                self.later(random.choice((0, 0, 1)) * random.random(), partial(self._set, node, change))
            if random.random() < 0.5:
                node = random.choice(self.relays)
                self.later(4 * random.random(), node.crash)
                self.later(4, partial(self.revive, node))
            self.run(random.uniform(5, 14))

    def _set(self, node: Node, change: float) -> None:
        node.machine.skew += change

    def _drip(self) -> None:
        """Show the follower the next few heads after its own, one by one."""
        follower = self.followers[0]
        relay = next(node for node in self.relays if node.ledger)
        assert follower.ledger
        archive, height = relay.replica.chain.archive, follower.ledger.height
        for after in range(height, height + 4):
            if (heads := archive.heads(after, after + 1)) and (proof := archive.proof(after + 1)):
                self.deliver(relay, follower, MESSAGES.encode(Heads(heads.steps[:1], proof, False)))
                self.referee.check_nodes()


class Flood(Story):
    """Hundreds of addresses leave joins that wait for their ration, and a verdict must pass them."""

    sizes = ((4, 4),)
    present = False
    losses = latenesses = (0,)

    def __init__(self, seed: int) -> None:
        super().__init__(seed, Parameters(jury_size=1, min_jurors=1, doors=1, admissions=1), "flooded")

    def rage(self) -> None:
        self.start().world.run(self.random.uniform(4, 6))
        crowd = Node(self, "crowd", None)
        for relay in self.relays:
            for index, join in enumerate(_joins(self.genesis.network(), self.genesis.time)):
                link = relay.new_link_to(crowd, f"10.0.{index // 250}.{index % 250}")
                relay.replica.on_message(link, join)
        self.note("floods")
        self.world.run(self.random.uniform(0, 2))
        if self.accuse(self.random.choice(self.nodes)) and not self.world.run_until(
            lambda: self.referee.verdicts, VERDICT_SECONDS
        ):
            raise Violation(f"late verdict: none in {VERDICT_SECONDS:.0f} s of a flood of joins")


@cache
def _joins(network: bytes, time: int) -> list[bytes]:
    keys = [key_of("stranger", index) for index in range(700)]
    joins = (encode_transaction(network, key, Join(time, key.id, application_of(key, False))) for key in keys)
    return [MESSAGES.encode(Submit(join)) for join in joins]
