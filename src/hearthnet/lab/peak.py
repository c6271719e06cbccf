"""The peak's proportions, which smaller runs keep: 2,000 queries a second on 3,000 hosts."""

from hearthnet.models.profiles import FAST, MID, PROFILES, SLOW, Profile

QUERIES_PER_HOST = 2000 / 3000
PEAK_USERS = 40_000
USERS_PER_HOST = PEAK_USERS / 3000
COLLUDING = 0.15
LEAVING_AN_HOUR = 0.1

PROFILE_NAMES = ("peak", "peak-ram", *PROFILES)
_HARDWARE = (MID, SLOW, FAST, MID, SLOW, MID, MID, FAST, SLOW, MID)


def host_profile(name: str, index: int) -> Profile:
    """The profile of a network's `index`-th host. "peak" mixes 30% slow, 50% mid and 20% fast hosts."""
    return PROFILES[name.replace("peak", _HARDWARE[index % len(_HARDWARE)].name)]
