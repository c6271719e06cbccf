"""Tokens as they travel in frames: all of one width, so that a frame's size shows only how many it has."""

from collections.abc import Sequence
from functools import cache, lru_cache
from struct import Struct

from hearthnet.ledger.records import Model
from hearthnet.models.engine import Token
from hearthnet.models.odds import MAX_SURPRISE, Candidate, Odds
from hearthnet.net.runtime import PeerError

_SURPRISE_BYTES = 2
# Fills the room of candidates that a model lacks.
_NO_CANDIDATE = Token(0, b"", b"\xff" * _SURPRISE_BYTES)


class Packing:
    def __init__(self, model: Model, pieces: Sequence[bytes] = (), logprobs: int | None = None) -> None:
        """Given the model's vocabulary, the text is left out. Otherwise each has room for the longest.

        With `logprobs`, a token's surprise follows its fingerprint, and then come so many candidates. Each is
        packed as a token is, with its surprise for a fingerprint.
        """
        self._logprobs = logprobs
        self._fingerprint = model.fingerprint_bytes
        self._tokens = _Fields(model, pieces, self._fingerprint + (logprobs is not None) * _SURPRISE_BYTES)
        self._candidates = _Fields(model, pieces, _SURPRISE_BYTES)
        self.width = self._tokens.width + (logprobs or 0) * self._candidates.width

    def pack(self, tokens: Sequence[Token]) -> bytes:
        if self._logprobs is None:
            return self._tokens.pack(tokens)
        return b"".join([self._pack_with_odds(token, self._logprobs) for token in tokens])

    def unpack(self, packed: bytes) -> list[Token]:
        if len(packed) % (width := self.width):
            raise PeerError("a frame ends inside a token")
        if self._logprobs is None:
            return self._tokens.unpack(packed)
        return [self._unpack_with_odds(packed[at : at + width]) for at in range(0, len(packed), width)]

    def _pack_with_odds(self, token: Token, count: int) -> bytes:
        odds = token.odds or Odds(0, ())
        own = Token(token.id, token.text, token.fingerprint + odds.surprise.to_bytes(_SURPRISE_BYTES))
        top = [Token(each.id, each.text, each.surprise.to_bytes(_SURPRISE_BYTES)) for each in odds.top]
        return self._tokens.pack([own]) + self._candidates.pack(top + [_NO_CANDIDATE] * (count - len(top)))

    def _unpack_with_odds(self, packed: bytes) -> Token:
        [own], size = self._tokens.unpack(packed[: self._tokens.width]), self._fingerprint
        top = tuple(
            Candidate(*_shared(each.id, each.text), _surprise(each.fingerprint))
            for each in self._candidates.unpack(packed[self._tokens.width :])
            if each.fingerprint != _NO_CANDIDATE.fingerprint
        )
        return Token(own.id, own.text, own.fingerprint[:size], Odds(_surprise(own.fingerprint[size:]), top))


class _Fields:
    """A token's id, its text unless that is known, and so many more bytes."""

    def __init__(self, model: Model, pieces: Sequence[bytes], more: int) -> None:
        self._pieces = pieces
        self._longest = model.longest_token
        self._layout = _layout(len(pieces), model.longest_token, more)
        self.width = self._layout.size

    def pack(self, tokens: Sequence[Token]) -> bytes:
        pack = self._layout.pack
        if self._pieces:
            return b"".join([pack(token.id, token.fingerprint) for token in tokens])
        return b"".join([pack(t.id, min(len(t.text), self._longest), t.text, t.fingerprint) for t in tokens])

    def unpack(self, packed: bytes) -> list[Token]:
        fields = self._layout.iter_unpack(packed)
        if not (pieces := self._pieces):
            return [Token(id, text[:length], fingerprint) for id, length, text, fingerprint in fields]
        try:
            return [Token(id, pieces[id], fingerprint) for id, fingerprint in fields]
        except IndexError as error:
            raise PeerError("a token is not in the vocabulary") from error


@lru_cache(1 << 15)
def _shared(id: int, text: bytes) -> tuple[int, bytes]:
    """The same objects as for an earlier candidate. Copies would nearly treble an answer's memory."""
    return id, text


@cache
def _surprise(packed: bytes) -> int:
    """Jurors couldn't decode a transcript with any other, so its host would never be judged."""
    if (surprise := int.from_bytes(packed)) > MAX_SURPRISE:
        raise PeerError("a logprob is no number")
    return surprise


@cache
def _layout(vocabulary: int, longest: int, fingerprint: int) -> Struct:
    if vocabulary:
        return Struct(f">{'H' if vocabulary <= 1 << 16 else 'I'}{fingerprint}s")
    return Struct(f">I{'B' if longest < 256 else 'H'}{longest}s{fingerprint}s")
