"""A stranger who knows a template tries to find one user's field in the hosts' caches.

The stranger has a modified gateway, and so asks any host and claims any lot. Nothing else uses the hosts, so
no noise hides a signal. The field counts as found if its guess is treated unlike every wrong one.
"""

from collections.abc import Callable, Hashable
from functools import cache, partial
from random import Random

from msgspec.structs import replace

from hearthnet.lab.bench.workload import prose
from hearthnet.lab.world import World
from hearthnet.models.engine import Busy
from hearthnet.models.outline import Outline
from hearthnet.models.placement import Placement
from hearthnet.models.profiles import Profile
from hearthnet.models.request import Message, Request
from hearthnet.models.sharing import draws_lot
from hearthnet.models.standin import STANDIN, StandinEngine, reference

GUESSES = 30
# It has room for all the guesses.
PROFILE = Profile("roomy", 2500, cache_tokens=100_000)
# A decoy has the guess's text in these sevenths of its length, the last around the field, and else noise.
DECOY_PLACES, DECOY_BYTES = (1, 2, 6), 24
# Another prompt, too long to go ahead of the user's.
LONG_PROMPT = Request(STANDIN.name, (Message("user", prose("long", 2500)),), 1, max_tokens=1)


class Trial:
    """One template, with a field anywhere in a system prompt or a long first message, or by itself."""

    def __init__(self, lot: Random) -> None:
        self._lot = lot
        self._text = prose(f"t{lot.random()}", lot.choice([300, 600, 1500]))
        self._at, self._shape = lot.randrange(len(self._text) + 1), lot.randrange(3)
        self.fields = lot.sample(range(100, 1000), GUESSES)
        self.secret = lot.choice(self.fields)
        self.drawn = draws_lot(lot.randbytes(32), b"template")
        self.world = world = World(1)
        machine = world.machine("10.0.0.1")
        self._placed = cache(lambda key: StandinEngine(machine, STANDIN, PROFILE))
        self._host = cache(lambda field: self._placed(Outline.of(self.guess(field)).key))

    def use(self) -> None:
        """The user begins a conversation."""
        self.ask(self.secret, drawn=self.drawn)

    def begin_use(self) -> None:
        """As `use`, but the prompt has only just arrived."""
        placement = Placement(self._lot.randbytes(16), drawn=self.drawn)
        self._host(self.secret).generate(self.guess(self.secret), (), 60, lambda: None, placement)

    def audit(self) -> None:
        """The host is a juror, and scores an answer to the user's private prompt."""
        request, grades = self.guess(self.secret), list[object]()
        self._host(self.secret).score(request, reference(STANDIN, request), grades.append)
        self.world.run_until(lambda: grades, 60)

    def ask(
        self, field: int, request: Request | None = None, drawn: bool = False, patience: float = 60
    ) -> tuple[int, float]:
        """Send the guess, or another request, to the guess's host. Gives the hit, and the wait named."""
        placement, woken = Placement(self._lot.randbytes(16), drawn=drawn), list[None]()
        request = request or self.guess(field)
        try:
            stream = self._host(field).generate(request, (), patience, lambda: woken.append(None), placement)
        except Busy as busy:
            return 0, busy.wait
        self.world.run_until(lambda: woken, 60)
        stream.cancel()
        return stream.cached_tokens, stream.wait

    def evict(self, field: int) -> None:
        self._host(field).cache.clear()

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


def _after_use(guess: Callable[[Trial, int], Hashable]) -> Attack:
    def attack(trial: Trial) -> list[Hashable]:
        trial.use()
        return [guess(trial, field) for field in trial.fields]

    return attack


def _other_text(trial: Trial, field: int) -> Hashable:
    return trial.ask(field, trial.guess(field, prose("more", 2500)))[0]


def _twice(trial: Trial, field: int) -> Hashable:
    trial.evict(field)
    return trial.ask(field), trial.ask(field)


def _primes(trial: Trial) -> list[Hashable]:
    for field in trial.fields:
        trial.ask(field, drawn=True)
    for field in trial.fields:
        trial.evict(field)
    return ATTACKS["times refusals"](trial)


def _guesses_between_uses(trial: Trial) -> list[Hashable]:
    trial.use()
    seen: list[Hashable] = []
    for field in trial.fields:
        seen.append(trial.ask(field, drawn=True, patience=0))
        trial.evict(field)
        trial.use()
    return seen


def _plants(trial: Trial, use: Callable[[Trial], None] = Trial.use, drawn: bool = True) -> list[Hashable]:
    def hit(field: int) -> int:
        return trial.ask(field, trial.decoy(field), drawn)[0]

    for field in trial.fields:
        hit(field)
    use(trial)
    return [bool(hit(field)) for field in trial.fields]


def _halves(trial: Trial, watch: Callable[[Trial], float]) -> list[Hashable]:
    """Before each conversation half of the guesses are planted, and the idle host is watched for a hit."""
    trial.begin_use()
    missed = watch(trial)
    left, hits = list(trial.fields), 0
    while len(left) > 1:
        trial.world.run(60)
        for field in trial.fields:
            trial.evict(field)
        planted, others = left[::2], left[1::2]
        for field in planted:
            trial.ask(field, drawn=True)
        trial.begin_use()
        hits += (hit := watch(trial) < missed - 1e-3)
        left = planted if hit else others
    return [hits and field in left for field in trial.fields]


def _time_to_first_token(trial: Trial) -> float:
    began = trial.world.time
    trial.ask(trial.secret, LONG_PROMPT)
    return trial.world.time - began


ATTACKS: dict[str, Attack] = {
    "reads cached_tokens": _after_use(lambda trial, field: trial.ask(field)[0]),
    "times refusals": _after_use(lambda trial, field: trial.ask(field, drawn=True, patience=0)),
    "changes the other text": _after_use(_other_text),
    "claims the lot": _after_use(lambda trial, field: trial.ask(field, drawn=True)[0]),
    "evicts, and sends each guess twice": _after_use(_twice),
    "primes every guess, and evicts": _primes,
    "evicts before each of the user's conversations": _guesses_between_uses,
    "plants decoys": partial(_plants, drawn=False),
    "plants decoys, and claims their lots": _plants,
    "plants decoys at a private prompt's juror": partial(_plants, use=Trial.audit, drawn=False),
    "plants guesses, and asks for the wait": partial(
        _halves, watch=lambda trial: trial.ask(trial.secret, LONG_PROMPT, patience=0)[1]
    ),
    "plants guesses, and times a prompt of their own": partial(_halves, watch=_time_to_first_token),
}


def finds(attack: Attack, trial: Trial) -> bool:
    seen = attack(trial)
    return seen.count(seen[trial.fields.index(trial.secret)]) == 1


def found(attack: Attack, trials: int, seed: int) -> float:
    """The share of trials in which the attack finds the field."""
    lot = Random(seed)
    return sum(finds(attack, Trial(lot)) for _ in range(trials)) / trials
