"""Formats an answer as a response of the Responses API."""

import time
from collections.abc import Sequence
from typing import Any

from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.conversation import Called, Continued, Reasoned, Said, Step, read_call
from hearthnet.gateway.api.fields import Fields
from hearthnet.gateway.api.logprobs import listed
from hearthnet.gateway.api.reply import Json, Reply, named_event, new_id, provenance
from hearthnet.gateway.api.responses_memory import ResponseCache, still_in_doubt
from hearthnet.gateway.api.responses_request import ResponsesRequest
from hearthnet.gateway.logprobs import Scored
from hearthnet.gateway.outcome import Completion, Failure
from hearthnet.models.engine import Finish
from hearthnet.models.outline import BYTES_PER_TOKEN
from hearthnet.models.request import Message, ToolCall

# What the specs require of every response, until its ending says otherwise.
_CONSTANT: Json = {
    **dict.fromkeys(("completed_at", "error", "incomplete_details", "usage", "reasoning", "max_tool_calls")),
    **dict.fromkeys(("prompt_cache_key", "safety_identifier")),
    "background": False,
    "service_tier": "default",
    "truncation": "disabled",
}


class ResponsesReply(Reply):
    id_prefix = "resp_"
    field_names = (
        ("messages", "input"),
        ("max_tokens", "max_output_tokens"),
        ("response_format", "text.format"),
    )

    def __init__(self, asked: ResponsesRequest, cache: ResponseCache) -> None:
        super().__init__(asked.parsed)
        cache.prolong(asked.used)
        self.builds_on = still_in_doubt(asked.used)
        self._asked = asked
        self._stored = asked.steps is not None
        self._cache = cache
        self._message_id = new_id("msg_")
        self._text_place = {"item_id": self._message_id, "output_index": 0, "content_index": 0}
        self._message_open = False
        self._thought = ""
        self._sequence = -1

    def opening(self) -> bytes:
        response = self._response("in_progress")
        return self._event("response.created", response=response) + self._event(
            "response.in_progress", response=response
        )

    def thought(self, text: str, index: int) -> bytes:
        """The two specs name its deltas differently, so it is sent whole, before the next item."""
        self._thought += text
        return b""

    def delta(self, text: str, index: int, tokens: Sequence[Scored] = ()) -> bytes:
        opening = self._close_thought() + self._open_message()
        return opening + self._event(
            "response.output_text.delta", **self._text_place, delta=text, logprobs=listed(self.pieces, tokens)
        )

    def ping(self) -> bytes:
        """A client may take a repeated response for all that there is, so it is not sent after an item."""
        if self._message_open:
            return super().ping() + self.delta("", 0)
        return super().ping() + self._event("response.in_progress", response=self._response("in_progress"))

    def closing(self, answers: Sequence[Collector], completion: Completion) -> bytes:
        tokens, response = answers[0].last_tokens(), self.whole(answers, completion)
        events = [self._close_thought(), self.delta("", 0, tokens) if tokens else b""]
        for index, item in enumerate(response["output"]):
            if item["type"] == "message":
                events += self._close_message(item["content"][0])
            elif item["type"] == "function_call":
                events += self._stream_call(index, item)
            else:
                continue
            events.append(self._event("response.output_item.done", output_index=index, item=item))
        events.append(self._event(f"response.{response['status']}", response=response))
        return b"".join(events)

    def broken(self, failure: Failure) -> bytes:
        error = self.error(failure)["error"]
        return self._event(
            "error", code=failure.code, message=failure.message, param=error["param"], error=error
        )

    def _close_thought(self) -> bytes:
        if not self._thought:
            return b""
        item, self._thought = self._reasoning(self._thought), ""
        self._text_place["output_index"] = 1
        steps = ("response.output_item.added", "response.output_item.done")
        return b"".join(self._event(step, output_index=0, item=item) for step in steps)

    def _reasoning(self, text: str) -> Json:
        content = [{"type": "reasoning_text", "text": text}]
        return {"id": f"rs_{self._message_id[4:]}", "type": "reasoning", "summary": [], "content": content}

    def _open_message(self) -> bytes:
        if self._message_open:
            return b""
        self._message_open = True
        index = self._text_place["output_index"]
        added = self._event(
            "response.output_item.added", output_index=index, item=self._message("in_progress", [])
        )
        return added + self._event("response.content_part.added", **self._text_place, part=_part("", []))

    def _close_message(self, part: Json) -> list[bytes]:
        return [
            self._open_message(),
            self._event(
                "response.output_text.done", **self._text_place, text=part["text"], logprobs=part["logprobs"]
            ),
            self._event("response.content_part.done", **self._text_place, part=part),
        ]

    def _stream_call(self, index: int, item: Json) -> list[bytes]:
        place = {"item_id": item["id"], "output_index": index}
        empty = item | {"arguments": "", "status": "in_progress"}
        return [
            self._event("response.output_item.added", output_index=index, item=empty),
            self._event("response.function_call_arguments.delta", **place, delta=item["arguments"]),
            self._event(
                "response.function_call_arguments.done",
                **place,
                name=item["name"],
                arguments=item["arguments"],
            ),
        ]

    def _event(self, kind: str, **fields: Any) -> bytes:
        self._sequence += 1
        return named_event(kind, sequence_number=self._sequence, **fields)

    def _message(self, status: str, content: list[Json]) -> Json:
        return {
            "id": self._message_id,
            "type": "message",
            "role": "assistant",
            "status": status,
            "content": content,
        }

    def whole(self, answers: Sequence[Collector], completion: Completion) -> Json:
        [answer] = answers
        cut = completion.finish is Finish.LENGTH
        status = "incomplete" if cut else "completed"
        output = [self._reasoning(answer.thought)] if answer.thought else []
        if answer.text or not answer.calls:
            answer.last_tokens()
            tokens = answer.logprobs.taken if answer.logprobs else []
            output.append(self._message(status, [_part(answer.text, listed(self.pieces, tokens))]))
        output += map(self._call, answer.calls)
        self._keep(output, completion)
        return self._response(status) | {
            "completed_at": None if cut else int(time.time()),
            "incomplete_details": {"reason": "max_output_tokens"} if cut else None,
            "output": output,
            "usage": _usage(completion, answer.thought),
            "hearthnet": provenance(completion),
        }

    def _keep(self, output: list[Json], completion: Completion) -> None:
        if (before := self._asked.steps) is None:
            return
        calls = any(item["type"] == "function_call" for item in output)
        steps = {item["id"]: self._step(item, calls) for item in output}
        self._stored = self._cache.keep(self.id, before, steps, (completion, *self.builds_on))

    def _step(self, item: Json, calls: bool) -> Step | None:
        if item["type"] == "function_call":
            function = {name: item.get(name) for name in ("name", "namespace", "arguments")}
            return Called(item["call_id"], read_call(Fields(function)))
        if item["type"] == "message":
            text = item["content"][0]["text"]
            return Continued(text) if self.parsed.request.continues else Said(Message("assistant", text))
        return Reasoned(item["content"][0]["text"]) if calls else None

    def _call(self, call: ToolCall) -> Json:
        item = {
            "id": new_id("fc_"),
            "type": "function_call",
            "status": "completed",
            "call_id": new_id("call_"),
        }
        if namespace := self.parsed.namespaces[call.name]:
            item["namespace"] = namespace
        return item | {
            "name": call.name.removeprefix(namespace and f"{namespace}."),
            "arguments": call.arguments,
        }

    def _response(self, status: str) -> Json:
        request = self.parsed.request
        return (
            _CONSTANT
            | self._asked.echo
            | {
                "id": self.id,
                "object": "response",
                "created_at": self.created,
                "status": status,
                "model": request.model,
                "output": [],
                "max_output_tokens": request.max_tokens,
                "temperature": request.temperature,
                "top_p": request.top_p,
                "top_logprobs": request.logprobs or 0,
                "presence_penalty": request.presence_penalty,
                "frequency_penalty": request.frequency_penalty,
                "parallel_tool_calls": self.parsed.parallel_calls,
                "store": self._stored,
            }
        )


def _part(text: str, logprobs: object) -> Json:
    return {"type": "output_text", "text": text, "annotations": [], "logprobs": logprobs}


def _usage(completion: Completion, thought: str) -> Json:
    """A thought's tokens are estimated from its length, since hosts count only the whole answer's."""
    reasoning = min(completion.completion_tokens, len(thought.encode()) // BYTES_PER_TOKEN)
    return {
        "input_tokens": completion.prompt_tokens,
        "input_tokens_details": {"cached_tokens": completion.cached_tokens, "cache_write_tokens": 0},
        "output_tokens": completion.completion_tokens,
        "output_tokens_details": {"reasoning_tokens": reasoning},
        "total_tokens": completion.prompt_tokens + completion.completion_tokens,
    }
