"""A juror's dealings with the ledger: it files what counts against a host, and nothing without a limit."""

from collections import defaultdict
from collections.abc import Sequence

from cachetools import TTLCache

from hearthnet.audit.escalation import contradicts
from hearthnet.audit.messages import Disagreement, opinion_on
from hearthnet.crypto.hashing import u64
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.jury import in_session, jury
from hearthnet.ledger.roster import Change
from hearthnet.ledger.state.transactions import (
    MAX_SIDES,
    Dispute,
    Finding,
    Opinion,
    Transaction,
    encode_transaction,
)
from hearthnet.ledger.view import Ledger
from hearthnet.net.bucket import Bucket
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store
from hearthnet.net.wire import encode

# The rate of disputes and of repeated findings, which anyone can ask for by changing the salt. The first
# finding of a kind against a host always goes.
REPEAT_RATE = 0.5
REPEAT_BURST = 16
# Filings to remember: several epochs', since a juror sits on about as many juries as one has seats.
MAX_FILED = 2048
# Transactions to send again after a restart or a closure. A relay holds no more of one signer's.
MAX_RESENT = 128
# In the store, each is under this, its epoch and a serial. A finding holds only a salted digest of its case.
_SENT = b"clerk/"


class Clerk:
    def __init__(self, runtime: Runtime, ledger: Ledger, key: SigningKey, store: Store) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._key = key
        epoch_seconds = ledger.roster.parameters.epoch_seconds
        self._filed: TTLCache[tuple[int, bytes, Opinion], bool] = TTLCache(
            MAX_FILED, epoch_seconds, runtime.now
        )
        self._disputes: TTLCache[bytes, bool] = TTLCache(MAX_FILED, epoch_seconds, runtime.now)
        self._repeats = Bucket(REPEAT_RATE, REPEAT_BURST, runtime.now())
        self._store = store
        self._in_session: set[str] = set()
        """The models whose juries were in session when it last looked."""
        ledger.watch(self._on_advance)

    def file(self, finding: Finding) -> Transaction:
        """Sign a finding, and see that the ledger gets it if it can change anything."""
        signed = Transaction.signed(self._ledger.roster.network, self._key, finding)
        # A pass changes nothing, unless a disagreement shows that it contradicts a fail.
        if finding.opinion is not Opinion.PASS and (
            self._is_first(finding) or self._repeats.take(1, self._runtime.now())
        ):
            self._submit(finding.epoch, encode(signed))
        return signed

    def forward(self, disagreement: Disagreement) -> None:
        """Submit the findings of a disputed case, if they prove that the jury contradicts a juror."""
        roster = self._ledger.roster
        first = disagreement.findings[0].body
        if not isinstance(first, Finding) or first.case in self._disputes or first.host not in roster.nodes:
            return
        its_jury = jury(roster, first.epoch, roster.nodes[first.host])
        if not its_jury.includes(self._key.id):
            return
        by_signer = {signed.signer: signed for signed in disagreement.findings}
        sides: defaultdict[Opinion | None, list[Transaction]] = defaultdict(list)
        for juror in its_jury.jurors:
            if signed := by_signer.get(juror.id):
                sides[opinion_on(roster.network, signed, first.epoch, first.host, first.case)].append(signed)
        passes, fails = sides[Opinion.PASS], sides[Opinion.FAIL]
        if not contradicts(its_jury, len(passes), len(fails)) or not self._repeats.take(
            1, self._runtime.now()
        ):
            return
        self._disputes[first.case] = True
        dispute = Dispute.of([*fails, *passes][:MAX_SIDES])
        self._submit(first.epoch, encode_transaction(roster.network, self._key, dispute))

    def _submit(self, epoch: int, transaction: bytes) -> None:
        sent = self._sent()
        serial = max((int.from_bytes(key[-8:]) + 1 for key, _ in sent), default=0)
        oldest: dict[bytes, bytes | None] = {key: None for key, _ in sent[: 1 - MAX_RESENT]}
        self._store.write(oldest | {_SENT + u64(epoch) + u64(serial): transaction})
        self._ledger.submit(transaction)

    def _sent(self, first_epoch: int = 0) -> list[tuple[bytes, bytes]]:
        return self._store.scan(_SENT + u64(first_epoch), _SENT + b"\xff", MAX_RESENT)

    def _on_advance(self, _: Sequence[Change] | None) -> None:
        """Resend the last findings when a jury is back in session. A juror can't see which got in before."""
        if not self._in_session and not self._ledger.leased():
            return  # After a start, the roster may be from before the closure.
        roster = self._ledger.roster
        sitting = {model for model in roster.models if in_session(roster, model)}
        reopened, self._in_session = sitting - self._in_session, sitting
        for _key, transaction in self._sent(min(roster.epochs)) if reopened else ():
            self._ledger.submit(transaction)

    def _is_first(self, finding: Finding) -> bool:
        kind = (finding.epoch, finding.host, finding.opinion)
        if kind in self._filed:
            return False
        self._filed[kind] = True
        return True
