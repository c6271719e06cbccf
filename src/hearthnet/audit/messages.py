"""What is said to a juror, and what it says back. Each exchange is one private request and one reply."""

from typing import Annotated

from msgspec import Meta
from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.state.transactions import MAX_SIDES, Finding, Opinion, Transaction
from hearthnet.models.outline import Mark
from hearthnet.models.placement import UNPLACED, Placement
from hearthnet.net.wire import Codec, Count, Id, Record
from hearthnet.overlay.wire.history import SentHistories
from hearthnet.overlay.wire.messages import Omitted, Tokens
from hearthnet.overlay.wire.transcript import Terms, Transcript


class Hearing(Record, tag=1):
    """Asks for a finding on a transcript."""

    transcript: Transcript
    epoch: Count
    """Whose jurors are to hear it."""
    salt: Id
    accusation: Transaction | None = None
    """Another juror's fail in this case. It lets the hearing past a flood of the accused host's own."""
    held: bool = False
    """Whether a user waits for the finding."""
    placement: Placement = UNPLACED
    """With a salt, the juror caches the conversation for its next step."""
    omitted: Omitted | None = None
    """What the transcript's request leaves out, since the juror has heard it or can fetch it."""
    padding: bytes = b""
    """Hides the length of a listed text that had to be sent."""
    unlisted: bool = False
    """Whether the host has left the roster, so that a juror who doesn't know it is not merely behind."""

    @property
    def terms(self) -> Terms:
        return self.transcript.terms

    def abridged(self, histories: SentHistories, salt: bytes, listed: tuple[bytes, Mark] | None) -> "Hearing":
        terms, omitted = histories.abridge(self.terms, salt, listed)
        return replace(self, transcript=replace(self.transcript, terms=terms), omitted=omitted)


class Disagreement(Record, tag=2):
    """The findings of a case on which jurors disagreed, for the ledger. A gateway submits nothing itself."""

    findings: Annotated[tuple[Transaction, ...], Meta(min_length=2, max_length=MAX_SIDES)]


class Complaint(Record, tag=3):
    """Says that a host stalled. It proves nothing, and only prompts a probe."""

    host: Id


class Challenge(Record, tag=4):
    """A pending host's answer to its challenge."""

    transcript: Transcript
    epoch: Count


class Ping(Record, tag=5):
    """Shows whether a host is there, and whether it is at work on a transcript."""

    statement: Annotated[bytes, Meta(max_length=64)] = b""
    """What the transcript signs. Only its host, its gateway and its jurors know that."""


class Preview(Record, tag=6):
    """A prompt whose answer the juror is about to hear. It reads that meanwhile, if it is idle."""

    terms: Terms
    placement: Placement
    omitted: Omitted | None = None


class Poll(Record, tag=7):
    """Asks whether the juror would keep a prompt of up to so many tokens waiting. If so, it says `Full`."""

    model: Annotated[str, Meta(max_length=256)]
    tokens: Tokens


class SignedFinding(Record, tag=1):
    finding: Transaction


class NoFinding(Record, tag=2):
    """The juror can't judge this now, or the message called for no finding."""


class AtWork(Record, tag=3):
    """The juror has the transcript that the ping named, and has no finding yet."""


class Forgotten(Record, tag=4):
    """The juror doesn't hold what the hearing left out."""


class Full(Record, tag=5):
    """The juror has too many hearings like this one, and may have room for it later."""


Petition = Hearing | Disagreement | Complaint | Challenge | Ping | Preview | Poll
PETITIONS: Codec[Petition] = Codec(Petition)
Response = SignedFinding | NoFinding | AtWork | Forgotten | Full
REPLIES: Codec[Response] = Codec(Response)
PING = PETITIONS.encode(Ping())
AT_WORK = REPLIES.encode(AtWork())
NO_FINDING = REPLIES.encode(NoFinding())
FORGOTTEN = REPLIES.encode(Forgotten())
FULL = REPLIES.encode(Full())


def case_digest(salt: bytes, statement: bytes) -> bytes:
    """A case's name on the ledger. Without the salt, no guess at the prompt can be tested against it."""
    return digest(b"case", salt, statement)


def opinion_on(network: bytes, signed: Transaction, epoch: int, host: bytes, case: bytes) -> Opinion | None:
    """What `signed` says of this very case, or None if it is forged or about something else.

    Within a case a blunder is a doubt, since it is no ground to unseat whoever disagrees.
    """
    body = signed.body
    # Guard: test_a_gateway_counts_no_finding_but_the_asked_jurors_own_on_this_case
    if not isinstance(body, Finding) or (body.epoch, body.host, body.case) != (epoch, host, case):
        return None
    opinion = Opinion.DOUBT if body.opinion is Opinion.BLUNDER else body.opinion
    # Guard: test_a_gateway_counts_no_finding_but_the_asked_jurors_own_on_this_case
    if opinion not in (Opinion.PASS, Opinion.FAIL, Opinion.DOUBT) or not signed.authentic(network):
        return None
    return opinion
