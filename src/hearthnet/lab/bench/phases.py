"""Where a first token's added time went, by the gateway's trace and the host's notes.

A query's phases add up to its added time:

    load         the load generator was late
    gateway      waiting there, and choosing a host
    detour       from the first attempt to the one that gave the token
    paths        that attempt's way there and back, with the upload of a text that its host lacked
    fetch        the host fetched a listed text
    host_queue   the rest of its time: other work, restoring from main memory, and the token's own step
    reread_own   it read again what the conversation's last turn had left in a cache
    reread_shared   it read what only other conversations had sent before
    host_speed   it read the new tokens more slowly than a middling host, or faster
    showing      from the token's arrival to its text

Only a gateway in the load's own process shows its trace, so other queries are left out.
"""

from collections import Counter
from collections.abc import Iterable, Sequence
from math import ceil
from statistics import fmean
from typing import Any

from hearthnet.gateway.outcome import State, Step
from hearthnet.lab.bench.records import Record
from hearthnet.lab.witness import NAME_DIGITS, Served, short_id
from hearthnet.models.profiles import MID
from hearthnet.overlay.client.attempt import End

_ENDINGS = {end.name.lower() for end in End}
# A query whose first token takes longer keeps its steps in its record.
TRAIL_SECONDS = 1.0
# The queries between these ranks stand for the typical one, and for the slowest.
BANDS = {"typical": (0.45, 0.55), "slowest_hundredth": (0.99, 1.0)}


def note_steps(record: Record, steps: Sequence[Step]) -> None:
    signed = next((step for step in steps if step.state is State.STREAMING), None)
    before = steps[: steps.index(signed)] if signed else []
    asks = [step for step in before if step.state is State.ASKING and step.cause not in _ENDINGS]
    if signed and (own := [step for step in asks if step.host == signed.host]):
        record.first_asked, record.last_asked = asks[0].seconds, own[-1].seconds
        record.signed = signed.seconds
        between = before[before.index(asks[0]) + 1 : before.index(own[-1]) + 1]
        record.detour = next((step.cause for step in between if step.cause), "")
    if signed and signed.seconds > TRAIL_SECONDS:
        record.trail = ";".join(map(_word, [*before, signed]))


def _word(step: Step) -> str:
    host = step.host.hex()[:NAME_DIGITS] if step.host else ""
    return f"{1000 * step.seconds:.0f},{step.state.value},{step.cause},{host}"


def phases_of(record: Record, holdable: int, host: Served) -> dict[str, float]:
    fetched, signed = host.fetched_ms / 1000, host.signed_ms / 1000
    unread = record.prompt_tokens - record.cached_tokens
    # A host that was faster than it says has had no queue.
    pace = min(1 / host.speed, (signed - fetched) / max(1, unread))
    own = max(0, record.own_tokens - record.cached_tokens)
    again = max(0, holdable - record.cached_tokens)
    return {
        "load": record.lag,
        "gateway": record.first_asked,
        "detour": record.last_asked - record.first_asked,
        "paths": record.signed - record.last_asked - signed,
        "fetch": fetched,
        "host_queue": signed - fetched - unread * pace,
        "reread_own": own * pace,
        "reread_shared": (again - own) * pace,
        "host_speed": (unread - again) * pace - (record.prompt_tokens - holdable) / MID.speed,
        "showing": record.first_token - record.lag - record.signed,
    }


def breakdown(queries: Iterable[tuple[Record, int]], served: Iterable[Served]) -> dict[str, Any]:
    """`queries` has each with the tokens that a cache could have held. A cause is the longest phase."""
    notes = {(row.seed, row.host): row for row in served}
    timed = [
        (phases_of(record, holdable, note), record.detour)
        for record, holdable in queries
        if record.first_asked >= 0 and (note := notes.get((record.seed, short_id(record.hosts[0]))))
    ]
    timed.sort(key=lambda each: sum(each[0].values()))
    figures: dict[str, Any] = {"queries": len(timed)}
    for band, (low, high) in BANDS.items() if timed else ():
        those = timed[int(low * len(timed)) : ceil(high * len(timed))]
        means = {name: round(fmean(phases[name] for phases, _ in those), 3) for name in those[0][0]}
        causes = Counter(_cause(*each) for each in those)
        figures[band] = {"mean_seconds": means, "causes": dict(causes.most_common())}
    return figures


def _cause(phases: dict[str, float], detour: str) -> str:
    longest = max(phases, key=phases.__getitem__)
    return f"detour:{detour}" if longest == "detour" else longest
