"""Logprobs in each API's form."""

from collections.abc import Iterable, Sequence
from typing import Any

from hearthnet.gateway.logprobs import Scored
from hearthnet.models.odds import Odds, to_logprob


def listed(tokens: Iterable[Scored]) -> list[dict[str, Any]]:
    """As chat completions, responses and Ollama have them."""
    return [
        _entry(each.token.text, (odds := _odds(each)).surprise)
        | {"top_logprobs": [_entry(other.text, other.surprise) for other in odds.top]}
        for each in tokens
    ]


def in_columns(tokens: Sequence[Scored], prompt: str) -> dict[str, Any]:
    """As completions have them. Offsets count the prompt, and each token is among its own candidates."""
    return {
        "tokens": [_key(each.token.text) for each in tokens],
        "token_logprobs": [to_logprob(_odds(each).surprise) for each in tokens],
        "top_logprobs": [_by_text(each) for each in tokens],
        "text_offset": [len(prompt) + each.offset for each in tokens],
    }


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
