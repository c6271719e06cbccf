"""Which answers a gateway has audited. It draws after the answer is signed, so no host can foresee it."""

import re
import zlib
from collections import deque
from collections.abc import Sequence

from hearthnet.ledger.jury import MEMBER_RATE, UNINVITED_RATE, audit_rate
from hearthnet.ledger.records import Node, Standing
from hearthnet.ledger.roster import Change, Judged
from hearthnet.ledger.view import Ledger
from hearthnet.models.ending import ending_is_valid
from hearthnet.models.engine import Answer, Token
from hearthnet.net.runtime import Runtime, uniform
from hearthnet.overlay.wire.transcript import Transcript

# The least audit rate during an alarm, which begins when this share of the nodes is dropped within so many
# seconds. Hosts may be turning at once, and those with little traffic would otherwise not be caught soon.
ALARM_RATE = 0.10
ALARM_SECONDS = 300
ALARM_SHARE = 0.01
ALARM_MIN_DROPS = 3
# Cheats are taken to be cycling through keys once uninvited hosts are convicted at this share of the members
# within that time. Fewer fail under 1 query in 200.
CYCLING_SHARE = 0.1

assert MEMBER_RATE < ALARM_RATE <= UNINVITED_RATE

# Text that deflates to less is a loop. Prose gives a half, code a quarter, a loop a twentieth.
_LOOP_RATIO = 0.12
_LOOP_MIN_BYTES = 200
_NOISE_SHARE = 0.05
_NOISE = re.compile("[\x00-\x08\x0e-\x1a\ufffd]")
_SAMPLE_BYTES = 4096


class _Wave:
    """It lasts ALARM_SECONDS from when there have been convictions of a `share` of the nodes in so long."""

    def __init__(self, share: float) -> None:
        self.until = 0
        self._share = share
        self._times: deque[int] = deque()

    def add(self, time: int, nodes: int) -> None:
        self._times.append(time)
        while self._times[0] < time - ALARM_SECONDS * 1000:
            self._times.popleft()
        if len(self._times) >= max(ALARM_MIN_DROPS, self._share * nodes):
            self.until = time + ALARM_SECONDS * 1000


class Lottery:
    def __init__(self, runtime: Runtime, ledger: Ledger) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._alarm, self._cycling = _Wave(ALARM_SHARE), _Wave(CYCLING_SHARE)
        ledger.watch(self._count_convictions)

    @property
    def keys_are_cycling(self) -> bool:
        """Whether a new key is now likely to be a convicted cheat's."""
        return self._ledger.time < self._cycling.until

    def rate(self, host: Node) -> float:
        return max(self._own_rate(host), self._ledger.roster.parameter("audit_rate"))

    def draws(self, host: Node, transcript: Transcript, cancelled: bool) -> bool:
        """`cancelled` says that the user broke the answer off, which is nothing against the host."""
        return uniform(self._runtime) < (1.0 if self._is_odd(transcript, cancelled) else self.rate(host))

    def is_routine(self, host: Node, transcript: Transcript, cancelled: bool) -> bool:
        """Whether nothing speaks against the host or its answer. A rate that all hosts have does not."""
        usual = self._own_rate(host) <= (self._ledger.roster.parameters.audit_rate or MEMBER_RATE)
        return usual and host.member and not host.suspect and not self._is_odd(transcript, cancelled)

    def _own_rate(self, host: Node) -> float:
        """Without the floor that founders may have voted."""
        roster, time = self._ledger.roster, self._ledger.time
        rate = audit_rate(roster, host, time)
        alarmed = time < self._alarm.until and roster.parameters.audit_rate is None
        return max(rate, ALARM_RATE * alarmed)

    def _is_odd(self, transcript: Transcript, cancelled: bool) -> bool:
        request, answer = transcript.terms.request, transcript.answer
        model = self._ledger.roster.models.get(request.model)
        if answer.finish is None:
            odd = not cancelled
        else:
            odd = model is not None and not ending_is_valid(model, request, answer)
        return odd or looks_like_junk(answer)

    def _count_convictions(self, changes: Sequence[Change] | None) -> None:
        roster = self._ledger.roster
        for verdict in (change.verdict for change in changes or () if isinstance(change, Judged)):
            host = roster.nodes.get(verdict.host)
            # Other identities are free, so anyone could raise the alarm by having a few convicted.
            if host and host.member and verdict.standing is Standing.DROPPED:
                self._alarm.add(verdict.time, len(roster.nodes))
            elif host and not host.member and verdict.discredits:
                self._cycling.add(verdict.time, roster.present)


def looks_like_junk(answer: Answer) -> bool:
    """Whether the text loops or isn't text. A wrong guess costs one audit and harms no one."""
    sample = _tail(answer.tokens[answer.start :])
    if len(sample) >= _LOOP_MIN_BYTES and len(zlib.compress(sample, 1)) < _LOOP_RATIO * len(sample):
        return True
    # Either end of the sample may cut a character, which leaves up to four replacement marks.
    return len(_NOISE.findall(sample.decode(errors="replace"))) > 4 + _NOISE_SHARE * len(sample)


def _tail(tokens: Sequence[Token]) -> bytes:
    return b"".join([token.text for token in tokens[-_SAMPLE_BYTES // 4 :]])[-_SAMPLE_BYTES:]
