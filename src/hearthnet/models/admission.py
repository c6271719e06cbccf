"""What a gateway can tell of a request without the model's weights or tokenizer."""

import re
import string
from collections.abc import Sequence

from hearthnet.ledger.records import Model
from hearthnet.models import standin
from hearthnet.models.ending import check_room, context_error
from hearthnet.models.outline import BYTES_PER_TOKEN
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.request import MAX_MESSAGES, Request, check_features, texts, too_large
from hearthnet.models.standin.tokenizer import encode_prompt
from hearthnet.models.text import estimate_tokens

# No real text has longer tokens on average, so a prompt past this is refused without being tokenized.
_MAX_BYTES_PER_TOKEN = 16

# What a chat template usually adds: to each message, and a system prompt where the request has none.
_MESSAGE_TOKENS = 5
_DEFAULT_SYSTEM_TOKENS = 24
# The rules for calls, and what frames each tool, as a host words them where the template doesn't.
_RULES_TOKENS, _TOOL_TOKENS = 49, 12
# The most that one adds: to each message, call and tool, and as a system prompt and the rules for calls.
_MOST_FRAME_TOKENS = 32
_MOST_PREAMBLE_TOKENS = 1024

# Real tokenizers give about a token to each of these.
_FIGURES = (string.digits + string.punctuation).encode()
# A longer text is counted by this many stretches of it, so that a count takes milliseconds.
_STRETCHES, _STRETCH_BYTES = 32, 512
_LONGEST_PIECE_BYTES = 16
_GOLDEN = (1 + 5**0.5) / 2
# A prompt up to this long, with no schema or tools, is ready for the model in a few milliseconds.
QUICK_TOKENS = 2048
# Unless it has more messages than this, since some templates look back from each.
QUICK_MESSAGES = 32
# Or a run like this, over which some tokenizers take seconds.
_LONG_RUN = re.compile(r"(?<![0-9])[0-9]{128}|(?<!\s)\s{128}")


def count_tokens(model: Model, request: Request, pieces: Sequence[bytes] = ()) -> int:
    """Exact for the stand-in, whose tokenizer every node has, and otherwise an estimate.

    With `pieces`, the model's vocabulary, it is close in any script.
    """
    if model.engine == standin.ENGINE:
        return estimate_tokens(request) if too_large(request) else len(encode_prompt(request)) // TOKEN_BYTES
    text = "".join(texts(request)).encode()
    template = _MESSAGE_TOKENS * len(request.messages)
    if request.tools:
        template += _RULES_TOKENS + _TOOL_TOKENS * len(request.tools)
    elif request.messages[0].role != "system":
        template += _DEFAULT_SYSTEM_TOKENS
    if pieces:
        return _count_pieces(text, frozenset(pieces)) + template
    letters = len(text.translate(None, _FIGURES))
    return letters // BYTES_PER_TOKEN + len(text) - letters + template


def _count_pieces(text: bytes, pieces: frozenset[bytes]) -> int:
    """Takes the longest piece each time, since the vocabulary lacks the tokenizer's own order of merges."""
    count = read = 0
    stride = max(_STRETCH_BYTES, len(text) // _STRETCHES)
    for number, share in enumerate(range(0, len(text), stride)):
        # No period of the text keeps in step with multiples of the golden ratio.
        place = start = share + int(number * _GOLDEN % 1 * (stride + 1)) * (stride > _STRETCH_BYTES)
        while place < min(start + _STRETCH_BYTES, len(text)):
            ends = range(min(place + _LONGEST_PIECE_BYTES, len(text)), place, -1)
            place = next((end for end in ends if text[place:end] in pieces), place + 1)
            count += 1
        read += place - start
    return round(count * len(text) / max(1, read))


def most_tokens(model: Model, request: Request) -> int:
    """The most that a prompt which fits can have. Figures and rare scripts take a token for each byte."""
    if model.engine == standin.ENGINE:
        return estimate_tokens(request)
    frames = len(request.tools) + sum(1 + len(message.tool_calls) for message in request.messages)
    size = len("".join(texts(request)).encode())
    return min(model.context, size + _MOST_FRAME_TOKENS * frames + _MOST_PREAMBLE_TOKENS)


def is_quick(request: Request) -> bool:
    if request.schema or request.tools or estimate_tokens(request) > QUICK_TOKENS:
        return False
    return len(request.messages) <= QUICK_MESSAGES and not any(map(_LONG_RUN.search, texts(request)))


def needs_preparing(model: Model, request: Request) -> bool:
    """Whether a host may take seconds over its tokens and grammar."""
    return model.engine != standin.ENGINE and not is_quick(request)


def check_request(model: Model, request: Request) -> None:
    """Raise RequestError if it is certain that no host of `model` could honour the request."""
    if too_large(request):
        raise context_error(model)
    if model.engine == standin.ENGINE:
        standin.check_request(model, request)
    else:
        check_features(model, request)
        if len(request.messages) > MAX_MESSAGES:
            raise context_error(model)
        if estimate_tokens(request) * BYTES_PER_TOKEN > model.context * _MAX_BYTES_PER_TOKEN:
            check_room(model, estimate_tokens(request))
