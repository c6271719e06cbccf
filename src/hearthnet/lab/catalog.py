"""All that `hearthnet lab run` can play, by name. A seed decides each run, and replays it.

A scenario is data, which either backend can play. A story is code, for trouble that data can't describe, and
takes a seed and options. Both give a history, which the same checks judge.
"""

from collections.abc import Callable
from functools import partial

from hearthnet.lab import changes, scenes, search
from hearthnet.lab.events import UNPLANNED, Event, Planned, Refereed
from hearthnet.lab.fuzz import engines, limits
from hearthnet.lab.ledgersim import doors, life, recoveries, restores, saboteurs, stories, storm, town
from hearthnet.lab.ledgersim.mutants import MUTANTS
from hearthnet.lab.ledgersim.referee import Violation
from hearthnet.lab.privacy import drift, guessing, hostile, linking, naming, views

SCENARIOS = {"random": search.draw, **scenes.SCENARIOS, **changes.SCENARIOS}

# With each, how many of a hundred seeds of `ledger` go to it. The long ones get fewer.
LEDGER: dict[str, tuple[Callable[[int], list[Event]], int]] = {
    "storm": (storm.Storm.play, 15),
    "sabotage": (partial(saboteurs.Sabotage.play, coded=True), 2),
    "coded-storm": (partial(storm.Storm.play, coded=True), 2),
    "lopsided": (storm.Lopsided.play, 3),
    "restores": (restores.Restores.play, 6),
    "ruins": (restores.Ruins.play, 4),
    "rollbacks": (restores.Rollbacks.play, 3),
    "replays": (restores.Replays.play, 1),
    "partings": (recoveries.Partings.play, 2),
    "stragglers": (restores.Stragglers.play, 2),
    "life": (life.weeks, 10),
    "absence": (stories.Absence.play, 12),
    "recovery": (recoveries.Rescue.play, 8),
    "lopsided-recovery": (recoveries.LopsidedRescue.play, 2),
    "hosts": (life.hours, 8),
    "clocks": (stories.ClockJump.play, 6),
    "succession": (recoveries.Succession.play, 5),
    "calls": (doors.Calls.play, 4),
    "growth": (stories.Growth.play, 4),
    "flood": (stories.Flood.play, 1),
}
_TURNS = [name for name, (_, count) in LEDGER.items() for _ in range(count)]

STORIES: dict[str, Callable[..., list[Event]]] = {
    **{f"ledger-{name}": play for name, (play, _) in LEDGER.items()},
    "month": life.month,
    "days": town.ordinary_days,
    "hostile": hostile.under_attack,
    "names": naming.names,
    "frames": views.frame_sizes,
    "linking": linking.at_the_peak,
    "drift": drift.entry_drift,
    "guessing": guessing.every_attack,
    "engine": engines.hostile_requests,
    "largest": limits.largest,
    "floods": limits.floods,
}


def ledger_story(seed: int, mutant: str | None = None) -> str:
    """The one whose turn it is, or the one that can show the mutant."""
    return f"ledger-{MUTANTS[mutant].story if mutant else _TURNS[seed * 37 % len(_TURNS)]}"


def play(story: str, seed: int, **options: object) -> list[Event]:
    try:
        history = STORIES[story](seed, **options)
    except Violation as violation:
        history = [Refereed(1, violations=(f"{story}: {violation}",))]
    return history if isinstance(history[0], Planned) else [UNPLANNED, *history]
