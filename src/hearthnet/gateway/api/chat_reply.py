"""Formats an answer as a chat completion."""

from collections.abc import Sequence
from typing import Any

from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.logprobs import listed
from hearthnet.gateway.api.pieces import to_json
from hearthnet.gateway.api.reply import Json, Reply, new_id, provenance
from hearthnet.gateway.logprobs import Scored
from hearthnet.gateway.outcome import Completion, Failure
from hearthnet.models.engine import Finish
from hearthnet.models.request import ToolCall


class ChatReply(Reply):
    id_prefix = "chatcmpl-"
    whole_kind, chunk_kind = "chat.completion", "chat.completion.chunk"

    def whole(self, answers: Sequence[Collector], completion: Completion) -> Json:
        def choice(index: int) -> Json:
            answer = answers[index]
            odds = answer.logprobs and self._logprobs(answer.last_tokens(), index)
            return (
                {"index": index} | self._said(answer) | {"logprobs": odds, "finish_reason": _reason(answer)}
            )

        choices = self.pieces.array(range(len(answers)), choice, few=1)
        return self._envelope(
            self.whole_kind, choices=choices, usage=_usage(completion), hearthnet=provenance(completion)
        )

    def opening(self) -> bytes:
        delta = {"role": "assistant", "content": ""}
        return b"".join(self._chunk(index, delta) for index in range(len(self.parsed.queries)))

    def thought(self, text: str, index: int) -> bytes:
        return self._chunk(index, {"reasoning_content": text})

    def delta(self, text: str, index: int, tokens: Sequence[Scored] = ()) -> bytes:
        return self._chunk(index, {"content": text}, tokens=tokens)

    def closing(self, answers: Sequence[Collector], completion: Completion) -> bytes:
        events = []
        for index, answer in enumerate(answers):
            if tokens := answer.last_tokens():
                events.append(self.delta("", index, tokens))
            for number, call in enumerate(answer.calls):
                events.append(self._chunk(index, {"tool_calls": [{"index": number} | _call(call)]}))
            events.append(self._chunk(index, {}, _reason(answer), hearthnet=provenance(completion)))
        if self.parsed.include_usage:
            events.append(_event(self._envelope(self.chunk_kind, choices=[], usage=_usage(completion))))
        events.append(b"data: [DONE]\n\n")
        return b"".join(events)

    def broken(self, failure: Failure) -> bytes:
        return _event(self.error(failure))

    def _said(self, answer: Collector) -> Json:
        message: Json = {"role": "assistant", "content": answer.text, "refusal": None}
        if answer.thought:
            message["reasoning_content"] = answer.thought
        if calls := answer.calls:
            message |= {"content": answer.text or None, "tool_calls": [_call(call) for call in calls]}
        return {"message": message}

    def _added(self, delta: Json) -> Json:
        return {"delta": delta}

    def _logprobs(self, tokens: Sequence[Scored], index: int) -> Json:
        return {"content": listed(self.pieces, tokens), "refusal": None}

    def _chunk(
        self, index: int, delta: Json, reason: str | None = None, tokens: Sequence[Scored] = (), **more: Any
    ) -> bytes:
        if self.parsed.include_usage:
            more["usage"] = None
        choice = {"index": index} | self._added(delta) | {"finish_reason": reason}
        if tokens:
            choice["logprobs"] = self._logprobs(tokens, index)
        return _event(self._envelope(self.chunk_kind, choices=[choice], **more))

    def _envelope(self, kind: str, **fields: Any) -> Json:
        model = self.parsed.request.model
        return {"id": self.id, "object": kind, "created": self.created, "model": model} | fields


def _event(data: Json) -> bytes:
    return b"data: %s\n\n" % to_json(data)


def _call(call: ToolCall) -> Json:
    function = {"name": call.name, "arguments": call.arguments}
    return {"id": new_id("call_"), "type": "function", "function": function}


def _reason(answer: Collector) -> str:
    if isinstance(answer.ending, Completion) and answer.ending.finish is Finish.LENGTH:
        return "length"
    return "tool_calls" if answer.calls else "stop"


def _usage(completion: Completion) -> Json:
    return {
        "prompt_tokens": completion.prompt_tokens,
        "completion_tokens": completion.completion_tokens,
        "total_tokens": completion.prompt_tokens + completion.completion_tokens,
        "prompt_tokens_details": {"cached_tokens": completion.cached_tokens},
    }
