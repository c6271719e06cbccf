"""Where an answer ends. Hosts, gateways and jurors all use this one rule."""

from bisect import bisect_left
from collections.abc import Sequence
from copy import deepcopy
from itertools import accumulate

from hearthnet.ledger.records import Model
from hearthnet.models.call_forms import renderer_for
from hearthnet.models.engine import Answer, Finish, Token
from hearthnet.models.request import Request, RequestError, answer_limit
from hearthnet.net.wire import encode

# An answer with logprobs ends once its tokens take this much, so that it reaches jurors beside any request.
MAX_LOGPROBS_BYTES = 800 << 10


def context_error(model: Model, prompt_tokens: int | None = None) -> RequestError:
    """Clients match these words, which are OpenAI's and then Anthropic's, to shorten a prompt themselves."""
    counts = f": {prompt_tokens} tokens > {model.context - 1} maximum" if prompt_tokens else ""
    return RequestError(
        f"This model's maximum context length is {model.context} tokens, and the prompt is too long{counts}. "
        "Shorten the messages.",
        "messages",
        "context_length_exceeded",
    )


def check_room(model: Model, prompt_tokens: int) -> None:
    if prompt_tokens >= model.context:
        raise context_error(model, prompt_tokens)


class Ending:
    """Follows an answer to the first token that ends it."""

    def __init__(self, model: Model, request: Request, prompt_tokens: int) -> None:
        self.room = answer_limit(model, request, prompt_tokens)
        self.finish: Finish | None = None if self.room > 0 else Finish.LENGTH
        self._end_tokens = frozenset(model.end_tokens)
        self._renderer = renderer_for(model, request)
        self._size = None if request.logprobs is None else 0

    def admit(self, tokens: Sequence[Token]) -> int:
        """Take the next tokens, and return how many of them belong to the answer."""
        if self.finish:
            return 0
        if self._size is not None:
            sizes = list(accumulate((len(encode(token)) for token in tokens), initial=self._size))
            self._size = sizes[-1]
            if self._size >= MAX_LOGPROBS_BYTES:
                self.room = min(self.room, bisect_left(sizes, MAX_LOGPROBS_BYTES))
        tokens = tokens[: self.room]
        ids = [token.id for token in tokens]
        last = min(map(ids.index, self._end_tokens.intersection(ids)), default=len(tokens))
        if self._renderer.stops:
            last = self._completes_stop(tokens[:last])
        count = min(last + 1, len(tokens))
        if last < len(tokens):
            self.finish = Finish.STOP
        self.room -= count
        if not self.room and not self.finish:
            self.finish = Finish.LENGTH
        return count

    def _completes_stop(self, tokens: Sequence[Token]) -> int:
        """The place of the first token that is known to, or else their count."""
        before = deepcopy(self._renderer) if len(tokens) > 1 else None
        self._renderer.feed(tokens)
        if not self._renderer.stop:
            return len(tokens)
        start, end = 0, len(tokens)
        while before and end - start > 1:
            middle, trial = (start + end) // 2, deepcopy(before)
            trial.feed(tokens[start:middle])
            before, start, end = (before, start, middle) if trial.stop else (trial, middle, end)
        return start


def ending_is_valid(model: Model, request: Request, answer: Answer) -> bool:
    """Whether no token follows the answer's end, and its finish reason, if it has one, is the true one."""
    ending = Ending(model, request, answer.prompt_tokens)
    if ending.finish or ending.admit(answer.tokens) < len(answer.tokens):
        return False
    return answer.finish in (None, ending.finish)
