"""Formats an answer as a message of Anthropic's API."""

from collections.abc import Sequence

import msgspec

from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.messages_request import NO_THREADS, UNSHOWN
from hearthnet.gateway.api.parameters import ParsedRequest
from hearthnet.gateway.api.reply import Json, Reply, named_event, new_id, provenance
from hearthnet.gateway.logprobs import Scored
from hearthnet.gateway.outcome import Completion, Failure
from hearthnet.models.engine import Finish
from hearthnet.models.request import ToolCall

_ERROR_TYPES = {
    404: "not_found_error",
    429: "rate_limit_error",
    503: "overloaded_error",
    504: "timeout_error",
}


class MessagesReply(Reply):
    id_prefix = "msg_"

    def __init__(self, parsed: ParsedRequest) -> None:
        super().__init__(parsed)
        self._blocks: list[str] = []
        """The types of those that have begun. The last is open."""

    @classmethod
    def error(cls, failure: Failure) -> Json:
        kind = _ERROR_TYPES.get(failure.status, "invalid_request_error")
        error = super().error(failure)["error"] | {"type": kind}
        if failure.code == NO_THREADS:
            error["details"] = {"error_code": failure.code}
        return {"type": "error", "error": error, "request_id": None}

    def whole(self, answers: Sequence[Collector], completion: Completion) -> Json:
        [answer] = answers
        said = {"thinking": answer.thought, "text": answer.text}
        content = [_prose(kind, text) for kind, text in said.items() if text]
        if signature := self._unshown(answer):
            content.insert(0, _prose("thinking", "") | {"signature": signature})
        content += (_call(call, call.arguments) for call in answer.calls)
        return (
            self._message()
            | self._ending(answer, completion)
            | self._facts(completion)
            | {"content": content}
        )

    def opening(self) -> bytes:
        return named_event("message_start", message=self._message())

    def thought(self, text: str, index: int) -> bytes:
        return self._say("thinking", text)

    def delta(self, text: str, index: int, tokens: Sequence[Scored] = ()) -> bytes:
        return self._say("text", text)

    def ping(self) -> bytes:
        return super().ping() + named_event("ping")

    def closing(self, answers: Sequence[Collector], completion: Completion) -> bytes:
        [answer] = answers
        events = b""
        if signature := self._unshown(answer):
            events = self._begin(_prose("thinking", "")) + self._add(
                type="signature_delta", signature=signature
            )
        events += b"".join(
            self._begin(_call(call, "{}")) + self._add(type="input_json_delta", partial_json=call.arguments)
            for call in answer.calls
        )
        ending, facts = self._ending(answer, completion), self._facts(completion)
        events += self._end() + named_event("message_delta", delta=ending, **facts)
        return events + named_event("message_stop")

    def broken(self, failure: Failure) -> bytes:
        return named_event("error", **self.error(failure))

    def _unshown(self, answer: Collector) -> str:
        """A signature, by which the client brings a call's thought back without displaying it."""
        thought = answer.calls and not self.parsed.show_thoughts and str(answer.thinking)
        return UNSHOWN + thought if thought else ""

    def _say(self, kind: str, text: str) -> bytes:
        opening = b"" if kind in self._blocks else self._begin(_prose(kind, ""))
        return opening + self._add(type=f"{kind}_delta", **{kind: text})

    def _begin(self, block: Json) -> bytes:
        events = self._end() + named_event(
            "content_block_start", index=len(self._blocks), content_block=block
        )
        self._blocks.append(block["type"])
        return events

    def _add(self, **delta: str) -> bytes:
        return named_event("content_block_delta", index=len(self._blocks) - 1, delta=delta)

    def _end(self) -> bytes:
        return named_event("content_block_stop", index=len(self._blocks) - 1) if self._blocks else b""

    def _ending(self, answer: Collector, completion: Completion) -> Json:
        if completion.finish is Finish.LENGTH or self.parsed.warming:
            full = completion.prompt_tokens + completion.completion_tokens >= self.context
            reason = "model_context_window_exceeded" if full else "max_tokens"
        else:
            reason = "tool_use" if answer.calls else "stop_sequence" if completion.stop else "end_turn"
        return {"stop_reason": reason, "stop_sequence": completion.stop or None}

    def _facts(self, completion: Completion) -> Json:
        usage = {
            "input_tokens": completion.prompt_tokens - completion.cached_tokens,
            "cache_read_input_tokens": completion.cached_tokens,
            "cache_creation_input_tokens": 0,
            "output_tokens": 0 if self.parsed.warming else completion.completion_tokens,
        }
        return {"usage": usage, "hearthnet": provenance(completion)}

    def _message(self) -> Json:
        return {
            "id": self.id,
            "type": "message",
            "role": "assistant",
            "model": self.parsed.request.model,
            "content": [],
            "stop_reason": None,
            "stop_sequence": None,
            "usage": {"input_tokens": 0, "output_tokens": 0},
        }


def _prose(kind: str, text: str) -> Json:
    return {"type": kind, kind: text} | ({"signature": ""} if kind == "thinking" else {})


def _call(call: ToolCall, arguments: str) -> Json:
    return {"type": "tool_use", "id": new_id("toolu_"), "name": call.name, "input": msgspec.Raw(arguments)}
