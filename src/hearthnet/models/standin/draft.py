"""A stand-in answer in the making, with no pacing and no cache."""

from collections import Counter
from collections.abc import Sequence
from copy import copy

from hearthnet.ledger.records import Model
from hearthnet.models.ending import Ending, check_room
from hearthnet.models.engine import Answer, Token
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.request import Request, RequestError, answer_limit, check_features
from hearthnet.models.standin import sampler
from hearthnet.models.standin.examples import check_fit, rehearse, structured
from hearthnet.models.standin.sampler import NOISE_POSITIONS
from hearthnet.models.standin.tokenizer import END, encode_prompt, encode_tokens, tokenize
from hearthnet.models.standin.weights import CANDIDATES, LOGIT_ROWS, MODULUS, advance, weights_of
from hearthnet.models.tool_calls import ToolCallParser

# Tokens computed at a time: under a millisecond, and all of an ordinary answer.
BATCH_TOKENS = 512


class Draft:
    """Says which tokens `model` gives next. `state` is the state after the prompt."""

    def __init__(self, model: Model, request: Request, state: int) -> None:
        self.request = request
        self.prompt_state = self.state = state
        self.position = 0
        self._weights = weights_of(model)
        self._logits = sampler.nucleus(self._weights, sampler.Cutoffs.of(request))
        self._gumbel = sampler.scaled_gumbel(request.temperature)
        self._counts = Counter[int]() if request.penalised else None
        """How often each token is in the answer. It is replaced when it changes, so a draft can be copied."""
        self._script = b""
        if request.tools or request.schema:
            words = copy(self)
            text = structured(request, lambda: words.write(1)[0].text.strip(b" .,").decode())
            self._script = text.encode()

    @property
    def script(self) -> bytes:
        """The whole answer, if it is a tool call or JSON."""
        return self._script

    def write(self, count: int) -> list[Token]:
        """The next `count` tokens, which become part of the context. They may run past the answer's end."""
        if self._script:
            tokens = tokenize(
                self._script[self.position * TOKEN_BYTES : (self.position + count) * TOKEN_BYTES]
            )
            tokens += [END] * (count - len(tokens))
            self.read(tokens)
            return tokens
        mixer, candidates = self._weights.mixer, self._weights.candidates
        logits, gumbel, rows, state = self._logits, self._gumbel, len(candidates), self.state
        counts = self._counts = None if self._counts is None else self._counts.copy()
        tokens = []
        while len(tokens) < count:
            page, first = divmod(self.position + len(tokens), NOISE_POSITIONS)
            last = min(NOISE_POSITIONS, first + count - len(tokens))
            noise = sampler.noise(self.request.seed, page)
            for start in range(first * CANDIDATES, last * CANDIDATES, CANDIDATES):
                mixed = state * mixer % MODULUS
                if counts is None:
                    row = logits[mixed % LOGIT_ROWS]
                else:
                    said = [counts[token.id] for token in candidates[mixed % rows]]
                    row = sampler.penalised(self._weights.logits[mixed % LOGIT_ROWS], said, self.request)
                best, winner, place = -MODULUS, start, start
                for logit in row:
                    score = logit + gumbel[noise[place]]
                    if score > best:
                        best, winner = score, place
                    place += 1
                token = candidates[mixed % rows][winner - start]
                state = (state << 32 | token.id) % MODULUS
                tokens.append(token)
                if counts is not None:
                    counts[token.id] += 1
        self.state = state
        self.position += count
        return tokens

    def read(self, tokens: Sequence[Token]) -> None:
        """Make `tokens` part of the context, whatever the model would have said."""
        self.state = advance(self.state, encode_tokens(tokens))
        self.position += len(tokens)
        if self._counts is not None:
            self._counts = self._counts + Counter(token.id for token in tokens)

    def agrees(self, tokens: Sequence[Token]) -> bool:
        """Whether `tokens` are exactly what comes next."""
        return self.write(len(tokens)) == list(tokens)


def read_prompt(model: Model, request: Request) -> bytes:
    check_features(model, request)
    prompt = encode_prompt(request)
    check_room(model, len(prompt) // TOKEN_BYTES)
    return prompt


def check_request(model: Model, request: Request) -> None:
    """Raise the RequestError that a host would, or one for an answer that the stand-in can't get right."""
    prompt = read_prompt(model, request)
    rehearse(request)
    if request.schema or (request.tools and (request.stop or any(tool.strict for tool in request.tools))):
        _checked_draft(model, request, prompt)


def _checked_draft(model: Model, request: Request, prompt: bytes) -> Draft:
    """An answer is the same in every release. So one that was wrong is refused, and never put right."""
    draft = Draft(model, request, advance(0, prompt))
    if script := draft.script:
        room = answer_limit(model, request, len(prompt) // TOKEN_BYTES) * TOKEN_BYTES
        written = script[:room]
        if any(stop.encode() in written for stop in request.stop):
            message = "A stop string is in the stand-in's JSON or call. Leave it out, or use a real model."
            raise RequestError(message, "stop")
        # The end token needs room too.
        if request.tools and len(script) > room - TOKEN_BYTES and _seems_half_a_call(written):
            message = "The stand-in's JSON is cut where it looks like a call's tag. Raise max_tokens."
            raise RequestError(message, "max_tokens")
        check_fit(request, script.decode())
    return draft


def _seems_half_a_call(written: bytes) -> bool:
    """Whether this is cut JSON whose end 0.3.0 left out, because it quotes a call's tag."""
    if written.startswith(b"<"):
        return False
    parser, text = ToolCallParser(), written.decode(errors="replace")
    return "".join(map(str, parser.feed(text))) + parser.flush(cut=True) != text


def reference(model: Model, request: Request) -> Answer:
    """The right answer."""
    prompt = read_prompt(model, request)
    rehearse(request)
    prompt_tokens = len(prompt) // TOKEN_BYTES
    draft = _checked_draft(model, request, prompt)
    ending = Ending(model, request, prompt_tokens)
    tokens: list[Token] = []
    while not ending.finish:
        batch = draft.write(min(ending.room, BATCH_TOKENS))
        tokens += batch[: ending.admit(batch)]
    return Answer(tuple(tokens), 0, prompt_tokens, ending.finish)
