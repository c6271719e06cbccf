"""Every wait of the asking side, derived from two measurements: first replies, and entries' echoes."""

from math import inf

from hearthnet.overlay.wire.messages import ANNOUNCE_SECONDS

# The reply time is estimated as TCP's retransmission timeout is (RFC 6298), between these bounds.
SHORTEST_REPLY_SECONDS = 0.6
# An exchange waits twice. That covers four crossings between relays at 2.5 s, the slowest link that opens.
LONGEST_REPLY_SECONDS = 5.0
_GAIN, _DEVIATION_GAIN, _DEVIATIONS = 1 / 8, 1 / 4, 4
# So much of the shortest wait is for unusually long paths.
MARGIN_SECONDS = 0.15
# Replies that take this long on average show that relays are behind.
STRAINED_SECONDS = 0.65
# A door's wait for its host, and the way there and back.
QUICK_SECONDS = 0.85
# A reply has passed through relays this many times, and an echo once.
RELAYINGS = 6
# The slowest that a share is expected to travel beyond its entry.
SHARE_BYTES_A_SECOND = 100_000
# Each token buys the host this long, and it can save up this much.
SECONDS_PER_TOKEN = 0.5
LONGEST_PAUSE_SECONDS = 8.0


class Timing:
    def __init__(self) -> None:
        self._mean, self._deviation = 0.3, 0.075
        self._best_echo = inf
        self._echo_delay = 0.0
        self._silences = 0.0

    @property
    def echo(self) -> float:
        """The round trip to the nearest entry when nothing is queued."""
        return self._best_echo if self._best_echo < inf else 0.0

    @property
    def reply(self) -> float:
        """The seconds in which a live host is heard, from when a small request left."""
        measured = self._mean + _DEVIATIONS * self._deviation
        least = SHORTEST_REPLY_SECONDS + self.echo + RELAYINGS * self._echo_delay
        # One silent host is dead. Several in a row may be later than we wait, and so never be measured.
        backoff: float = 2 ** min(max(0.0, self._silences - 1), 3)
        return min(max(measured, least) * backoff, LONGEST_REPLY_SECONDS)

    @property
    def strained(self) -> bool:
        """Whether relays seem to have a queue that more uploads would lengthen. One late host is no sign."""
        return self._silences > 1 or max(self._mean, RELAYINGS * self._echo_delay) > STRAINED_SECONDS

    def is_quick(self, seconds: float, share_bytes: int) -> bool:
        """Whether a door's word that its host is quiet came as soon as it does when no relay is behind."""
        return seconds < QUICK_SECONDS + self.echo + share_bytes / SHARE_BYTES_A_SECOND

    def reply_to(self, share_bytes: int) -> float:
        return self.reply + share_bytes / SHARE_BYTES_A_SECOND

    def round_trip(self, share_bytes: int) -> float:
        """`reply_to`, less the time for which a host may hold its first frame back."""
        return self.reply_to(share_bytes) - ANNOUNCE_SECONDS

    def usual_trip(self, share_bytes: int) -> float:
        """What a first token is allowed for its way. A late host is only raced, so it needs no margin."""
        return self.round_trip(share_bytes) - MARGIN_SECONDS

    def note_reply(self, seconds: float) -> None:
        error = min(seconds, LONGEST_REPLY_SECONDS) - self._mean
        self._deviation += _DEVIATION_GAIN * (abs(error) - self._deviation)
        self._mean += _GAIN * error
        self._echo_delay /= 2
        self._silences = 0.0

    def note_silence(self, doors_too: bool) -> None:
        """A host went unheard. If its doors did too, that counts as the second in a row."""
        self._silences += 1 + doors_too

    def note_idle_echo(self, seconds: float) -> None:
        self._best_echo = min(self._best_echo, seconds)

    def reset_echo(self, seconds: float) -> None:
        """An echo crossed the link when none of our uploads was on it."""
        self._best_echo, self._echo_delay = seconds, 0.0

    def note_echo(self, seconds: float) -> None:
        """A late echo shows that relays are behind, to a node that has no recent reply to go by."""
        self.note_idle_echo(seconds)
        self._echo_delay = seconds - self._best_echo
