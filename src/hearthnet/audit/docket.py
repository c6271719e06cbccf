"""The cases that a gateway will file again, because they were failed or ungraded and brought no verdict.

Colluders may have a veto in one epoch's jury, and a host can flood its jurors. So such a case goes to each
later epoch's jury, until one passes or doubts it or the host is banned. A case that is filed again can only
convict. If it could release an answer, waiting would give colluders another draw.
A closure uses up no filing.
"""

from collections.abc import Callable
from dataclasses import dataclass

from hearthnet.audit.scoring import bytes_to_keep
from hearthnet.ledger.jury import in_session
from hearthnet.ledger.records import Standing
from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Runtime, Timer
from hearthnet.overlay.client.exposure import Exposure
from hearthnet.overlay.wire.transcript import Transcript

# Each filing shows the prompt to more jurors, so they can't go on for ever. On the deepest night that is
# served, colluders have a veto in under half of all juries, and in so many running 1 time in 65,000.
MAX_FILINGS = 16
# Memory for the transcripts: 300 ordinary ones. A host whose case finds no room is still on probation.
MAX_BYTES = 16 << 20
# An idle gateway doesn't follow the ledger, so it looks for a new epoch this often.
LOOKS_PER_EPOCH = 10


@dataclass(frozen=True)
class Filing:
    transcript: Transcript
    exposure: Exposure
    epoch: int
    """Whose jury had it last."""
    count: int
    """How many have had it."""
    failed: bool
    """Whether a juror of that one failed it."""


class Docket:
    """It keeps one case for each host, since one wrong answer convicts."""

    def __init__(self, runtime: Runtime, ledger: Ledger, file: Callable[[Filing], object]) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._file = file
        self._filings: dict[bytes, tuple[Filing, int]] = {}
        """By host, each with its bytes."""
        self._timer: Timer | None = None

    def add(self, filing: Filing) -> None:
        host, size = filing.transcript.terms.host, bytes_to_keep(filing.transcript)
        kept, _ = self._filings.get(host, (None, 0))
        if filing.count >= MAX_FILINGS or (kept and kept.failed >= filing.failed):
            return
        if size + sum(taken for other, (_, taken) in self._filings.items() if other != host) <= MAX_BYTES:
            self._filings[host] = filing, size
            self._look_later()

    def _look_later(self) -> None:
        if self._filings and not self._timer:
            seconds = self._ledger.roster.parameters.epoch_seconds / LOOKS_PER_EPOCH
            self._timer = self._runtime.call_later(seconds, self._look)

    def _look(self) -> None:
        self._timer, roster = None, self._ledger.roster
        for host_id, (filing, _) in list(self._filings.items()) if self._ledger.leased() else ():
            host = roster.nodes.get(host_id)
            if not host or host.standing is not Standing.VERIFIED:
                del self._filings[host_id]
            elif filing.epoch < roster.epoch.number and in_session(roster, host.model):
                del self._filings[host_id]
                self._file(filing)
        self._look_later()
