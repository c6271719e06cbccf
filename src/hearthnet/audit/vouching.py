"""A juror's word on how much the young hosts that it judges have served, by which their keys age.

A known number of jurors read each answer of a young host, so a juror can tell the whole from its own share.
But a host can bring its jurors answers that no user asked for. So a juror vouches for no more than it has
answered itself: whatever a host makes up, it ages no faster than honest work would age it.
"""

from collections import Counter, defaultdict
from collections.abc import Sequence
from functools import partial

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.jury import bench
from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Change
from hearthnet.ledger.state.ageing import lead_by_age, most_answers, young
from hearthnet.ledger.state.transactions import MAX_VOUCHED, Vouch, encode_transaction
from hearthnet.ledger.thresholds import most_of
from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Runtime, uniform
from hearthnet.overlay.wire.transcript import Transcript

# Jurors spread their word on an epoch over this share of the next, so that it fills no block.
SPREAD_SHARE = 0.5


class Vouching:
    def __init__(self, runtime: Runtime, ledger: Ledger, key: SigningKey) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._key = key
        self._epoch = ledger.roster.epoch.number
        self._answers = 0
        self._passed: defaultdict[bytes, dict[int, float]] = defaultdict(dict)
        """For each young host, the hash of each request whose answer passed, and how many it stands for."""
        ledger.watch(self._on_advance)

    def answered(self) -> None:
        """This juror has finished an answer of its own."""
        self._answers += 1

    def passed(self, epoch: int, host: Node, transcript: Transcript) -> None:
        if epoch == self._epoch and young(host) and transcript.answer.finish:
            roster, requests = self._ledger.roster, self._passed[host.id]
            if len(requests) < most_answers(roster.parameters):
                readers = bench(roster, epoch, host)
                share = min(lead_by_age(host), most_of(len(readers.jurors))) / max(1, len(readers.jurors))
                if not readers.convicts:  # Then one of the jury hears it too.
                    share += (1 - share) / roster.parameters.jury_size
                requests[hash(transcript.terms.request)] = 1 / share

    def _on_advance(self, _: Sequence[Change] | None) -> None:
        roster = self._ledger.roster
        if roster.epoch.number == self._epoch:
            return
        served = Counter[int]()
        for host in filter(None, map(roster.nodes.get, self._passed)):
            served[host.number] = min(int(sum(self._passed[host.id].values())), self._answers)
        if served := +served:
            word = Vouch(self._epoch, tuple(served.most_common(MAX_VOUCHED)))
            delay = SPREAD_SHARE * roster.parameters.epoch_seconds * uniform(self._runtime)
            signed = encode_transaction(roster.network, self._key, word)
            self._runtime.call_later(delay, partial(self._ledger.submit, signed))
        self._epoch, self._answers = roster.epoch.number, 0
        self._passed.clear()
