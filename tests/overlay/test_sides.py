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
from tests.gateway.rig import request, route_to
from tests.overlay.test_choice import club

STEPS = 60


def watch_parts(monkeypatch):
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
    return seen


@pytest.fixture
def parts(monkeypatch):
    # As if hours passed between steps, so that only the conversations' own records keep the sides apart.
    monkeypatch.setattr("hearthnet.overlay.client.recent.RECENT_SECONDS", 1.0)
    monkeypatch.setattr("hearthnet.overlay.client.checkup.RETURN_SECONDS", 10.0)
    return watch_parts(monkeypatch)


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


def user(text):
    return Message("user", text)


def said(text):
    return Message("assistant", text)


BRIEF = user("Be brief.")
# For each kind of client: its first prompt with a private text, and its next, given that text and the answer.
SHAPES = {
    "plain": (lambda text: [user(text)], lambda text, answer: [user(text), said(answer), user("Why?")]),
    "regenerated": (lambda text: [user(text)], lambda text, answer: [user(text)]),
    "reminder": (
        lambda text: [user(text), BRIEF],
        lambda text, answer: [user(text), said(answer), user(f"Why {text[:9]}?"), BRIEF],
    ),
    "edited": (lambda text: [user(text), user("Who?")], lambda text, answer: [user(text), user("When?")]),
    "redated": (
        lambda text: [user(text)],
        lambda text, answer: [Message("system", "It is May."), user(text)],
    ),
    "raw": (lambda text: [said(text)], lambda text, answer: [said(f"{text}{answer}\nGo on.")]),
    "short raw": (lambda text: [said(text[:20])], lambda text, answer: [said(text[:20] + answer + text)]),
    "imported": (
        lambda text: [user(text[:9]), said(text), user("Who?")],
        lambda text, answer: [user(text[:9]), said(text), user("When?")],
    ),
    "window": (
        lambda text: [user(text[:9]), said(text), user("Who?")],
        lambda text, answer: [said(text), user("When?")],
    ),
}


@pytest.mark.parametrize("seed", range(12))
def test_no_shape_of_prompt_takes_a_long_text_through_one_who_has_just_read_it(monkeypatch, seed):
    parts, story = watch_parts(monkeypatch), Story(seed)
    lot, network = story.lot, story.network

    def set_clock():
        network.gateway.runtime.skew = lot.choice([-8, 0, 8]) * 86_400

    def name_readers():
        barred = network.gateway.client.entries.barred
        relays = [each.hex() for each in network.relays if network.applications[each].operator not in barred]
        story.named = lot.sample(relays, 2)
        story.restart()

    def nothing():
        pass

    lot.choice([nothing, set_clock, story.rename])()
    shapes, later = lot.sample(3 * list(SHAPES), 3 * len(SHAPES)), []
    for number, shape in enumerate(shapes):
        (first, second), text = SHAPES[shape], lot.randbytes(lot.randrange(32, 400)).hex()
        barred = network.gateway.client.entries.barred
        hosts = [host for host in network.hosts if network.applications[host].operator not in barred]
        route_to(network, lot.choice(hosts))
        reading = story.send(number, tuple(first(text)), stop=lot.random() < 0.3)
        assert reading.text
        later.append(tuple(second(text, reading.text)))
    lot.choice([nothing, set_clock, story.restart])()
    lot.choice([story.lose_entries, name_readers, name_readers])()
    for number, messages in enumerate(later):
        story.send(number, messages)
    assert len(parts) == len(shapes)
    assert {shapes[number] for number, (carriers, readers) in parts.items() if carriers & readers} == set()
    for number, shape in enumerate(("plain", "reminder", "raw"), len(shapes)):
        assert story.send(number, tuple(SHAPES[shape][0](lot.randbytes(99).hex()))).text
