"""POST /v1/completions: a text that the model goes on from, with no chat template."""

from collections.abc import Sequence

from hearthnet.gateway.api.chat_reply import ChatReply
from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.fields import checked_text
from hearthnet.gateway.api.logprobs import in_columns
from hearthnet.gateway.api.parameters import (
    MAX_N,
    MAX_QUERIES,
    ParsedRequest,
    read_fields,
    read_limit,
    read_request,
)
from hearthnet.gateway.api.reply import Json
from hearthnet.gateway.api.thinking import Thinking
from hearthnet.gateway.api.tools import ToolChoice
from hearthnet.gateway.api.unused import IN_A_BODY
from hearthnet.gateway.logprobs import Scored
from hearthnet.models.odds import MAX_TOP
from hearthnet.models.request import Message, Request


def parse_completion(text: bytes | str) -> tuple[ParsedRequest, bool]:
    """The request, and whether the reply is to begin with the prompt. Raises RequestError."""
    body = read_fields(text)
    given, n = body.require("prompt"), body.integer("n", 1, MAX_N) or 1
    texts = given if isinstance(given, list) else [given]
    if len(texts) * n > MAX_QUERIES:
        raise body.error("prompt", f"and 'n' ask for over {MAX_QUERIES} answers.", "array_above_max_length")
    if not texts or not all(each and isinstance(each, str) for each in texts):
        raise body.error("prompt", "must be a text or a list of texts, with none empty, and not tokens.")
    first, *others = ((Message("assistant", checked_text(each, "prompt")),) for each in texts)
    # Here it is a count, and 0 asks for the chosen tokens'.
    logprobs = None if body.peek("logprobs") is False else body.integer("logprobs", 0, MAX_TOP)
    body.refuse({"suffix": (), "tools": (), "best_of": (n, 1)})
    parsed = read_request(
        body,
        first,
        max_tokens=read_limit(body, "max_tokens"),
        schema="",
        thinking=Thinking(),
        choice=ToolChoice(),
        n=n,
        more_prompts=others,
        raw=True,
        logprobs=logprobs,
    )
    echo = body.flag("echo")
    if echo and logprobs is not None:
        complaint = "with 'echo' asks for the prompt's, which are not supported. Remove one of them."
        raise body.error("logprobs", complaint, "unsupported_parameter")
    body.finish(IN_A_BODY)
    return parsed, echo


class CompletionReply(ChatReply):
    """It differs from a chat completion only in its names, and in the form of its choices."""

    id_prefix = "cmpl-"
    whole_kind = chunk_kind = "text_completion"
    field_names = (("messages", "prompt"),)

    def __init__(self, parsed: ParsedRequest, echo: bool) -> None:
        super().__init__(parsed)
        self._echo = echo

    def opening(self) -> bytes:
        queries = self.parsed.queries
        return self.pieces.later(
            lambda: (self.delta(self._echoed(each), n) for n, each in enumerate(queries))
        )

    def _said(self, answer: Collector) -> Json:
        return {"text": self._echoed(answer.request) + answer.text}

    def _echoed(self, request: Request) -> str:
        return request.messages[0].content if self._echo else ""

    def _logprobs(self, tokens: Sequence[Scored], index: int) -> Json:
        return in_columns(self.pieces, tokens, self.parsed.queries[index].messages[0].content)

    def _added(self, delta: Json) -> Json:
        return {"text": delta.get("content", ""), "logprobs": None}
