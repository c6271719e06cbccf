"""Whatever befalls a gateway and its users do, no operator both carries and reads one conversation."""

from collections import defaultdict
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Completion, Failure, Options
from hearthnet.gateway.search import Search
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Message
from hearthnet.overlay.client import paths
from hearthnet.overlay.client.exchange import Exchange
from tests.gateway.rig import request
from tests.overlay.test_choice import club

STEPS = 60


@pytest.fixture
def parts(monkeypatch):
    """The carriers and the readers of each conversation. The test knows it by its requests' seed alone."""
    seen, seeds = defaultdict(lambda: (set(), set())), {}
    begin, open_path = Search.__init__, paths.Path.open

    def begun(search, client, router, auditor, asked, *rest):
        begin(search, client, router, auditor, asked, *rest)
        seeds[search.exposure] = asked.seed

    def opened(path, host, *rest):
        if isinstance(path._listener, Exchange) and (exposure := path._listener._paths._exposure) in seeds:
            carriers, readers = seen[seeds[exposure] // 1000]
            carriers.add(path.entry.operator)
            readers.add(host.operator)
        return open_path(path, host, *rest)

    monkeypatch.setattr(Search, "__init__", begun)
    monkeypatch.setattr(paths.Path, "open", opened)
    # As if hours passed between steps, so that only the conversations' own records keep the sides apart.
    monkeypatch.setattr("hearthnet.overlay.client.recent.RECENT_SECONDS", 1.0)
    monkeypatch.setattr("hearthnet.overlay.client.checkup.RETURN_SECONDS", 10.0)
    return seen


class Story:
    def __init__(self, seed):
        self.lot, self.named, self.down = Random(seed), [], []
        people = 5 + seed % 4
        self.network = club(
            people,
            people,
            seed,
            parameters=Parameters(audit_rate=0.2),
            build_gateway=lambda _: lambda *given: Gateway(*given, self.named),
        )
        self.histories, self.openings, self.later_turns = [], [], []

    def send(self, number, messages, choices=1, stop=False):
        lot, network = self.lot, self.network
        asked = replace(request(max_tokens=40 if stop else 6), messages=messages)
        options = Options(deadline=20, audit_always=not stop and lot.random() < 0.1)
        readings = [
            network.ask(replace(asked, seed=1000 * number + lot.randrange(1000)), options)
            for _ in range(choices)
        ]
        kept = lot.choice(readings)
        if stop:
            network.world.run_until(lambda: kept.text or kept.endings, 30)
            kept.query.cancel()
        else:
            network.finish(*readings)
        answer = [Message("assistant", kept.text)] if kept.text else []
        self.histories.append((number, (*messages, *answer)))
        return kept

    def turn(self, number, messages):
        how = self.lot.choice(["plain", "plain", "choices", "stop", "retry"])
        if how != "retry":
            return self.send(number, messages, 3 if how == "choices" else 1, how == "stop")
        first = self.send(number, messages, stop=True)
        self.lot.choice([self.restart, self.rename, self.lose_entries])()
        self.send(number, messages)
        return first

    def begin(self):
        number = len(self.openings)
        self.openings.append(self.turn(number, (Message("system", "Be brief."), self.question())))

    def go_on(self):
        """From any earlier turn, so most are branches."""
        number, (system, *rest) = self.lot.choice(self.histories)
        if self.lot.random() < 0.3:
            system = Message("system", f"It is {self.network.world.time}.")
        if self.lot.random() < 0.2:
            rest = rest[-2:]
        self.later_turns.append(self.turn(number, (system, *rest, self.question())))

    def question(self):
        return Message("user", f"What is {self.lot.getrandbits(64)}?")

    def restart(self):
        self.network.world.run(0.1)
        self.network.restart(*self.network.gateways)
        self.settle()

    def rename(self):
        working = [relay.hex() for relay in self.network.relays if relay not in self.down]
        self.named = self.lot.sample(working, self.lot.choice([0, 3, 4]))
        self.restart()

    def lose_entries(self):
        """One at a time, or the ledger would halt."""
        for relay in self.down:
            self.network.restart(relay)
        self.network.world.run(5)
        self.down = self.network.gateway.client.entries.kept[:1]
        self.network.machines[self.down[0]].crash()
        self.settle()

    def settle(self):
        self.network.world.run(2)
        assert self.network.world.run_until(lambda: self.network.gateway.ready, 40)


@pytest.mark.parametrize("seed", [*range(12), 13, 25])
def test_no_operator_both_carries_and_reads_a_conversation(parts, seed):
    story = Story(seed)
    story.begin()
    steps = [story.begin, story.go_on, story.restart, story.rename, story.lose_entries]
    for step in story.lot.choices(steps, [6, 12, 1, 1, 1], k=STEPS):
        step()
    assert len(parts) == len(story.openings)
    assert [number for number, (carriers, readers) in parts.items() if carriers & readers] == []
    assert [end for each in story.openings for end in each.endings if isinstance(end, Failure)] == []
    served = sum(isinstance(end, Completion) for each in story.later_turns for end in each.endings)
    assert served >= 5
