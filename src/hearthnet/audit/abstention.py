"""A juror tells the ledger which models it can't judge, and whether it only judges."""

from collections.abc import Callable, Collection, Sequence
from math import inf

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.roster import Change
from hearthnet.ledger.state.pools import ABSTAIN_GAP_MS
from hearthnet.ledger.state.transactions import Abstain, OnlyJudge, encode_transaction
from hearthnet.ledger.view import Ledger


class Abstention:
    """It says so again until the roster shows what `lacking` and `only_judges` give."""

    def __init__(
        self,
        ledger: Ledger,
        key: SigningKey,
        lacking: Callable[[], Collection[str]],
        only_judges: Callable[[], bool] = lambda: False,
    ) -> None:
        self._ledger = ledger
        self._key = key
        self._lacking = lacking
        self._only_judges = only_judges
        self._signed = -inf
        ledger.watch(self._on_advance)

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        ledger, models, only_judges = self._ledger, tuple(sorted(self._lacking())), self._only_judges()
        node, due = ledger.roster.nodes.get(self._key.id), ledger.time >= self._signed + ABSTAIN_GAP_MS
        if node and (node.abstains, node.only_judges) != (models, only_judges) and due and ledger.leased():
            self._signed = ledger.time
            word = (OnlyJudge if only_judges else Abstain)(ledger.time, models)
            ledger.submit(encode_transaction(ledger.roster.network, self._key, word))
