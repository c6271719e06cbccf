"""Keeps a host within its owner's hours and daily data, and out of other programs' way."""

import time
from typing import NamedTuple

from hearthnet.node.config import HostConfig, is_within_hours


class Rest(NamedTuple):
    reason: str
    lifted_by: tuple[str, ...]
    """The command that ends it."""
    remedy: str = "It comes back by itself. To lift that limit for good, stop it, and start it with:"
    judges: bool = False
    """Whether the host stays on as a juror."""


PAUSED = Rest("Paused.", ("resume",), "To serve again:")
GIVING_WAY = Rest("Resting, since other programs keep this machine busy.", ("host", "--no-give-way"))


def reason_to_rest(
    config: HostConfig, now: time.struct_time, bytes_today: float, busy: bool = False
) -> Rest | None:
    """Why the host must take no queries at this local time, if it must. Others may keep its machine busy."""
    if 0 < config.daily_gb * 1e9 <= bytes_today:
        reason = f"Resting until midnight, since it has used its {config.daily_gb:g} GB for today."
        return Rest(reason, ("host", "--daily-gb", "0"))
    if busy:
        return GIVING_WAY
    if is_within_hours(config.hours, now.tm_hour * 60 + now.tm_min):
        return None
    reason = f"{'Only judging' if config.keep_judging else 'Resting'}, since its hours are {config.hours}."
    return Rest(reason, ("host", "--hours", "00:00-24:00"), judges=config.keep_judging)
