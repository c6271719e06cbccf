"""Formats an answer as Ollama does. A stream is one JSON object a line."""

import time
from collections.abc import Sequence

import msgspec

from hearthnet.gateway.api.collector import Collector
from hearthnet.gateway.api.logprobs import listed
from hearthnet.gateway.api.pieces import to_json
from hearthnet.gateway.api.reply import Json, Reply, new_id, provenance
from hearthnet.gateway.logprobs import Scored
from hearthnet.gateway.outcome import Completion, Failure, State
from hearthnet.models.engine import Finish
from hearthnet.models.request import ToolCall

# The start of the next line, sent with each that is not the last. Ollama's own client takes a stream that is
# cut between two lines for a whole one, and fails only on an unfinished line. JSON parsers skip a space.
_MORE = b" "


class OllamaReply(Reply):
    id_prefix, stream_type = "chat-", "application/x-ndjson"

    @classmethod
    def error(cls, failure: Failure) -> Json:
        return {"error": failure.message, "code": failure.code}

    def whole(self, answers: Sequence[Collector], completion: Completion) -> Json:
        said = (self._piece(each.text, each.thought, each.calls, each.last_tokens()) for each in answers)
        return next(said, self._piece("")) | _ending(answers, completion)

    def opening(self) -> bytes:
        return b""

    def thought(self, text: str, index: int) -> bytes:
        return _line(self._piece("", text)) + _MORE

    def delta(self, text: str, index: int, tokens: Sequence[Scored] = ()) -> bytes:
        return _line(self._piece(text, tokens=tokens)) + _MORE

    def ping(self) -> bytes:
        return self.delta("", 0)

    def closing(self, answers: Sequence[Collector], completion: Completion) -> bytes:
        calls = (_line(self._piece("", calls=each.calls)) + _MORE for each in answers if each.calls)
        tokens = [token for each in answers for token in each.last_tokens()]
        return b"".join(calls) + _line(self._piece("", tokens=tokens) | _ending(answers, completion))

    def broken(self, failure: Failure) -> bytes:
        return _line(self.error(failure))

    def _piece(
        self, text: str, thought: str = "", calls: Sequence[ToolCall] = (), tokens: Sequence[Scored] = ()
    ) -> Json:
        now = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
        said = self._said(text, {"thinking": thought} if thought else {}, calls)
        if tokens:
            said["logprobs"] = listed(self.pieces, tokens)
        return {"model": self.parsed.request.model, "created_at": now} | said | {"done": False}

    def _said(self, text: str, thinking: Json, calls: Sequence[ToolCall]) -> Json:
        called = {"tool_calls": [_call(*each) for each in enumerate(calls)]} if calls else {}
        return {"message": {"role": "assistant", "content": text} | thinking | called}


class GenerateReply(OllamaReply):
    def _said(self, text: str, thinking: Json, calls: Sequence[ToolCall]) -> Json:
        return {"response": text} | thinking


def _line(data: Json) -> bytes:
    return to_json(data) + b"\n"


def _call(index: int, call: ToolCall) -> Json:
    function = {"index": index, "name": call.name, "arguments": msgspec.Raw(call.arguments)}
    return {"id": new_id("call_"), "function": function}


def _ending(answers: Sequence[Collector], completion: Completion) -> Json:
    if not answers:
        return {"done": True, "done_reason": "load"}
    steps = answers[0].trace.steps
    first = next((step.seconds for step in steps if step.state is State.STREAMING), 0)
    seconds = {"total": steps[-1].seconds, "load": 0, "prompt_eval": first, "eval": steps[-1].seconds - first}
    return {
        "done": True,
        "done_reason": "length" if completion.finish is Finish.LENGTH else "stop",
        "prompt_eval_count": completion.prompt_tokens,
        "prompt_eval_cached_count": completion.cached_tokens,
        "eval_count": completion.completion_tokens,
        # In nanoseconds. Clients divide by them.
        **{f"{name}_duration": max(1, round(value * 1e9)) for name, value in seconds.items()},
        "hearthnet": provenance(completion),
    }
