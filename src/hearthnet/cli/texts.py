"""Reads the argument of the founders' votes on a listed text."""

import argparse
import re

from hearthnet.cli import options
from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.ledger.bulletin import MAX_BLOCKED_TAGS, TAG_BYTES, TEXT_BYTES
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.slots import by_tag, changes_reservation
from hearthnet.ledger.state.transactions import BlockTags, Reserve
from hearthnet.ledger.state.votes import order_digest
from hearthnet.models.outline import STEP_BYTES, Outline, listing_tags, part_tags, run_tags
from hearthnet.models.passages import passage_tags
from hearthnet.models.request import Request, RequestError
from hearthnet.node.errors import SetupError, reporting

ACTIONS = {
    "reserve-text": "keep a text's place in the list against its variants and junk",
    "block-text": "keep a text and its variants from being listed",
    "release-text": "end a text's reservation or block",
}
_NAME = re.compile(f"([0-9a-f]{{{2 * TAG_BYTES}}})([0-9a-f]{{{2 * TEXT_BYTES}}}|)@(.+)")
_TAGS = re.compile(rf"((?:[0-9a-f]{{{2 * TAG_BYTES}}}\+)+[0-9a-f]{{{2 * TAG_BYTES}}})@(.+)")


def order(action: str, args: argparse.Namespace) -> Reserve | BlockTags:
    """The argument is a file, or the words of another founder's vote."""
    named, several = _NAME.fullmatch(args.text), _TAGS.fullmatch(args.text)
    if action == "reserve-text":
        if several or (named and not named[2]):
            raise SetupError(f"{args.text} names no text to reserve; give a file with a request that has it")
        if named:
            return Reserve(named[3], bytes.fromhex(named[1]), bytes.fromhex(named[2]))
        tag, ends, shared = Outline.of(request := _request_in(args.text)).families[0]
        return Reserve(request.model, tag, ends[shared - 1].name)
    blocks = action == "block-text"
    if named:
        return Reserve(named[3], bytes.fromhex(named[1]), b"" if blocks else None)
    if several:
        model, tags = several[2], set(map(bytes.fromhex, several[1].split("+")))
    else:
        model, tags = (request := _request_in(args.text)).model, _tags_of(request)
    if len(tags) > MAX_BLOCKED_TAGS:
        raise SetupError(f"{args.text} has too many system messages for one vote; divide it")
    return BlockTags(model, tuple(sorted(tags)), blocks)


def open_parts(order: BlockTags, roster: Roster) -> list[Reserve]:
    """The open votes on one of this order's tags alone, which is what 0.5.0 made of the same command."""
    parts = by_tag(order)
    return [it for it in parts if roster.voters_for(order_digest(it)) and changes_reservation(roster, it)]


def _tags_of(request: Request) -> set[bytes]:
    """Those under which it lists texts, with any choice of thinking, and those of the texts' parts."""
    outline = Outline.of(request)
    text = (*outline.parts, *outline.steps[: outline.body])[-1].cut(request)
    *system, body = (message.content.encode() for message in text.messages)
    # Leave out the body's last step: after a preamble, the listed text can end that much sooner.
    passages = map(passage_tags, (*system, body[:-STEP_BYTES]))
    return listing_tags(request).union(part_tags(text), run_tags(text), *passages)


def _request_in(file: str) -> Request:
    with reporting(OSError, RequestError, about=f"{file} must hold the body of a chat completion request"):
        request = parse_chat(options.path(file).read_bytes()).request
    if not Outline.of(request).families:
        raise SetupError(f"{file} has no tools, system prompt or document that is long enough to list")
    return request
