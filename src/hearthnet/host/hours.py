"""Keeps a host within its owner's hours and daily data."""

import time
from typing import NamedTuple

from hearthnet.node.config import HostConfig, is_within_hours


class Rest(NamedTuple):
    reason: str
    lifted_by: tuple[str, ...]
    """The command that ends it."""
    remedy: str = "It comes back by itself. To lift that limit for good, stop it, and start it with:"


PAUSED = Rest("Paused.", ("resume",), "To serve again:")


def reason_to_rest(config: HostConfig, now: time.struct_time, bytes_today: float) -> Rest | None:
    """Why the host must be off the network at this local time, if it must."""
    if not is_within_hours(config.hours, now.tm_hour * 60 + now.tm_min):
        return Rest(f"Resting, since its hours are {config.hours}.", ("host", "--hours", "00:00-24:00"))
    if 0 < config.daily_gb * 1e9 <= bytes_today:
        reason = f"Resting until midnight, since it has used its {config.daily_gb:g} GB for today."
        return Rest(reason, ("host", "--daily-gb", "0"))
    return None
