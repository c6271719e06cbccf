"""What nodes may ask of the ledger. Every transaction is one signer's signature over one body.

A `time` in a body is ledger time as the signer knows it. It stops replays: it must lie within
`FRESH_MS` of the newest head, and after the time of the same signer's last accepted body.
"""

from collections.abc import Sequence
from contextlib import suppress
from enum import IntEnum
from functools import lru_cache
from typing import Annotated, cast

from msgspec import Meta

from hearthnet.crypto import bls, signing
from hearthnet.crypto.hashing import digest
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.bulletin import MAX_BLOCKED_TAGS, SLOT_BURST, Tag, TextName, Wish
from hearthnet.ledger.records import Model, Role
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec, Count, Digest, Id, Record, Signature, encode

FRESH_MS = 600_000
# An abstention from every model is under 9 KB, and a full dispute or a model's description less.
MAX_TRANSACTION_BYTES = 9216
MAX_SIDES = 64
MAX_CALLED = 64
# Every epoch's record lists the pool under each model.
MAX_MODELS = 64
MAX_VOUCHED = 64
# Far above any real machine. It keeps a claim from overflowing a weight.
MAX_SPEED = 1_000_000

SealingKey = Annotated[bytes, Meta(min_length=32, max_length=32)]
EncodedInvitation = Annotated[bytes, Meta(max_length=384)]
_Name = Annotated[str, Meta(max_length=260)]


class Application(Record):
    """What a node says of itself. Build one with `for_relay` or `for_host`."""

    role: Role
    operator: Id
    endorsement: Signature
    """The operator's signature on the node's id, so that no one can pose as another's node."""
    address: _Name = ""
    voting_key: Annotated[bytes, Meta(max_length=48)] = b""
    possession: Annotated[bytes, Meta(max_length=96)] = b""
    model: _Name = ""
    speed: Annotated[int, Meta(ge=0, le=MAX_SPEED)] = 0
    invitation: EncodedInvitation = b""
    """An encoded `Invite` or `Redeem` for this node."""

    @classmethod
    def for_relay(
        cls, key: SigningKey, operator: SigningKey, address: str, invitation: bytes = b""
    ) -> "Application":
        voting = bls.VotingKey(key.derive(b"voting"))
        return cls(
            Role.RELAY,
            operator.id,
            operator.sign(_endorsement(key.id)),
            address=address,
            voting_key=voting.public,
            possession=voting.prove_possession(key.id),
            invitation=invitation,
        )

    @classmethod
    def for_host(
        cls, key: SigningKey, operator: SigningKey, model: str, speed: int, invitation: bytes = b""
    ) -> "Application":
        endorsement = operator.sign(_endorsement(key.id))
        return cls(
            Role.HOST,
            operator.id,
            endorsement,
            model=model,
            speed=min(speed, MAX_SPEED),
            invitation=invitation,
        )

    def endorses(self, node_id: bytes) -> bool:
        return _verify(self.operator, _endorsement(node_id), self.endorsement)


class Join(Record, tag=1):
    """A presence with the node's whole application. A listed node uses it to update its record."""

    time: Count
    sealing_key: SealingKey
    application: Application


class Renew(Record, tag=2):
    time: Count
    sealing_key: SealingKey


class Leave(Record, tag=3):
    time: Count


class Invite(Record, tag=4):
    """Makes `invitee` a member. It costs the signer one of its quota, plus the `quota` handed on."""

    invitee: Id
    quota: Count = 0


class Offer(Record, tag=22):
    """Lets the holder of a link's key make one node a member, as an `Invite` would."""

    key: Id
    time: Count
    expires: Count
    quota: Count


class Redeem(Record, tag=23):
    """An offer's key names its node, for which the offer is then kept. A `Join` may carry it."""

    invitee: Id
    offer: bytes
    """The member's encoded `Offer` of that key."""


class Revoke(Record, tag=24):
    """Voids all of the signer's earlier offers."""

    time: Count


class AddModel(Record, tag=1):
    model: Model


class RetireModel(Record, tag=2):
    name: _Name


class GrantQuota(Record, tag=3):
    member: Id
    quota: Annotated[int, Meta(ge=1, le=1 << 20)]


class Shrink(Record, tag=4):
    """Accept that the network has only this many relays, or member hosts. Zero leaves one as it is."""

    relays: Count = 0
    hosts: Count = 0


class Restrict(Record, tag=5):
    invited_only: bool


class Privacy(Record, tag=20):
    private: bool
    replaces: Count = 0
    """The `since` of the gate that it is to replace, so that a vote which comes too late begins no other."""


class Expel(Record, tag=6):
    party: Id
    """An operator, or any of its nodes."""


class AddFounder(Record, tag=7):
    operator: Id


class Exempt(Record, tag=8):
    """Let a founder's tree have a third of the committee, or no longer."""

    founder: Id
    exempt: bool


class Reserve(Record, tag=12):
    """Settle which text a tag of the bulletin has."""

    model: _Name
    tag: Tag
    text: TextName | None
    """If it is empty, none may be listed. None leaves the tag to the members again."""


class BlockTags(Record, tag=16):
    """A `Reserve` of no text for each of these tags, or their release."""

    model: _Name
    tags: Annotated[tuple[Tag, ...], Meta(max_length=MAX_BLOCKED_TAGS)]
    blocked: bool


class SetParameter(Record, tag=13):
    name: _Name
    value: float


class UpgradeTo(Record, tag=31):
    release: _Name
    """It replaces one that the network has yet to switch to. The empty string calls that off."""


Order = (
    AddModel
    | RetireModel
    | GrantQuota
    | Shrink
    | Restrict
    | Privacy
    | Expel
    | AddFounder
    | Exempt
    | Reserve
    | BlockTags
    | SetParameter
    | UpgradeTo
)


class Decree(Record, tag=5):
    """A founder's vote. The order takes effect once over half of the founders have voted for it."""

    time: Count
    order: Order


class Retract(Record, tag=25):
    """Withdraws all of a founder's open votes."""

    time: Count


class Opinion(IntEnum):
    PASS = 1
    FAIL = 2
    """A gross error. A quorum convicts."""
    DOUBT = 3
    """An error that someone else's prompt may have caused. It makes a suspect, and never convicts."""
    PROBE_DOUBT = 4
    """A mild error on the juror's own probe, or throughout an answer. With fails, a quorum suspends."""
    SILENT = 5
    """The host was present but did not answer the juror's own probe. A quorum suspends."""
    ADMIT = 6
    """The host's answer to this epoch's challenge is right. A quorum verifies."""
    BLUNDER = 7
    """One huge error that no mark excuses. It is a doubt, but a quorum suspends a few hosts an epoch."""


class Finding(Record, tag=6):
    epoch: Count
    host: Id
    case: Digest
    """The salted digest of the transcript: the same for every juror that is shown it."""
    opinion: Opinion


class Side(Record):
    juror: Id
    opinion: Opinion
    signature: Signature


class Dispute(Record, tag=8):
    """Jurors' signed findings on one transcript, heard together. Anyone may bring them."""

    epoch: Count
    host: Id
    case: Digest
    sides: Annotated[tuple[Side, ...], Meta(min_length=1, max_length=MAX_SIDES)]

    @classmethod
    def of(cls, findings: Sequence["Transaction"]) -> "Dispute":
        """Bundle up to `MAX_SIDES` findings that share their epoch, host and case."""
        bodies = [cast(Finding, each.body) for each in findings]
        sides = (
            Side(each.signer, body.opinion, each.signature)
            for each, body in zip(findings, bodies, strict=True)
        )
        return cls(bodies[0].epoch, bodies[0].host, bodies[0].case, tuple(sides))

    def finding(self, side: Side) -> Finding:
        return Finding(self.epoch, self.host, self.case, side.opinion)


class Call(Record, tag=10):
    """A door has lost these hosts, by their numbers. Each must renew within a few blocks."""

    time: Count
    hosts: Annotated[tuple[Count, ...], Meta(min_length=1, max_length=MAX_CALLED)]


class Abstain(Record, tag=11):
    """The models that a member can't judge now. It replaces the last such list."""

    time: Count
    models: Annotated[tuple[_Name, ...], Meta(max_length=MAX_MODELS)]


class OnlyJudge(Abstain, tag=29):
    """An abstention that also asks for no queries, until a plain one follows."""


class Vouch(Record, tag=12):
    """A juror's count of the answers that young hosts gave in an epoch. Each pair is a number and a count."""

    epoch: Count
    served: Annotated[tuple[tuple[Count, Count], ...], Meta(min_length=1, max_length=MAX_VOUCHED)]


class Wishes(Record, tag=21):
    """What a member asks of the bulletin."""

    time: Count
    wishes: Annotated[tuple[Wish, ...], Meta(max_length=SLOT_BURST)]


class AddKey(Record, tag=30):
    """The signer holds this key's secret. Of founders' new keys that come at once, the first gets `place`."""

    since: Count
    place: Count
    key: Id


class Prepared(Record, tag=31):
    """The signer is ready for the release that the founders have voted for. An empty one takes that back."""

    time: Count
    release: _Name


Body = (
    Join
    | Renew
    | Leave
    | Invite
    | Decree
    | Finding
    | Dispute
    | Call
    | Abstain
    | OnlyJudge
    | Vouch
    | Wishes
    | Offer
    | Redeem
    | Revoke
    | Retract
    | AddKey
    | Prepared
)


class Transaction(Record):
    signer: Id
    body: Body
    signature: Signature

    @classmethod
    def signed(cls, network: bytes, key: SigningKey, body: Body) -> "Transaction":
        return cls(key.id, body, key.sign(_statement(network, body)))

    def authentic(self, network: bytes) -> bool:
        return _verify(self.signer, _statement(network, self.body), self.signature)


_CODEC: Codec[Transaction] = Codec(Transaction)


def encode_transaction(network: bytes, key: SigningKey, body: Body) -> bytes:
    """Sign `body` and encode it for `Ledger.submit`."""
    return encode(Transaction.signed(network, key, body))


def decode_transaction(data: bytes) -> Transaction:
    """Raises PeerError unless `data` is a transaction's one encoding. The signature is not checked."""
    if len(data) > MAX_TRANSACTION_BYTES:
        raise PeerError("oversized transaction")
    transaction = _CODEC.decode(data)
    if encode(transaction) != data:
        raise PeerError("transaction is not in canonical form")
    return transaction


def well_formed(data: bytes) -> Transaction | None:
    """As `decode_transaction`, where anything else is only passed over."""
    with suppress(PeerError):
        return decode_transaction(data)
    return None


def _statement(network: bytes, body: Body) -> bytes:
    return digest(b"transaction", network, encode(body))


def _endorsement(node_id: bytes) -> bytes:
    return digest(b"endorsement", node_id)


# A relay meets each transaction on arrival and again in a block.
_verify = lru_cache(maxsize=8192)(signing.verify)
