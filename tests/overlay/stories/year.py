"""Stories of ordinary mishaps among five to thirty people. None of them may cost service once it is over."""

from hearthnet.gateway.outcome import Completion
from hearthnet.ledger.follow import checkpoints
from hearthnet.ledger.records import Role
from tests.overlay.clubs import DAY, TwinNetwork, sleep
from tests.overlay.stories.club import Club
from tests.overlay.stories.story import PAUSES

# How many people there are, how many relays, and how many of those are someone's second.
SIZES = (5, 4, 0), (6, 4, 0), (6, 6, 3), (7, 7, 1), (5, 5, 0), (12, 7, 0), (6, 5, 1), (30, 10, 2)


def year_story(seed, steps=6):
    return Year(seed, *SIZES[seed % len(SIZES)]).tell(steps)


class Year(Club):
    def __init__(self, seed, people, relays, twins):
        self.Network = TwinNetwork.having(twins)
        self.refused = []
        """What was refused a minute after everyone was back, and after which steps."""
        super().__init__(seed, people, relays)

    def weights(self):
        return {
            self.restart: 1,
            self.set_date: 1,
            self.drop_line: 2,
            self.lose_line_for_days: 2,
            self.fill_disk: 2,
            self.take_holiday: 2,
            self.move_relay: 2,
            self.lose_an_entry: 2,
        }

    def use(self):
        """Everyone comes back, but the disk may stay full, and the date wrong."""
        self.world.heal()
        self.mend()
        self.world.run(35)
        self.check()

    def check(self):
        self.network.finish(*(readings := self.send()))
        endings = [ending for reading in readings for ending in reading.endings]
        self.served += sum(isinstance(ending, Completion) for ending in endings)
        self.refused += [(it.message, [*self.told]) for it in endings if not isinstance(it, Completion)]

    def is_served_again(self):
        return not self.refused

    def restart(self):
        self.machine.store.full = False
        super().restart()

    def pass_days(self):
        """The gateway looks at its sides in between, as it does after any sleep."""
        for seconds in 700, self.lot.choice(PAUSES), self.lot.choice([0, 8 * DAY]):
            sleep(self.world, seconds)
            self.world.run(self.lot.choice([12, 25]))

    def set_date(self):
        self.machine.skew = self.lot.choice([-60, 0, 60]) * DAY
        self.pass_days()

    def drop_line(self):
        """While the user is asking, who then leaves."""
        self.world.isolate([self.machine])
        readings = [reading for _ in range(self.lot.randint(0, 3)) for reading in self.send()]
        self.world.run(self.lot.choice([12, 40]))
        self.world.heal()
        self.network.finish(*readings)
        self.world.run(self.lot.choice([0, 30]))
        self.pass_days()

    def lose_line_for_days(self):
        """The user finds it down, and goes away. Whenever the machine wakes, it is still down."""
        self.world.isolate([self.machine])
        self.network.finish(*self.send())
        self.pass_days()
        self.world.run(self.lot.choice([0, 80]))
        if self.lot.random() < 0.5:
            self.send()
            self.world.run(self.lot.choice([10, 80]))

    def fill_disk(self):
        """Until the next restart."""
        self.machine.store.full = True
        self.lot.choice([self.take_holiday, self.drop_line, self.lose_an_entry])()

    def take_holiday(self):
        """Hosts are off until they are unlisted, and for days more. Their owners' relays stay on."""
        people = len(self.network.hosts)
        self.stop(self.lot.sample(list(self.network.hosts)[: len(self.relays())], 1 + (people > 5)))
        self.world.run(170)
        self.pass_days()
        self.drop_line()
        self.mend()
        self.world.run(40)  # They are jurors from the next epoch on.

    def move_relay(self):
        """A gateway that loses touch is shown the roster of its user's host, as its service would do."""
        network, relay = self.network, self.lot.choice(self.relays_of(self.sightings.saw))
        network.machines[relay].crash()
        network.move(relay)
        network.restart(relay)
        self.world.run(30)
        own = next(iter(network.hosts.values())).ledger
        network.gateway.ledger.take(
            *checkpoints.read(network.genesis, checkpoints.pack(own.head, own.roster))
        )

    def lose_an_entry(self):
        """For under a week. If there is another entry, or its operator has another, nothing is refused."""
        entry = self.lot.choice(self.network.gateway.client.entries.kept)
        self.stop([entry])
        self.world.run(30)
        stated = self.network.applications
        seen = [it for it in stated.values() if it.role is Role.RELAY and it.operator in self.sightings.saw]
        if len(seen) > 1:
            self.check()
        sleep(self.world, self.lot.choice([700, DAY]))
        self.world.run(self.lot.choice([25, 170]))
