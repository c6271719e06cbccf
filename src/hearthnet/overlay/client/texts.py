"""Which of the texts that a prompt shares with others bind it to their readers and carriers.

A text is any long message or answer. Nothing in it tells a user's document from an application's template,
so its use decides. A text binds every prompt that has it whole, and one that quotes it unless many have. Two
texts that only share a passage, as a retrieval application's do, don't bind each other. A system prompt
binds no other system prompt, or an application's new chats would be refused.
"""

from collections.abc import Iterable, Set

from hearthnet.overlay.client.register import Register, Sides, Text, Trail, Turn
from hearthnet.overlay.client.tally import TEMPLATE_USES

# A text with so many uses steers no prompt, or an application would shun some entries and hosts for good.
COMMON_USES = 16


class Texts:
    def __init__(self, register: Register, trail: Trail, is_new: bool) -> None:
        """The prompt `is_new` if it begins a conversation, and repeats none."""
        self._register = register
        self._sides = Sides()
        """Those of this very prompt."""
        self._uncounted: list[Sides] = []
        imported = [turn for turn in trail.turns if turn.answer and not register.has_answered(turn)]
        examples = {turn: register.text(_example(turn))[0] for turn in imported}
        unknown = {text for text in trail.texts if not register.has_text(text)}
        self._unsent = [text for text in trail.texts if is_new or text in unknown]
        self._counted_pieces: set[int] = set()
        found = {text: register.text(text) for text in trail.texts}
        self._own = [*examples.values(), *(own for own, *_ in found.values())]
        self.binding = [sides for turn, sides in examples.items() if turn.telling]
        """The prompt is refused sooner than mix the sides of these."""
        self.steering: list[Sides] = []
        """It takes a detour for these, and is never refused."""
        for text, (own, *quoted) in found.items():
            for each in (own, *quoted):
                rare = each.uses < TEMPLATE_USES and each.id not in own.neighbours
                if (each is own or rare) and not (each.system and text.system):
                    self.binding.append(each)
                elif each.uses < COMMON_USES:
                    self.steering.append(each)
            if is_new or text in unknown:
                fields = () if own.uses else own.fields
                self._uncounted += [
                    each for each in quoted if each not in self._own and each.id not in fields
                ]
        self._uncounted += self._own * is_new
        self.short = list(examples.values())
        """It only prefers the entries and hosts that keep to these."""
        begun = register.beginnings(trail)
        (self.binding if trail.texts else self.short).extend(begun)
        quotes = (each for records in found.values() for each in records)
        self._records = dict.fromkeys((*self._own, *begun, *quotes))
        self.missed = any(
            sides.uses < TEMPLATE_USES and register.may_have_missed(turn) for turn, sides in examples.items()
        )
        """Whether it has a turn that is no usual example, and whose record a snapshot may lack."""

    def record(self, readers: Set[bytes] = frozenset(), carriers: Set[bytes] = frozenset()) -> None:
        if self._sides.add(readers, carriers):
            self._spread(self._records)

    def add_answer(self, answer: Text) -> None:
        records = self._register.text(answer)
        self._uncounted += [each for each in records[1:] if each not in self._records]
        self._records |= dict.fromkeys(records)
        self._unsent.append(answer)
        self._spread(records)

    def _spread(self, records: Iterable[Sides]) -> None:
        """A use counts only once the prompt leaves, or refusals would make a template."""
        for sides in records:
            if sides.take_on(self._sides):
                self._register.save(sides)
        for sides in dict.fromkeys(self._uncounted):
            if sides.uses < COMMON_USES:
                sides.uses += 1
                self._register.save(sides)
        self._uncounted.clear()
        self._register.count_pieces(self._unsent, self._counted_pieces)
        self._unsent.clear()


def _example(turn: Turn) -> Text:
    """An application's greeting is the same one after any system prompt, since that may have the time."""
    return Text(turn.answer if turn.system and not turn.telling else turn.message + turn.answer)
