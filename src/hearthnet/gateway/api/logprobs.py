"""Logprobs in each API's form."""

from collections.abc import Sequence
from typing import Any

from hearthnet.gateway.api.pieces import Pieces
from hearthnet.gateway.logprobs import Scored
from hearthnet.models.odds import Odds, to_logprob


def listed(pieces: Pieces, tokens: Sequence[Scored]) -> Any:
    """As chat completions, responses and Ollama have them."""
    return pieces.array(tokens, _with_top)


def in_columns(pieces: Pieces, tokens: Sequence[Scored], prompt: str) -> dict[str, Any]:
    """As completions have them. Offsets count the prompt, and each token is among its own candidates."""
    return {
        "tokens": pieces.array(tokens, lambda each: _key(each.token.text)),
        "token_logprobs": pieces.array(tokens, lambda each: to_logprob(_odds(each).surprise)),
        "top_logprobs": pieces.array(tokens, _by_text),
        "text_offset": pieces.array(tokens, lambda each: len(prompt) + each.offset),
    }


def _with_top(scored: Scored) -> dict[str, Any]:
    top = [_entry(other.text, other.surprise) for other in _odds(scored).top]
    return _entry(scored.token.text, _odds(scored).surprise) | {"top_logprobs": top}


def _odds(scored: Scored) -> Odds:
    assert scored.token.odds, "`Packing` gives each token its odds"
    return scored.token.odds


def _entry(text: bytes, surprise: int) -> dict[str, Any]:
    token = text.decode(errors="backslashreplace")
    return {"token": token, "logprob": to_logprob(surprise), "bytes": list(text)}


def _by_text(scored: Scored) -> dict[str, float]:
    """Of candidates with one text, such as control tokens, the likeliest stands."""
    odds, found = _odds(scored), dict[str, float]()
    for each in odds.top:
        found.setdefault(_key(each.text), to_logprob(each.surprise))
    return found | {_key(scored.token.text): to_logprob(odds.surprise)}


def _key(text: bytes) -> str:
    try:
        return text.decode()
    except UnicodeDecodeError:
        return "bytes:" + "".join(f"\\x{byte:02x}" for byte in text)
