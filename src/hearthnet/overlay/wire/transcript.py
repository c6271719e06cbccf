"""What a host signs. Every frame signs the transcript so far, so any prefix of an answer is evidence."""

from collections.abc import Sequence
from hashlib import sha256

from hearthnet.crypto import signing
from hearthnet.crypto.hashing import digest, u64
from hearthnet.models.engine import Answer, Finish, Token
from hearthnet.models.request import Request
from hearthnet.net.wire import Id, Record, Signature, encode

RULES = 8
"""The rules by which a request becomes a prompt, and an answer is graded. A host signs them with its answer.

Transcripts never expire, so a release that changes those rules raises this. Its jurors then take no older
transcript for evidence, and can't convict a host for an answer that was right when it was given.
"""


class Terms(Record):
    """What an attempt is about. The request names the model and the seed."""

    host: Id
    attempt: Id
    """Random, and new for each attempt."""
    request: Request
    weights: str
    """The digest of the model, so that no answer is judged by weights that later took its name."""


class RunningTranscript:
    """The statement to sign, kept up at a constant cost for each token."""

    def __init__(self, network: bytes, terms: Terms, start: int) -> None:
        self._state = sha256(
            digest(b"transcript under rules", u64(RULES), network, encode(terms), u64(start))
        )

    def extend(self, tokens: Sequence[Token]) -> int:
        """Returns the bytes that the tokens take up."""
        # An array without its header is its items, one after another.
        encoded = encode(tokens)[1 if len(tokens) < 16 else 3 if len(tokens) < 1 << 16 else 5 :]
        self._state.update(encoded)
        return len(encoded)

    def statement(self, prompt_tokens: int, finish: Finish | None, marked: bool) -> bytes:
        facts = prompt_tokens << 8 | marked << 7 | (finish or 0)
        return b"hearthnet frame" + self._state.digest() + u64(facts)


class Transcript(Record):
    """A signed answer, whole or broken off."""

    terms: Terms
    answer: Answer
    signature: Signature

    @classmethod
    def signed(cls, network: bytes, key: signing.SigningKey, terms: Terms, answer: Answer) -> "Transcript":
        return cls(terms, answer, key.sign(_statement(network, terms, answer)))

    def statement(self, network: bytes) -> bytes:
        return _statement(network, self.terms, self.answer)

    def authentic(self, network: bytes) -> bool:
        return signing.verify(self.terms.host, self.statement(network), self.signature)


def _statement(network: bytes, terms: Terms, answer: Answer) -> bytes:
    running = RunningTranscript(network, terms, answer.start)
    running.extend(answer.tokens)
    return running.statement(answer.prompt_tokens, answer.finish, answer.marked)
