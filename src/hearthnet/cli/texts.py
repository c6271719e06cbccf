"""Reads the argument of the founders' votes on a listed text."""

import argparse
import re
from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from hearthnet.cli import options
from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.ledger.bulletin import TAG_BYTES, TEXT_BYTES
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.slots import changes_reservation
from hearthnet.ledger.state.transactions import Reserve
from hearthnet.models.outline import Outline
from hearthnet.models.request import RequestError
from hearthnet.node.errors import SetupError

ACTIONS = {
    "reserve-text": "list a text for good, in place of any variant of it",
    "block-text": "keep a text and its variants from being listed",
    "release-text": "end a text's reservation or block",
}
_NAME = re.compile(f"([0-9a-f]{{{2 * TAG_BYTES}}})([0-9a-f]{{{2 * TEXT_BYTES}}}|)@(.+)")


def order(action: str, args: argparse.Namespace) -> Callable[[Roster], Reserve]:
    if named := _NAME.fullmatch(args.text):
        texts = [Reserve(named[3], bytes.fromhex(named[1]), bytes.fromhex(named[2]))]
    else:
        texts = _texts_in(args.text)
    if action != "reserve-text":
        return partial(_undo, [replace(each, text=b"" if action == "block-text" else None) for each in texts])
    if not texts[0].text:
        raise SetupError(f"{args.text} names no text to reserve; give a file with a request that has it")
    return lambda roster: texts[0]


def _undo(orders: list[Reserve], roster: Roster) -> Reserve:
    """The first that changes an entry. What a request has published need not be its longest text."""
    listed = (each for each in orders if each.tag in roster.bulletin and changes_reservation(roster, each))
    return next(listed, orders[0])


def _texts_in(file: str) -> list[Reserve]:
    """The longest first."""
    try:
        request = parse_chat(options.path(file).read_bytes()).request
    except (OSError, RequestError) as error:
        raise SetupError(f"{file} must hold the body of a chat completion request: {error}") from error
    if not (families := Outline.of(request).families):
        raise SetupError(f"{file} has no tools, system prompt or document that is long enough to list")
    return [Reserve(request.model, tag, ends[shared - 1].name) for tag, ends, shared in families]
