"""Ends a thought that has used its request's budget. It depends on the tokens alone, so jurors agree."""

from hearthnet.models.engine import Token
from hearthnet.models.llama.native import Logits
from hearthnet.models.llama.sampler import only
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.text import Renderer, Thoughts


class ThoughtBudget:
    """The state of one answer. `renderer` is a new one of its request's."""

    def __init__(self, vocabulary: Vocabulary, renderer: Renderer, tokens: int) -> None:
        self._left, self._renderer = tokens, renderer
        closing, template = vocabulary.marks.closing, vocabulary.template.replace("\\n", "\n")
        # A model whose template gives the mark a line of its own doesn't heed one in mid-sentence.
        line = vocabulary.spell(b"\n")
        self._line = line if f"\n{closing}" in template else []
        self._tag = [*self._line, *vocabulary.encode(closing), *line]
        """Its last token is forced only where the mark could still be taken for a quote."""
        self._written = 0
        """How many of the tag's tokens the answer ends in."""
        self._thoughts = Thoughts()

    def restrict(self, logits: Logits) -> Logits:
        """The tag waits for the end of a character, and for a grammar to allow it."""
        if self._left > 0 or not self._thoughts.open or self._renderer.in_character:
            return logits
        # The model's own closing may be the real one, and a second would then land in the answer.
        if self._renderer.quotes.in_doubt and self._written < len(self._tag) - 1:
            return logits
        return only(logits, self._tag[self._written : self._written + 1])

    def advance(self, token: Token) -> None:
        self._left -= 1
        goes_on = [token.id] == self._tag[self._written : self._written + 1]
        self._written = self._written + 1 if goes_on else len(self._line) * token.text.endswith(b"\n")
        self._thoughts.feed(self._renderer.feed([token]))
