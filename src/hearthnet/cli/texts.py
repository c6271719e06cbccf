"""Reads the argument of the founders' votes on a listed text."""

import argparse
import re

from hearthnet.cli import options
from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.ledger.bulletin import TAG_BYTES, TEXT_BYTES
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


def order(action: str, args: argparse.Namespace) -> Reserve:
    if named := _NAME.fullmatch(args.text):
        model, tag, text = named[3], bytes.fromhex(named[1]), bytes.fromhex(named[2])
    else:
        model, tag, text = _longest_text(args.text)
    if action == "reserve-text" and not text:
        raise SetupError(f"{args.text} names no text to reserve; give a file with a request that has it")
    return Reserve(model, tag, {"reserve-text": text, "block-text": b""}.get(action))


def _longest_text(file: str) -> tuple[str, bytes, bytes]:
    try:
        request = parse_chat(options.path(file).read_bytes()).request
    except (OSError, RequestError) as error:
        raise SetupError(f"{file} must hold the body of a chat completion request: {error}") from error
    if not (families := Outline.of(request).families):
        raise SetupError(f"{file} has no tools, system prompt or document that is long enough to list")
    tag, ends, shared = families[0]
    return request.model, tag, ends[shared - 1].name
