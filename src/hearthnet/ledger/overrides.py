"""The parameters that founders may change by a vote. The genesis itself never changes.

No other parameter may join these if it could lengthen a lease or weaken a jury.
"""

from hearthnet.net.wire import Record

# The least and the most of each. A voted `audit_rate` is a floor under the rates that the genesis gives.
BOUNDS = {"admissions": (1, 1024), "audit_rate": (0, 1), "entry_rate": (1, 10_000)}


class Override(Record, tag=22):
    name: str
    value: float
    epoch: int
    """The first in which it holds."""


def fault(name: str, value: float) -> str | None:
    if name not in BOUNDS:
        return f"a vote can change only {', '.join(BOUNDS)}"
    least, most = BOUNDS[name]
    if not least <= value <= most:
        return f"{name} must be from {least} to {most}"
    return "admissions must be a whole number" if name == "admissions" and value % 1 else None


def added(overrides: tuple[Override, ...], new: Override) -> tuple[Override, ...]:
    """Of the parameter's earlier ones, it keeps that which holds until then."""
    earlier = [each for each in overrides if each.name == new.name and each.epoch < new.epoch]
    return *(each for each in overrides if each.name != new.name), *earlier[-1:], new
