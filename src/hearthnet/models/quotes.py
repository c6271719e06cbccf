"""Tells the marks of an answer's thought and calls from text that only spells one.

Where a vocabulary has a token for a mark, only that token is the mark. Without one, a mark is text if prose
goes on from it. Whatever could still be read in two ways fails the answer.

All that reads an answer further knows marks by their spelling. So a quoted one gets a `VEIL` inside it, and a
doubtful one a `DOUBT` after it. `unveiled` takes those out again.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from itertools import islice

from hearthnet.models.request import Request, texts

# Unicode keeps these for a program's own use, so any that a model writes is replaced.
# `WHOLE` follows a mark that came as one token.
VEIL, DOUBT, WHOLE = "\ufdd0", "\ufdd1", "\ufdd2"
SIGN = re.compile(f"[{VEIL}{DOUBT}{WHOLE}]")

# How a sentence goes on from a tag that it mentions. No call or answer begins so.
PROSE = re.compile(r" [^ \t\r\n{\[<]|[^ \t\r\n0-9A-Za-z_{\[<]|<\/")
_UNDECIDED = "", " ", "<"
# A model undoes the escapes of JSON and HTML when it quotes.
_CLOSING_BRACKET = r"(?:>|\\u003[eE]|&gt;)"
# A request with more quotes of one tag is taken to quote any call, which bounds the search.
_MOST_QUOTES = 1000
# What may name a quoted call's tool: all of its JSON, whose keys come in any order, or else its start.
# A model drops the blanks before it as it copies, escaped or not.
_CALL = re.compile(r"(?:\s|\\[nrt])*+(.{0,12}\{.*|.{0,100})", re.DOTALL)
_WORD = re.compile(r"[\w-]+")
# More than any mark, with the blanks before a thought.
_CONTEXT = 128


def unveiled(text: str) -> str:
    return text.replace(VEIL, "").replace(DOUBT, "")


def tag_of(mark: str, tokens: Sequence[str]) -> str:
    """The one of these tokens that a mark begins with, or else all of the mark."""
    return next(filter(mark.startswith, tokens), mark)


class Quotes:
    """The state of one answer. Its text doesn't depend on how that is cut into pieces."""

    def __init__(
        self,
        request: Request,
        tokens: Sequence[str],
        thought: Sequence[str],
        openings: Sequence[str],
        foreign: Sequence[str],
        thinks: bool,
    ) -> None:
        """`thought` has the two marks of a thought, if one may come, and `openings` what begins a call.

        `tokens` are the vocabulary's for those. `foreign` marks are only text to this model.
        """
        self._tokens, self._foreign, self._thinks = tokens, foreign, thinks
        self._opening, self._closing = (tag_of(each, tokens) for each in thought or ("", ""))
        self._openings = openings
        self._optional, self._prose = not request.must_call, not request.structured
        tags = {tag_of(each, tokens) for each in (*thought, *openings)}.union(foreign)
        self.tags = frozenset(map(str.encode, tags))
        """A token with one of these texts is to be followed by `WHOLE`."""
        longest_first = sorted(tags, key=len, reverse=True)
        self._tag = re.compile(f"({'|'.join(map(re.escape, longest_first)) or '(?!)'})({WHOLE}?)")
        self._endings = frozenset(tag[-1] for tag in tags)
        self._request: Callable[[], Request] = lambda: request  # A deep copy of this state then shares it.
        self._found: dict[str, bool] = {}
        self._before = self._undecided = ""
        self._closings: int | None = None
        """How many have come since a thought began."""

    @property
    def in_doubt(self) -> bool:
        """Whether the text ends in a tag that the next characters will show to be a mark or a quote."""
        return bool(self._undecided)

    def feed(self, text: str, last: bool) -> str:
        """The text that is now certain."""
        if not self._undecided and self._endings.isdisjoint(text):
            self._before = (self._before + text)[-_CONTEXT:]
            return text
        window, done, pieces = self._before + self._undecided + text, len(self._before), list[str]()
        end = len(window)
        for found in self._tag.finditer(window):
            if (place := found.end(1) - 1) < done:
                continue
            first = found.start() < _CONTEXT // 2 and not window[: found.start()].strip()
            ending = self._ending(found[1], bool(found[2]), first, window[found.end() :][:2], last)
            if ending is None:
                end = place
                break
            pieces += window[done:place], ending
            done = found.end()
        self._before, self._undecided = window[max(0, end - _CONTEXT) : end], window[end:]
        return "".join([*pieces, window[done:end]]).replace(WHOLE, "")

    def _ending(self, tag: str, whole: bool, first: bool, after: str, last: bool) -> str | None:
        """What stands for a tag's last character. None until more of the text has come."""
        is_call = tag not in (self._opening, self._closing)
        if tag in self._foreign or (not whole and tag in self._tokens):
            return VEIL + tag[-1]
        quoted = not (whole or is_call) and self._search(is_quoted, tag)
        if quoted and tag == self._opening and not self._thinks:
            return VEIL + tag[-1]
        if quoted or (self._prose and tag in self._openings):
            if after in _UNDECIDED and not last:
                return None
            if PROSE.match(after):
                return VEIL + tag[-1]
        if is_call:
            return tag[-1] + DOUBT * (self._optional and not whole and self._search(_quotes_call, tag))
        if tag == self._opening and first:
            self._closings = 0
        elif tag == self._closing and self._closings is not None and self._prose:
            self._closings += 1
            return tag[-1] + DOUBT * (self._closings > 1)  # Then the first may have been a mention.
        return tag[-1]

    def _search(self, test: Callable[[Request, str], bool], tag: str) -> bool:
        """Few answers need the request searched, and each tag needs only one test."""
        if tag not in self._found:
            self._found[tag] = test(self._request(), tag)
        return self._found[tag]


def _after_each(request: Request, tag: str) -> Iterator[str]:
    """The request's text from each place where it has the tag, opening or closing, to the next.

    The model's own thoughts are no quote.
    """
    # A search is quick only if it begins with a plain word.
    pattern = re.compile(re.escape(tag.lstrip("</")).replace(">", _CLOSING_BRACKET))
    thoughts = {message.thought for message in request.messages}
    for text in texts(request):
        if text not in thoughts:
            yield from pattern.split(text, _MOST_QUOTES)[1:]


def is_quoted(request: Request, tag: str) -> bool:
    return next(_after_each(request, tag), None) is not None


def _quotes_call(request: Request, opening: str) -> bool:
    """Whether it has the opening and then the name of one of its tools, which the model could be copying."""
    quotes = list(islice(_after_each(request, opening), _MOST_QUOTES))
    words = set(_WORD.findall(" ".join(found[1] for each in quotes if (found := _CALL.match(each)))))
    named = (words.issuperset(_WORD.findall(tool.name)) for tool in request.tools)
    return len(quotes) == _MOST_QUOTES or (bool(words) and any(named))
