"""`hearthnet reference`: the right answer to each request body on standard input, one a line."""

import argparse
import json
import sys
from typing import Any

from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.ledger.records import Model
from hearthnet.models import standin
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.engine import Finish
from hearthnet.models.quotes import unveiled
from hearthnet.models.request import RequestError
from hearthnet.models.text import Renderer
from hearthnet.models.tool_calls import ToolCallParser

_MODELS = {model.name: model for model in (standin.STANDIN, standin.STANDIN_SMALL)}


def register(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--model",
        choices=_MODELS,
        help="a stand-in model (default: the one that a request names, or else standin)",
    )


def run(args: argparse.Namespace) -> int:
    """A refused request gets an "error" line, so that output lines match input lines, and exit status 1."""
    status = 0
    for line in filter(bytes.strip, sys.stdin.buffer):
        try:
            reply = _reply(args.model, line)
        except RequestError as error:
            reply = {"error": {"message": str(error), "param": error.param, "code": error.code}}
            status = 1
        print(json.dumps(reply), flush=True)
    return status


def _find_model(name: str) -> Model:
    if name in BUILT_IN and name not in _MODELS:
        raise RequestError(
            f"{name} has no reference: a real model's answers differ between machines.", "model"
        )
    return _MODELS.get(name, standin.STANDIN)


def _reply(chosen: str | None, body: bytes) -> dict[str, Any]:
    request = parse_chat(body).request
    model = _find_model(chosen or request.model)
    renderer, answer = Renderer(request), standin.reference(model, request)
    text = renderer.feed(answer.tokens) + renderer.flush()
    if not request.tools:
        return {"content": unveiled(text)}
    parser = ToolCallParser(bool(request.schema))
    parts = [*parser.feed(text), parser.flush(cut=answer.finish is Finish.LENGTH)]
    content = "".join(part for part in parts if isinstance(part, str))
    calls = [{"name": part.name, "arguments": part.arguments} for part in parts if not isinstance(part, str)]
    return {"content": content or None, "tool_calls": calls} if calls else {"content": content}
