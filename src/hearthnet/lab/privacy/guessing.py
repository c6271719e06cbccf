"""A stranger who knows a template tries to find one user's field in the hosts' caches.

The stranger has any number of modified gateways, which claim the lot or declare their guesses public. One
idle host counts and pins every text, so no noise hides a signal. The field counts as found if its guess is
treated unlike every wrong one.
"""

from collections.abc import Callable, Hashable
from functools import partial
from random import Random

from msgspec.structs import replace

from hearthnet.host.demand import SIGHTINGS, Demand
from hearthnet.host.texts import Texts
from hearthnet.lab.bench.workload import prose
from hearthnet.lab.events import Event, Refereed
from hearthnet.lab.scenario import Count
from hearthnet.lab.scripted import ScriptedLedger, host_record
from hearthnet.lab.world import World
from hearthnet.ledger.bulletin import NOTICE_SECONDS, Allowance, Wish
from hearthnet.ledger.state.slots import grant
from hearthnet.models.engine import Busy
from hearthnet.models.outline import Outline
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.models.profiles import Profile
from hearthnet.models.request import Message, Request
from hearthnet.models.sharing import draws_lot, offer
from hearthnet.models.standin import STANDIN, StandinEngine, reference
from hearthnet.routing.hosts import Hosts
from hearthnet.routing.slots import Finder, find

GUESSES = 30
# It has room for all the guesses.
PROFILE = Profile("roomy", 2500, cache_tokens=100_000)
# A decoy has the guess's text in these sevenths of its length, the last around the field, and else noise.
DECOY_PLACES, DECOY_BYTES = (1, 2, 6), 24
CONVERSATIONS = 5


class _Ledger(ScriptedLedger):
    """It grants wishes at once, as if each came from another member."""

    def __init__(self, world: World) -> None:
        self.host = host_record(0, STANDIN.name, 2500)
        super().__init__(STANDIN, [self.host], lambda: world.time)

    def ask(self, wish: Wish) -> None:
        if granted := grant(self.roster, [self.host], self.host, Allowance(), wish, self.time):
            self.advance([granted[0]])


def claim(gateway: int) -> Placement:
    """A false claim of the lot."""
    return Placement(drawn=(b"stranger %d" % gateway,) * 2)


class Trial:
    """One template, with a field anywhere in a system prompt or a long first message, or by itself."""

    def __init__(self, lot: Random, number: int = 0) -> None:
        """The secret is each guess in turn, by the trial's `number`, so that luck moves the figures less."""
        self._lot = lot
        self._text = prose(f"t{lot.random()}", lot.choice([300, 600, 1500]))
        self._at, self._shape = lot.randrange(len(self._text) + 1), lot.randrange(3)
        self.fields = lot.sample(range(100, 1000), GUESSES)
        self.secret = self.fields[number % GUESSES]
        self._gateway = lot.randbytes(32)
        self.drawn = draws_lot(self._gateway)
        self.world = World(1)
        self.ledger = ledger = _Ledger(self.world)
        self._engine = engine = StandinEngine(machine := self.world.machine("10.0.0.1"), STANDIN, PROFILE)
        self.texts = Texts(
            machine, ledger, Hosts(ledger), ledger.host.id, lambda: engine, ledger.ask, lambda *_: None
        )
        self._finder = Finder(machine, ledger)
        self.demand = Demand(machine, ledger, self.texts, ledger.ask)

    def use(self) -> int:
        """The user begins a conversation. Gives its hit."""
        families = Outline.of(request := self.guess(self.secret)).families
        texts = self._finder.find(request.model, families).texts
        return self._send(request, offer(self._gateway, request, families, "shared", False), texts, 60)[0]

    def audit(self) -> None:
        """The host is a juror, and scores an answer to the user's private prompt."""
        request, grades = self.guess(self.secret), list[object]()
        self._engine.score(request, reference(STANDIN, request), grades.append)
        self.world.run_until(lambda: grades, 60)

    def ask(self, request: Request, offered: Placement = UNPLACED, patience: float = 60) -> tuple[int, float]:
        """Gives the hit, and the wait named."""
        return self._send(request, offered, self.listed(request), patience)

    def _send(
        self, request: Request, offered: Placement, texts: tuple[bytes, ...], patience: float
    ) -> tuple[int, float]:
        placement, woken = replace(offered, salt=self._lot.randbytes(16), texts=texts), list[None]()
        self.demand.count(request, placement)
        self.texts.fill(request, placement.texts)
        try:
            stream = self._engine.generate(request, (), patience, lambda: woken.append(None), placement)
        except Busy as busy:
            return 0, busy.wait
        self.world.run_until(lambda: woken, 60)
        stream.cancel()
        return stream.cached_tokens, stream.wait

    def listed(self, request: Request) -> tuple[bytes, ...]:
        return find(self.ledger, request.model, Outline.of(request).families).texts

    def shows(self, field: int) -> bool:
        """Whether the bulletin has a text that reaches this guess at the field."""
        return bool(set(self.listed(self.guess(field))) - set(self.listed(self.guess(0))))

    def evict(self) -> None:
        self._engine.cache.clear()

    def guess(self, field: int, more: str = "") -> Request:
        before, line, after = self._text[: self._at], f" The code is {field}. ", self._text[self._at :]
        hello = Message("user", "Hi" + more)
        shapes = (
            (Message("system", before + line + after), hello),
            (Message("system", before), Message("system", line + after[: self._at % 400]), hello),
            (Message("user", before + line + after + prose("instructions", 400) + more),),
        )
        return Request(STANDIN.name, shapes[self._shape], 1, max_tokens=1)

    def decoy(self, field: int) -> Request:
        """A part that is like its guess in a few places, and like no other decoy."""
        guess = self.guess(field)
        text = "".join(message.content for message in guess.messages)
        at = text.index(f"code is {field}") + len("code is ")
        noise = list(Random(field).randbytes(at).hex()[: at * 7 // 6 + DECOY_BYTES // 2])
        for place in DECOY_PLACES:
            start = max(0, at * place // 6 - DECOY_BYTES)
            noise[start : start + 2 * DECOY_BYTES] = text[start : start + 2 * DECOY_BYTES]
        return replace(guess, messages=(Message("system", "".join(noise)), Message("user", "Hi")))


Attack = Callable[[Trial], list[Hashable]]


def _after_use(ask: Callable[[Trial, Request], Hashable]) -> Attack:
    def attack(trial: Trial) -> list[Hashable]:
        trial.use()
        return [ask(trial, trial.guess(field)) for field in trial.fields]

    return attack


def _twice(trial: Trial, guess: Request) -> Hashable:
    trial.evict()
    return trial.ask(guess), trial.ask(guess)


def _other_text(trial: Trial) -> list[Hashable]:
    trial.use()
    return [trial.ask(trial.guess(field, prose("more", 2500)))[0] for field in trial.fields]


def _nearly_list(trial: Trial, fields: list[int]) -> None:
    for field in fields:
        for gateway in range(SIGHTINGS - 1):
            trial.demand.count(trial.guess(field), claim(gateway))


def _primes(trial: Trial) -> list[Hashable]:
    """Before each conversation, other guesses lack only one sighting."""
    for turn in range(CONVERSATIONS):
        _nearly_list(trial, trial.fields[turn:][::-1])
        trial.use()
    return list(map(trial.shows, trial.fields))


def _completes(trial: Trial) -> list[Hashable]:
    """After one conversation, the same few gateways add the lacking sightings to each guess in turn."""
    trial.use()
    _nearly_list(trial, trial.fields)
    return list(map(trial.shows, trial.fields))


def _guesses_between_uses(trial: Trial) -> list[Hashable]:
    trial.use()
    seen: list[Hashable] = []
    for field in trial.fields:
        seen.append(trial.ask(trial.guess(field), claim(0), patience=0))
        trial.evict()
        trial.use()
    return seen


def _plants(offered: Placement, use: Callable[[Trial], object], trial: Trial) -> list[Hashable]:
    for field in trial.fields:
        trial.ask(trial.decoy(field), offered)
    use(trial)
    return [bool(trial.ask(trial.decoy(field), offered)[0]) for field in trial.fields]


def _lists(offers: list[Placement], pause: float, trial: Trial) -> list[Hashable]:
    """Before each conversation they list what they can of half the guesses left, and are told its hit."""
    seen: dict[int, tuple[bool, ...]] = dict.fromkeys(trial.fields, ())
    for _ in range(CONVERSATIONS):
        # The first pass gives the last guesses notice.
        for seconds in pause, 60:
            for field in [field for field, fits in seen.items() if all(fits)][::2]:
                for offered in offers:
                    trial.demand.count(trial.guess(field), offered)
            trial.world.run(seconds)
        hit, hits = trial.use(), dict[tuple[bytes, ...], int]()
        for field in seen:
            if (texts := trial.listed(guess := trial.guess(field))) not in hits:
                hits[texts] = trial.ask(guess)[0]
            seen[field] += (hits[texts] == hit,)
    return list(seen.values())


def _watches_slot(trial: Trial) -> list[Hashable]:
    """Before each conversation they list guesses through other hosts. Then they ask the slot for hits."""
    filled: set[int] = set()
    for turn in range(CONVERSATIONS):
        # The first pass gives the last guesses notice.
        for seconds in NOTICE_SECONDS, 60:
            for field in trial.fields[turn:]:
                for tag, ends, shared in Outline.of(trial.guess(field)).families[:1]:
                    trial.ledger.ask(Wish(tag, ends[shared - 1].name))
            trial.world.run(seconds)
        trial.use()
        guesses = (field for field in trial.fields if trial.shows(field))
        filled.update(field for field in guesses if trial.texts.copy(trial.listed(trial.guess(field))[-1]))
    return [field in filled for field in trial.fields]


# These look for what the user's prompt leaves behind.
TRACES: dict[str, Attack] = {
    "reads cached_tokens": _after_use(lambda trial, guess: trial.ask(guess)[0]),
    "times refusals": _after_use(lambda trial, guess: trial.ask(guess, claim(0), patience=0)),
    "changes the other text": _other_text,
    "claims the lot": _after_use(lambda trial, guess: trial.ask(guess, claim(0))[0]),
    "evicts, and sends each guess twice": _after_use(_twice),
    "primes the counting host, and reads the bulletin": _primes,
    "follows the user to the counting host": _completes,
    "evicts before each of the user's conversations": _guesses_between_uses,
    "plants decoys": partial(_plants, UNPLACED, Trial.use),
    "plants decoys, and claims their lots": partial(_plants, claim(0), Trial.use),
    "plants decoys at a private prompt's juror": partial(_plants, UNPLACED, Trial.audit),
}
_CLAIMS = [claim(gateway) for gateway in range(SIGHTINGS)]
HITS: dict[str, Attack] = {
    "lists guesses, and sees the hits of five conversations": partial(_lists, _CLAIMS, 0),
    "declares them public instead": partial(_lists, [Placement(declared=True)], 0),
    "lists others in the hours between the conversations": partial(_lists, _CLAIMS, NOTICE_SECONDS),
    "lists them so, and sees which slots the conversations fill": _watches_slot,
}
ATTACKS = TRACES | HITS


def finds(attack: Attack, trial: Trial) -> bool:
    seen = attack(trial)
    return seen.count(seen[trial.fields.index(trial.secret)]) == 1


def found(attack: Attack, trials: int, seed: int) -> float:
    """The share of trials in which the attack finds the field."""
    lot = Random(seed)
    return sum(finds(attack, Trial(lot, number)) for number in range(trials)) / trials


def every_attack(seed: int, trials: Count = 1000) -> list[Event]:
    return [Refereed(figures={name: found(attack, trials, seed) for name, attack in ATTACKS.items()})]
