"""What a Byzantine relay sends in place of an honest reply, without any other seat's key."""

from msgspec.structs import replace

from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow.blocks import Certificate, Commit, Effects, Head, Kind, Step, changes_digest
from hearthnet.ledger.follow.messages import Blocks, Heads, Message, Piece, Verdicts, Vote
from hearthnet.ledger.records import Standing, Verdict
from hearthnet.ledger.roster import Judged
from hearthnet.net.wire import encode

_PARDON = encode([Judged(Verdict(1, bytes(32), Standing.VERIFIED, 1000, 0, "forged"))])


def forge(liar: Replica, message: Message) -> Message:
    match message:
        case Heads(steps):
            head = replace(steps[0].head, changes=changes_digest(_PARDON))
            return Heads((Step(head, _PARDON),), _certify_alone(liar, head), more=False)
        case Blocks((Commit(head, Effects() as effects, proof), *_)) if head.height % 2:
            return Blocks((Commit(head, replace(effects, changes=_PARDON), proof),))
        case Blocks(commits):
            head = replace(commits[0].head, time=commits[0].head.time + 1)
            return Blocks((Commit(head, commits[0].content, _certify_alone(liar, head)),))
        case Verdicts(_, verdicts):
            return replace(message, verdicts=(replace(verdicts[0], reputation=1000), *verdicts[1:]))
        case Piece():
            return replace(message, data=message.data[::-1])
        case Vote():
            return replace(message, signature=bytes(len(message.signature)))
    return message


def _certify_alone(liar: Replica, head: Head) -> Certificate:
    """A certificate that claims every seat, with one signature."""
    committee = liar.committee
    signature = liar.voter.signer.sign(committee.statement(head.height, 0, Kind.FINALIZE, head.digest()))
    everyone = committee.bitmap(range(len(committee.keys)))
    return Certificate(0, Kind.FINALIZE, head.digest(), everyone, signature)
