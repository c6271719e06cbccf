"""A gateway's record of who has read and carried each conversation, and how a prompt finds its own.

A conversation is filed under each of its prompts as that arrives, so nothing that becomes of the answer can
hide a reader. A later prompt belongs to the conversation of the longest filed prompt that it begins with.
Failing that, a single message finds it, since clients rewrite what came before. Answers tell apart
conversations that have such a prompt or message in common, and a long one finds its own behind any message.

That is a guess, as an edit can look like a new prompt. So each long text has a record too, which every prompt
that has or quotes it shares, in any role. That joins no conversations.

Nothing is dropped early without a trace. A hash keeps the `former_readers` of the conversations that it no
longer names, and any other loss opens a gap, in which every unknown turn is in doubt.

The store gets no text, but only short hashes under the gateway's secret. See journal/who-has-read.md.
"""

from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from functools import lru_cache, partial
from hashlib import blake2s
from itertools import count
from math import ceil, inf
from typing import NamedTuple

from cachetools import LRUCache
from msgspec import Struct

from hearthnet.crypto.hashing import digest
from hearthnet.crypto.signing import SigningKey
from hearthnet.net.runtime import Runtime
from hearthnet.net.store import Store
from hearthnet.net.table import Table
from hearthnet.net.wire import Codec, encode
from hearthnet.overlay.client.dates import Dates
from hearthnet.overlay.client.forms import forms_of
from hearthnet.overlay.client.pieces import (
    HASH_BYTES,
    QUOTED_PIECES,
    Cut,
    Pieces,
    Samples,
    cut_up,
    sample_of,
    split,
)
from hearthnet.overlay.client.tally import TEMPLATE_USES, Tally

KEPT_SECONDS = 7 * 86_400
# Dates are rounded up to this, so that the disk says little of when its owner asked.
GRID_SECONDS = 3600
# A client sends a failed prompt again within this long. Later, it is a text that was merely repeated.
RETRY_SECONDS = 60
# The same, from its arrival, for a prompt whose ending the gateway never saw.
OPEN_SECONDS = 600
# A turn has about seven hashes, and a conversation one more.
MAX_HASHES = 327_680
# A hash that many conversations have, such as that of "Go on", names only the latest.
MAX_SHARERS = 16
# A message of fewer characters, such as a label or a greeting, may well be in a new prompt too.
TELLING_LENGTH = 64
# A raw text with no more than this share of new pieces is an edit, however many like it there have been.
EDITED_SHARE = 1 / 3
# Two texts only have a passage in common, unless it is this share of one of them.
QUOTED_SHARE = 0.6
# A text of fewer characters is one passage. A small edit may spoil most of its sample.
PASSAGE_LENGTH = 1000
# A date that gains this much on the gateway's own timer may mean that it was resumed from a snapshot.
LEAP_SECONDS = 10
# So many texts need not be cut up again. A long one takes 100 to 400 kB.
RECENT_CUTS = 32
# So many sets of operators are remembered, for equal ones to share.
SHARED_SETS = 8192

_HASHES: Codec[tuple[int, tuple[bytes, ...]]] = Codec(tuple[int, tuple[bytes, ...]])
_GAP = b"register/gap"
_LOST = b"lost"


class Turn(NamedTuple):
    """The hashes of one message that is not the assistant's."""

    prompt: bytes
    """Of all messages up to this one."""
    message: bytes
    answer: bytes = b""
    """Of the assistant's message that follows it, if one does."""
    telling: bool = False
    """Whether that message is too long for a label."""
    system: bool = False


class Text(NamedTuple):
    """A long message or answer."""

    hash: bytes
    words: str = ""
    system: bool = False
    raw: bool = False
    answer: bool = False


class Trail(NamedTuple):
    """The hashes of a prompt's messages. Its model, tools and options may change within a conversation."""

    whole: bytes = b""
    opening: bytes = b""
    """What it has in common with its repeats."""
    turns: tuple[Turn, ...] = ()
    leading: tuple[bytes, ...] = ()
    """Its messages since the last answer, but for the last of them. A client may keep only one of these."""
    texts: tuple[Text, ...] = ()
    beginnings: tuple[bytes, ...] = ()
    """Of a raw text. It is filed under the last, and those that it goes on from under others."""


@lru_cache(SHARED_SETS)
def _shared(operators: frozenset[bytes]) -> frozenset[bytes]:
    return operators


class Sides(Struct, eq=False, gc=False, omit_defaults=True):
    """The operators who have had a part in one conversation, or one text.

    Records share their sets, since the garbage collector stops the gateway while it looks at each set.
    """

    id: bytes = b""
    readers: frozenset[bytes] = frozenset()
    carriers: frozenset[bytes] = frozenset()
    incomplete: bool = False
    """Whether it has turns whose record may have been lost."""
    draws: int = 0
    """How often its jurors have been drawn. They share its odds of a forgery."""
    foreign: bool = False
    """Whether it has a long answer of which there was no record, so that anyone may have read that."""
    doors: frozenset[bytes] = frozenset()
    """Those of its trusted jurors, who have seen what may be the user's address."""
    uses: int = 0
    """Of a text: how many conversations began with it, or other texts quoted it."""
    system: bool = False
    """Whether that text is a system prompt."""
    sample: bytes = b""
    """Its whole sample, with the pieces that earlier texts had. Without one, any quote of it binds."""
    length: int = 0
    neighbours: frozenset[bytes] = frozenset()
    """The records of the earlier texts with which it only has a passage in common."""
    reordered: frozenset[bytes] = frozenset()
    """Its filed pieces that lie across a template's lines, whose order varies."""
    templates: frozenset[bytes] = frozenset()
    """Those of the templates that it quotes."""
    wrappers: frozenset[bytes] = frozenset()
    """Those of the templates that later texts have put all of it in."""
    fields: frozenset[bytes] = frozenset()
    """Those of the texts that it was the first to put in its template. That is no use of them."""

    def __post_init__(self) -> None:
        self.readers, self.carriers = _shared(self.readers), _shared(self.carriers)

    def add(self, readers: Set[bytes] = frozenset(), carriers: Set[bytes] = frozenset()) -> bool:
        """Returns whether any of them is new."""
        if readers <= self.readers and carriers <= self.carriers:
            return False
        self.readers, self.carriers = _shared(self.readers | readers), _shared(self.carriers | carriers)
        return True

    def take_on(self, other: "Sides") -> bool:
        return self.add(other.readers, other.carriers)


_SIDES: Codec[tuple[int, Sides]] = Codec(tuple[int, Sides])


class Register:
    def __init__(self, runtime: Runtime, store: Store, key: SigningKey, used_before: bool) -> None:
        """If the gateway was `used_before`, an empty store is one that was lost."""
        self.on_write: Callable[[], object] = lambda: None
        self.dates = Dates(runtime.wall, runtime.wall)
        self._wall = runtime.wall
        self.store = store
        self._secret = key.derive(b"register")
        self._keyed = blake2s(key=self._secret, digest_size=HASH_BYTES)
        self._now = runtime.now
        self._date_at_zero = runtime.wall() - runtime.now()
        self._resumed = runtime.now() if used_before or store.get(_GAP) else -inf
        """When it last started or woke. Nothing would show if that was from an old snapshot."""
        self._awaits_entries = False
        self._serials = count()
        self._hashes = Table(
            runtime, store, b"register/hash", _HASHES, MAX_HASHES, self._note_gap, self._date
        )
        self._sides = Table(
            runtime, store, b"register/sides", _SIDES, MAX_HASHES // 2, self._note_gap, self._date
        )
        tally = Tally(runtime, store, self._hash, self._date)
        self._samples = Samples(runtime, store, tally, self._note_gap, self._date)
        self._cuts: LRUCache[bytes, Cut] = LRUCache(RECENT_CUTS)
        self._unanswered = Table(runtime, store, b"register/open", _HASHES, MAX_HASHES // 4)
        gap = store.get(_GAP)
        self._gap_ends = int.from_bytes(gap) if gap else self._expiry if used_before else 0
        self._save_gap()
        store.watch_loss(self._save_gap)

    def new(self) -> Sides:
        return Sides(digest(b"conversation", self._secret, encode((self._wall(), next(self._serials))))[:8])

    def continued(self, trail: Trail) -> list[Sides]:
        """The conversations that this prompt may be a later turn of."""
        turns = trail.turns
        # A prompt that ends in the assistant's words goes on from an answer, unless it began a conversation.
        if turns and (not turns[-1].answer or self.repeated(trail)):
            turns = turns[:-1]
        by_prompt = (self._find_turn(turn.prompt, turn.answer) for turn in reversed(turns))
        by_message = (self._find_turn(turn.message, turn.answer) for turn in reversed(turns))
        exact: list[Sides] = next(filter(None, by_prompt), [])
        rarest: list[Sides] = min(filter(None, by_message), key=len, default=[])
        by_leading = (self._find(self._hashes, b"leading", turn.message) for turn in turns if turn.answer)
        moved: list[Sides] = min(filter(None, by_leading), key=len, default=[])
        if not (found := (exact if set(exact) & set(rarest) else exact + rarest) + moved):
            return []
        # Guard: test_no_number_of_greetings_hides_the_carrier_of_a_question_that_is_sent_again
        # Without it: return found
        return list(dict.fromkeys((*found, *self._crowded_out(trail))))

    def repeated(self, trail: Trail) -> list[Sides]:
        """The conversation that began with the same prompt, if there is one."""
        return self._find(self._hashes, b"opening", trail.opening)

    def retried(self, trail: Trail) -> list[Sides]:
        """The same, if that prompt is still open, or has just failed."""
        return self._find(self._unanswered, trail.whole)

    def has_text(self, text: Text) -> bool:
        return bool(self._hashes.get(self._key(b"text", text.hash)))

    def text(self, text: Text) -> list[Sides]:
        """Its own record, which is made on first need, and then those of the earlier texts that it quotes."""
        ids, until = self._hashes.get(key := self._key(b"text", text.hash)), self._expiry
        if not ids or not self._sides.get(ids[0]):
            self._hashes.put(key, ids := self._file_text(text), until)
        self._hashes.renew(key, until)
        for each in ids:
            self._sides.renew(each, until)
            self._samples.renew(each, until)
        return list(filter(None, map(self._sides.get, ids)))

    def count_pieces(self, texts: Iterable[Text], counted: set[int]) -> None:
        """Count a use of each of their pieces that is not yet among the `counted`, and add it to those."""
        for text in texts:
            self._samples.count(self._cuts.get(text.hash) or self._cut(text), counted, self._expiry)

    def beginnings(self, trail: Trail) -> list[Sides]:
        """The records of a raw text's own beginning, and of those that it goes on from."""
        texts = [Text(each) for each in trail.beginnings]
        return [self.text(text)[0] for text in texts if text is texts[-1] or self.has_text(text)]

    def former_readers(self, trail: Trail) -> set[bytes]:
        """Those of the conversations that its earlier turns would have found, but for newer ones."""
        earlier = [turn for turn in trail.turns if turn.answer or turn is not trail.turns[-1]]
        earlier = [turn for turn in earlier if not self._is_placeholder(turn)]
        asked = [(turn.prompt, turn.answer) for turn in earlier]
        if earlier and not self._find(self._hashes, earlier[-1].prompt):
            asked.append((earlier[-1].message, earlier[-1].answer))
        keys = (key if self._hashes.get(key := self._key(*each)) else self._key(each[0]) for each in asked)
        return {reader for sides in filter(None, map(self._sides.get, keys)) for reader in sides.readers}

    def is_foreign(self, turn: Turn) -> bool:
        """Whether it has a long answer, and nothing says that it passed through here."""
        return turn.telling and not any(
            self._find(self._hashes, each) for each in (turn.message, turn.answer)
        )

    def may_have_missed(self, turn: Turn) -> bool:
        """Whether it is unknown, and could have been sent after a snapshot that the gateway now runs from."""
        before, self._date_at_zero = self._date_at_zero, self.dates.latest() - self._now()
        if self._date_at_zero > before + LEAP_SECONDS:
            self._resumed = self._now()
        return self._now() < self._resumed + KEPT_SECONDS and not self._find(self._hashes, turn.prompt)

    def has_answered(self, turn: Turn) -> bool:
        return bool(turn.answer and self._find(self._hashes, turn.message, turn.answer))

    def may_have_lost(self, trail: Trail) -> bool:
        """Whether records are missing, and could be of this prompt's turns."""
        answered = (turn for turn in trail.turns if turn.answer)
        return self._date() < self._gap_ends and not all(map(self.has_answered, answered))

    def note_entries(self, operators: set[bytes], final: bool) -> None:
        """Those of the first start after a loss stand in for the carriers of all that was lost."""
        if self._date() < self._gap_ends and (self._awaits_entries or not self._sides.get(_LOST)):
            self._sides.put(_LOST, Sides(_LOST, carriers=frozenset(operators)), self._gap_ends)
            self._awaits_entries = not final

    @property
    def entries_at_loss(self) -> frozenset[bytes]:
        return (self._sides.get(_LOST) or Sides()).carriers

    def save(self, sides: Sides) -> None:
        self._sides.put(sides.id, sides, self._expiry)
        self.on_write()

    def distrust(self) -> None:
        """The last run's latest records never reached the store, so any conversation may lack some."""
        self._note_gap(self._expiry)
        for key, sides, until in self._sides.rows():
            sides.incomplete = True
            self._sides.put(key, sides, until)

    def file(self, trail: Trail, conversations: Sequence[Sides], answer: bytes = b"") -> None:
        for sides in conversations:
            self.save(sides)
        for turn in trail.turns[-1:]:
            self._add(self._key(turn.prompt, answer), conversations)
            self._add(self._key(turn.message, answer), conversations)
        for message in () if answer else trail.leading:
            self._add(self._key(b"leading", message), conversations)

    def file_answer(self, answer: bytes, conversations: Sequence[Sides]) -> None:
        self._add(self._key(answer), conversations)

    def renew_root(self, trail: Trail, conversations: Sequence[Sides]) -> None:
        """A branch may leave from a turn that has expired, so the first prompt lasts as long as the last."""
        keys = (self._key(turn.prompt) for turn in trail.turns if not self._is_placeholder(turn))
        if root := next(filter(self._hashes.get, keys), None):
            self._add(root, conversations[:MAX_SHARERS])

    def file_opening(self, trail: Trail, sides: Sides) -> None:
        self._hashes.put(self._key(b"opening", trail.opening), (sides.id,), self._expiry)

    def expect_retry(self, trail: Trail, sides: Sides, seconds: int) -> None:
        self._unanswered.put(self._key(trail.whole), (sides.id,), ceil(self._wall()) + seconds)

    def expect_no_retry(self, trail: Trail) -> None:
        self._unanswered.delete(self._key(trail.whole))

    @property
    def _expiry(self) -> int:
        return ceil((self.dates.latest() + KEPT_SECONDS) / GRID_SECONDS) * GRID_SECONDS

    def _date(self) -> float:
        return self.dates.earliest()

    def _key(self, *parts: bytes) -> bytes:
        return self._hash(b"".join(parts))

    def _hash(self, data: bytes) -> bytes:
        state = self._keyed.copy()
        state.update(data)
        return state.digest()

    def _find(self, table: Table[tuple[bytes, ...]], *parts: bytes) -> list[Sides]:
        return list(filter(None, map(self._sides.get, table.get(self._key(*parts)) or ())))

    def _find_turn(self, asked: bytes, answer: bytes) -> list[Sides]:
        find = partial(self._find, self._hashes)
        return (answer and (find(asked, answer) or find(answer))) or find(asked)

    def _is_placeholder(self, turn: Turn) -> bool:
        """Whether its long answer was given here to another message."""
        return turn.telling and not self.has_answered(turn) and bool(self._find(self._hashes, turn.answer))

    def _cut(self, text: Text) -> Cut:
        cut = cut_up(text.words, self._hash)
        if text.words:
            self._cuts[text.hash] = cut
        return cut

    def _file_text(self, text: Text) -> tuple[bytes, ...]:
        own, pieces = self.new(), (cut := self._cut(text)).pieces
        own.system, quoted = text.system, self._samples.quoted(pieces)
        sample = sample_of(pieces)
        if len(text.words) >= PASSAGE_LENGTH and not text.answer:
            own.sample, own.length = b"".join(sample), len(text.words)
        new_share = self._samples.file(own.id, cut, quoted, self._expiry, text.raw)
        edited = text.raw and new_share <= EDITED_SHARE
        earlier = list(filter(None, map(self._sides.get, quoted)))
        by_chance = self._quoted_by_chance(own, text, cut, earlier)
        for sides in earlier:
            partly_template = sides.uses >= TEMPLATE_USES and not sides.system
            if not edited and (
                sides in by_chance or self._is_neighbour(sides, pieces, sample, len(text.words))
            ):
                own.neighbours |= {sides.id}
            elif edited or (partly_template and quoted[sides.id] >= QUOTED_PIECES):
                own.take_on(sides)
        self._note_fields(own, pieces, earlier)
        originals = self._file_forms(own, text.words) if text.raw else []
        self.save(own)
        return own.id, *quoted, *(each for each in originals if each not in quoted)

    def _quoted_by_chance(self, own: Sides, text: Text, cut: Cut, earlier: list[Sides]) -> list[Sides]:
        """Those that only had a few of a template's lines in the same order, as shuffled labels will."""
        length = len(text.words)
        if across := self._samples.reordered(text.words, cut):
            own.reordered = frozenset(across)
            own.length = length
        if not (reordered := own.reordered.union(*(each.reordered for each in earlier))):
            return []
        quoted = self._samples.quoted(cut.pieces.keys() - reordered)
        return [
            each
            for each in earlier
            if each.id not in quoted
            and self._samples.share_in(each.id, cut.pieces) * max(1, each.length / length) < QUOTED_SHARE
        ]

    def _note_fields(self, own: Sides, pieces: Pieces, earlier: list[Sides]) -> None:
        """A client puts each chat in its templates for a title or tags, which must not make the chat one."""
        if templates := frozenset(each.id for each in earlier if each.uses >= TEMPLATE_USES):
            own.templates = templates
        for sides in (each for each in earlier if each.uses < TEMPLATE_USES):
            if self._samples.share_in(sides.id, pieces) < 1 or set(split(sides.sample)) - pieces.keys():
                continue
            if sides.templates < own.templates and not own.templates <= sides.wrappers:
                own.fields |= {sides.id}
                sides.wrappers |= own.templates
                self.save(sides)

    def _is_neighbour(self, earlier: Sides, pieces: Pieces, sample: list[bytes], length: int) -> bool:
        if not (theirs := split(earlier.sample)):
            return False
        of_earlier = sum(piece in pieces for piece in theirs) / len(theirs)
        of_this = max(of_earlier * earlier.length / length, self._samples.share_from(earlier.id, sample))
        return max(of_earlier, of_this) < QUOTED_SHARE

    def _file_forms(self, own: Sides, words: str) -> list[bytes]:
        """Returns the records of the short raw texts that this is an edit of. It takes on their sides."""
        forms, shared = forms_of(words, self._samples.has_room)
        found = [form for form in shared if self._samples.has(self._hash(b"\0" + form))]
        originals = list(self._samples.quoted(self._hash_forms(found)))
        self._samples.add(own.id, self._hash_forms(forms), self._expiry)
        for sides in filter(None, map(self._sides.get, originals)):
            own.take_on(sides)
        return originals

    def _hash_forms(self, forms: list[bytes]) -> list[bytes]:
        """Each has as many hashes as make a quote, since one may collide."""
        return [self._hash(bytes([number]) + form) for form in forms for number in range(QUOTED_PIECES)]

    def _crowded_out(self, trail: Trail) -> Iterator[Sides]:
        """The conversations that have more of this prompt than its opening, which names only the latest.

        A last message may be anyone's, so it counts only for those that sent the prompt before it too.
        Each repeat of a prompt is recorded in its oldest conversations, so those stand for the rest.
        """
        *earlier, last = trail.turns
        alike = [each for turn in earlier[-1:] for each in self._find(self._hashes, turn.prompt)]
        yield from self._find_turn(last.prompt, last.answer)[-MAX_SHARERS:]
        yield from (each for each in self._find_turn(last.message, last.answer) if each in alike)

    def _add(self, key: bytes, conversations: Iterable[Sides]) -> None:
        ours = [sides.id for sides in conversations]
        sharers = tuple(dict.fromkeys((*ours, *(self._hashes.get(key) or ()))))
        room = max(MAX_SHARERS, len(ours))
        self._hashes.put(key, sharers[:room], self._expiry)
        self._keep_readers(key, sharers[room:])

    def _keep_readers(self, key: bytes, dropped: Sequence[bytes]) -> None:
        """In one record for each hash, which has that as its id, and lasts as long."""
        if dropped:
            records = filter(None, map(self._sides.get, (key, *dropped)))
            self.save(Sides(key, frozenset(reader for sides in records for reader in sides.readers)))
        self._sides.renew(key, self._expiry)

    def _note_gap(self, until: int) -> None:
        if until > self._gap_ends:
            self._gap_ends = until
            self._save_gap()

    def _save_gap(self) -> None:
        self.store.write({_GAP: self._gap_ends.to_bytes(8)})
