"""A model's tokens. Markup, such as the token that opens a turn, comes only from `encode`."""

import ctypes
import re
import string
from collections import Counter
from collections.abc import Sequence
from functools import cache, cached_property, partial
from pathlib import Path
from weakref import finalize

import llama_cpp as llama

from hearthnet.models.call_forms import CallForm
from hearthnet.models.llama.native import load
from hearthnet.models.llama.slow_runs import takes_too_long
from hearthnet.models.llama.threads import with_stack
from hearthnet.models.text import COMMON_MARKS, END_THINK, THINK, Marks
from hearthnet.models.tool_calls import CLOSE, OPEN

_MAX_PIECE_BYTES = 1024
# Many pre-tokenizers use `std::regex`, which recurses for each character of a word, and a whole text may be
# one word. GCC's takes 320 bytes each time on x86.
_STACK_BYTES_A_BYTE = 1024
# Gateways look for these in an answer, as for a model's own marks and form of call, so they always have text.
_SHOWN = (OPEN, CLOSE, THINK, END_THINK)
# Control tokens of StarCoder's that people write too. They have no text, so a model must spell these out.
_PLACEHOLDERS = ("<filename>", "<reponame>", "<repo_name>")


class Vocabulary:
    """It is loaded apart from the weights, and may be used from any thread."""

    def __init__(
        self,
        path: Path,
        call_form: CallForm | None = None,
        marks: Marks = COMMON_MARKS,
        mark_tokens: Sequence[str] = (),
    ) -> None:
        """The last three are as the model's record has them, since that is all that gateways know."""
        self.call_form = call_form
        self.marks = marks
        self.mark_tokens = mark_tokens
        shown = " ".join([*marks, call_form.spellings if call_form else ""])
        model = load(path, vocab_only=True)
        finalize(self, llama.llama_model_free, model).atexit = False
        self.template: str = (llama.llama_model_chat_template(model, None) or b"").decode()
        self._handle = handle = llama.llama_model_get_vocab(model)
        self.bos: int = llama.llama_vocab_bos(handle)
        self.eos: int = llama.llama_vocab_eos(handle)
        self.adds_bos: bool = llama.llama_vocab_get_add_bos(handle)
        ids = range(llama.llama_vocab_n_tokens(handle))
        self.end_tokens = tuple(id for id in ids if llama.llama_vocab_is_eog(handle, id))
        count = ctypes.c_int32()
        suppressed = llama.llama_vocab_get_suppress_tokens(handle, count)
        self.suppressed: list[int] = suppressed[: count.value] if count.value else []
        """The tokens that are never sampled: those that the model's makers name, and placeholders."""
        self.pieces: list[bytes] = []
        """Each token's text in an answer."""
        self.markup: dict[int, str] = {}
        """How a template spells each token that gives a prompt its structure."""
        buffer = ctypes.create_string_buffer(_MAX_PIECE_BYTES)
        size = llama.llama_model_meta_val_str(model, b"tokenizer.ggml.pre", buffer, len(buffer))
        self._splitter = buffer.raw[: max(0, size)]
        for id in ids:
            size = llama.llama_token_to_piece(handle, id, buffer, len(buffer), 0, True)
            piece, kind = ctypes.string_at(buffer, max(0, size)), llama.llama_vocab_get_attr(handle, id)
            spelling = piece.decode(errors="ignore")
            control = kind & llama.LLAMA_TOKEN_ATTR_CONTROL or id in self.end_tokens
            # Tokens that a model's makers added are markup too, but for runs of spaces and single letters.
            if control or (kind & llama.LLAMA_TOKEN_ATTR_USER_DEFINED and len(spelling.strip()) > 1):
                self.markup[id] = spelling
            hidden = control and spelling not in _SHOWN and spelling not in shown
            if hidden and spelling in _PLACEHOLDERS:
                self.suppressed.append(id)
            self.pieces.append(b"" if hidden else piece)
        self._ids = {spelling: id for id, spelling in self.markup.items() if spelling}
        self._markup = re.compile(f"({'|'.join(map(re.escape, sorted(self._ids, key=len, reverse=True)))})")
        # Other kinds of tokenizer respell text first, so their tokens don't tell which bytes they can read.
        exact = llama.llama_vocab_type(handle) == llama.LLAMA_VOCAB_TYPE_BPE
        self._known = bytes(set(b"".join(self.pieces) + "".join(self._ids).encode()) if exact else range(256))

    def find_mark_tokens(self) -> list[str]:
        """The tokens that begin a mark of a thought or a call."""
        marks = *self.marks, OPEN, self.call_form.opening if self.call_form else OPEN
        firsts = {found[0] for mark in marks if (found := self._markup.match(mark))}
        return sorted(filter(None, firsts), key=lambda token: (-len(token), token))

    def markup_in(self, text: str) -> Counter[str]:
        return Counter(filter(None, self._markup.findall(text)))

    def fault(self, text: str) -> str:
        """The key in `UNREADABLE` of why `encode` must not be given this text, or nothing."""
        if text.encode().translate(None, self._known):  # llama.cpp would drop these bytes.
            return "no_token"
        return "long_run" if takes_too_long(self._splitter, text) else ""

    def encode(self, text: str, ignored: str = "") -> list[int]:
        """As llama.cpp reads a template's output. The mark `ignored` is no text, and splits a spelling."""
        parts = self._markup.split(text)
        for index in range(1, len(parts), 2):
            kind = llama.llama_vocab_get_attr(self._handle, self._ids[parts[index]])
            if kind & llama.LLAMA_TOKEN_ATTR_LSTRIP:
                parts[index - 1] = parts[index - 1].rstrip(string.whitespace)
            if kind & llama.LLAMA_TOKEN_ATTR_RSTRIP:
                parts[index + 1] = parts[index + 1].lstrip(string.whitespace)
        ids: list[int] = []
        tokenize = cache(self.tokenize)  # Each call has a fixed cost, and every turn repeats some text.
        for index, part in enumerate(parts):
            ids += [self._ids[part]] if index % 2 else tokenize(part.replace(ignored, "").encode())
        return ids

    def tokenize(self, text: bytes) -> list[int]:
        # A tokenizer that respells text may need more tokens than bytes, and then says how many.
        count = -len(text) - 2
        while count < 0:
            found = (llama.llama_token * -count)()
            native = partial(llama.llama_tokenize, self._handle, text, len(text), found, -count, False, False)
            count = with_stack(_STACK_BYTES_A_BYTE * len(text), native)
        ids: list[int] = []
        for id in found[:count]:
            # llama.cpp finds added tokens in any text, whatever it is told.
            ids += self.spell(self.markup[id].encode()) if id in self.markup else (id,)
        return ids

    def spell(self, text: bytes) -> list[int]:
        """The longest plain tokens that make up `text`, less any byte that has none."""
        ids, start = [], 0
        while start < len(text):
            ends = range(min(len(text), start + 16), start, -1)
            end = next((end for end in ends if text[start:end] in self._plain), 0)
            ids += [self._plain[text[start:end]]] if end else []
            start = end or start + 1
        return ids

    @cached_property
    def _plain(self) -> dict[bytes, int]:
        return {piece: id for id, piece in enumerate(self.pieces) if id not in self.markup}
