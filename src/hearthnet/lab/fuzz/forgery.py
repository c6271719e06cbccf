"""Mutations that carry a valid signature, as a hostile member can make them."""

from collections.abc import Mapping
from random import Random

from msgspec.structs import replace

from hearthnet.audit.messages import PETITIONS, Challenge, Hearing
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.bulletin import Wish
from hearthnet.ledger.consensus.pieces import BODY
from hearthnet.ledger.follow.messages import MESSAGES, Proposal
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state import transactions as tx
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import LEDGER, Codec, encode
from hearthnet.overlay.wire.messages import REQUESTS, Ask
from hearthnet.overlay.wire.transcript import Transcript

_BODY: Codec[tx.Body] = Codec(tx.Body)


def with_signed_transcript(payload: bytes, network: bytes, keys: Mapping[bytes, SigningKey]) -> bytes:
    """If the payload is a petition with a transcript of one of these hosts, have that host sign it again."""
    try:
        request = REQUESTS.decode(payload)
        petition = PETITIONS.decode(request.body) if isinstance(request, Ask) else None
    except PeerError:
        return payload
    if not isinstance(petition, Hearing | Challenge) or petition.transcript.terms.host not in keys:
        return payload
    terms, answer = petition.transcript.terms, petition.transcript.answer
    signed = Transcript.signed(network, keys[terms.host], terms, answer)
    return encode(Ask(PETITIONS.encode(replace(petition, transcript=signed))))


def with_matching_head(message: bytes) -> bytes:
    """If the message proposes a block in one piece, make its head name its body."""
    try:
        proposal = MESSAGES.decode(message) if message[:1] == bytes([LEDGER]) else None
        if not isinstance(proposal, Proposal) or not (parcel := proposal.parcel):
            return message
        head = replace(parcel.head, body=BODY.decode(parcel.data).digest())
    except PeerError:
        return message
    return MESSAGES.encode(replace(proposal, parcel=replace(parcel, head=head, size=len(parcel.data))))


def signed_transaction(body: bytes, network: bytes, key: SigningKey) -> bytes:
    try:
        return tx.encode_transaction(network, key, _BODY.decode(body))
    except PeerError:
        return body


def sample_bodies(roster: Roster, time: int, key: SigningKey, lot: Random) -> list[bytes]:
    """One plausible body of every kind, for `key` to sign."""
    host, epoch, case = lot.choice(roster.hosts()), roster.epoch.number, bytes([lot.randrange(3)]) * 32
    model = roster.models[host.model]
    finding = tx.Finding(epoch, host.id, case, lot.choice(list(tx.Opinion)))
    invitation = tx.encode_transaction(roster.network, key, tx.Invite(key.id, 1))
    bodies: list[tx.Body] = [
        tx.Join(time, case, tx.Application.for_host(key, key, model.name, 1000, invitation)),
        tx.Renew(time, case),
        tx.Leave(time),
        tx.Invite(lot.randbytes(32), 1),
        tx.Decree(time, tx.AddModel(replace(model, name="other"))),
        tx.Decree(time, tx.GrantQuota(host.id, 1)),
        tx.Decree(time, tx.SetParameter("entry_rate", 7.0)),
        tx.Redeem(key.id, tx.encode_transaction(roster.network, key, tx.Offer(key.id, time, time + 1, 0))),
        tx.Offer(host.id, time, time + 1, 0),
        tx.Revoke(time),
        tx.Retract(time),
        tx.AddKey(roster.gate.since, len(roster.gate.offered), case),
        finding,
        tx.Decree(time, tx.Shrink(1, 1)),
        tx.Call(time, (host.number,)),
        tx.Abstain(time, (model.name,)),
        tx.OnlyJudge(time, ()),
        tx.Vouch(max(0, epoch - 1), ((host.number, 1),)),
        tx.Wishes(time, (Wish(b"part", b"text", 1),)),
        tx.Dispute.of([tx.Transaction.signed(roster.network, key, finding)]),
    ]
    return [encode(body) for body in bodies]
