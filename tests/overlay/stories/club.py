"""Stories among a few people, on whole nodes."""

from msgspec.structs import replace

from hearthnet.gateway.outcome import Completion, Options
from hearthnet.lab.privacy.sides import Onlooker
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message
from tests.gateway.rig import request, right_answer, tool_request
from tests.overlay.stories.story import Story

# How many people there are, and how many relays.
SIZES = (5, 4), (6, 4), (5, 5), (7, 7), (12, 7), (6, 3)


def club_story(seed):
    return Club(seed, *SIZES[seed % len(SIZES)]).tell(steps=12)


class Club(Story):
    """Everyone runs a host, and the first few a relay too."""

    def __init__(self, seed, people, relays):
        parameters = Parameters(audit_rate=0.2, epoch_seconds=40.0)
        super().__init__(seed, relays, people, profile="mid", shared_operators=True, parameters=parameters)
        self.sightings = Onlooker(self.network).gateways[self.name]
        self.down, self.chats = [], []
        self.network.start()

    def relays(self):
        return {relay: self.network.applications[relay].operator for relay in self.network.relays}

    def send(self):
        """A plain prompt, a checked one and a tool call."""
        plain, checked = (request(max_tokens=12) for _ in range(2))
        return [
            self.ask(plain, Options(deadline=20)),
            self.ask(checked, Options(deadline=20, audit_always=True)),
            self.ask(tool_request(), Options(deadline=20)),
        ]

    def ask(self, asked, options):
        asked = replace(asked, messages=self.draw_messages(), seed=self.lot.getrandbits(62))
        return self.network.ask(asked, options)

    def draw_messages(self):
        """A new chat, or an old one that is resent, continued, edited, quoted or moved to a system prompt."""
        lot, new = self.lot, Message("user", self.lot.randbytes(100).hex())
        if not self.chats or lot.random() < 0.3:
            return (new,)
        old, answer = lot.choice(self.chats)
        text = lot.choice([old[-1].content, answer])
        return lot.choice(
            [
                old,
                (*old[-4:], Message("assistant", answer), new),
                (*old[:-1], Message("user", f"{old[-1].content} Why?")),
                (Message("user", f"{new.content} {text[10:110]}"),),
                (Message("system", text), new),
            ]
        )

    def use(self):
        self.network.finish(*(readings := self.send()))
        for reading in readings:
            if isinstance(*reading.endings, Completion):
                assert reading.text == right_answer(reading.request)
                self.chats.append((reading.request.messages, reading.text))
                self.served += 1

    def stop(self, nodes):
        for node in nodes:
            self.network.machines[node].crash()
        self.down += nodes

    def mend(self):
        for node in dict.fromkeys(self.down):
            self.network.restart(node)
        self.down = []
        self.world.run(25)

    def halt(self):
        """Half of the relays stop, for long enough that the gateway looks for the ledger elsewhere."""
        relays = list(self.relays())
        self.stop(self.lot.sample(relays, (len(relays) + 1) // 2))
        self.world.run(70)
        self.use()
        self.mend()

    def churn(self):
        """A relay or a host is away until it is unlisted, or someone starts another host."""
        self.mend()
        if self.lot.random() < 0.2:
            self.network.join(operator_of=self.lot.choice(list(self.network.hosts)))
        else:
            seen = self.relays_of(self.sightings.saw)
            self.stop([self.lot.choice(self.lot.choice([seen, list(self.network.applications)]))])
        self.world.run(130)
