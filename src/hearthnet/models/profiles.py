"""The hardware that a stand-in engine imitates."""

from dataclasses import dataclass, replace


@dataclass(frozen=True)
class Profile:
    name: str
    speed: int
    """Prefill tokens a second."""
    stream_speed: int = 40
    """Tokens a second of each stream."""
    streams: int = 16
    cache_tokens: int = 48_000
    paced: bool = True
    saved_tokens: int = 0
    """What the cache holds in main memory, beside `cache_tokens` on the device."""
    copy_speed: int = 40_000
    """Tokens a second, to or from there."""

    def copy_seconds(self, tokens: float) -> float:
        return tokens / self.copy_speed if self.paced else 0.0

    def prefill_seconds(self, tokens: float) -> float:
        return tokens / self.speed if self.paced else 0.0

    def stream_seconds(self, tokens: float) -> float:
        return tokens / self.stream_speed if self.paced else 0.0


SLOW = Profile("slow", 1000)
MID = Profile("mid", 2500)
FAST = Profile("fast", 6000)
INSTANT = Profile("instant", 6000, paced=False)
_WITH_RAM = [replace(each, name=f"{each.name}-ram", saved_tokens=100_000) for each in (SLOW, MID, FAST)]

PROFILES = {profile.name: profile for profile in (SLOW, MID, FAST, INSTANT, *_WITH_RAM)}
