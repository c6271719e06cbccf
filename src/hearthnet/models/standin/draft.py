"""A stand-in answer in the making, with no pacing and no cache."""

from collections.abc import Iterator, Sequence
from copy import copy

from hearthnet.ledger.records import Model
from hearthnet.models.ending import Ending, check_room
from hearthnet.models.engine import Answer, Token
from hearthnet.models.odds import Candidate, Odds
from hearthnet.models.penalties import Said
from hearthnet.models.prefixes import TOKEN_BYTES
from hearthnet.models.request import MAX_PENALTY_WINDOW, Request, check_features
from hearthnet.models.standin import sampler
from hearthnet.models.standin.examples import check_fit, rehearse, structured
from hearthnet.models.standin.sampler import NOISE_POSITIONS
from hearthnet.models.standin.tokenizer import END, encode_prompt, encode_tokens, tokenize
from hearthnet.models.standin.weights import CANDIDATES, LOGIT_ROWS, MODULUS, advance, weights_of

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
        self._said: Said | None = None
        self._end: int | None = None
        """The count at which prose ends by itself. An agent that sets no limit takes a cut for an error."""
        self.script = b""
        """The whole answer, if it is a tool call or JSON."""
        if request.tools or request.schema:
            words = copy(self)
            self.script = structured(request, lambda: words._draw(1)[0].text.strip(b" .,").decode()).encode()
        if request.tools and not request.max_tokens:
            self._end = model.default_max_tokens
        if request.penalised:  # As in every release, it counts no prompt, and by default all of its answer.
            self._said = Said(request, (), MAX_PENALTY_WINDOW)

    def write(self, count: int) -> list[Token]:
        """The next `count` tokens, which become part of the context. They may run past the answer's end."""
        state, tokens = self.state, self._draw(count)
        if self.request.logprobs is None:
            return tokens
        return list(self._with_odds(state, tokens))

    def _with_odds(self, state: int, tokens: list[Token]) -> Iterator[Token]:
        """A token of a script, or the end, is certain."""
        weights = self._weights
        for token in tokens:
            mixed = state * weights.mixer % MODULUS
            candidates = weights.candidates[mixed % len(weights.candidates)]
            if self.script or token == END:
                ranked: tuple[Candidate, ...] = (Candidate(token.id, token.text, 0),)
            else:
                ranked = sampler.ranking(candidates, weights.logits[mixed % LOGIT_ROWS])
            own = next(each.surprise for each in ranked if each.id == token.id)
            yield Token(token.id, token.text, odds=Odds(own, ranked[: self.request.logprobs]))
            state = advance(state, encode_tokens([token]))

    def _draw(self, count: int) -> list[Token]:
        if self.script:
            tokens = tokenize(
                self.script[self.position * TOKEN_BYTES : (self.position + count) * TOKEN_BYTES]
            )
            tokens += [END] * (count - len(tokens))
            self.read(tokens)
            return tokens
        mixer, candidates = self._weights.mixer, self._weights.candidates
        logits, gumbel, rows, state = self._logits, self._gumbel, len(candidates), self.state
        counts = self._said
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
                    counts.add(token.id)
        if self._end:
            tokens = [END if n >= self._end else each for n, each in enumerate(tokens, self.position + 1)]
        self.state = state
        self.position += count
        return tokens

    def read(self, tokens: Sequence[Token]) -> None:
        """Make `tokens` part of the context, whatever the model would have said."""
        self.state = advance(self.state, encode_tokens(tokens))
        self.position += len(tokens)
        if self._said is not None:
            for token in tokens:
                self._said.add(token.id)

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
    strict = request.schema or any(tool.strict for tool in request.tools)
    if strict and (script := Draft(model, request, advance(0, prompt)).script):
        check_fit(request, script.decode())


def reference(model: Model, request: Request) -> Answer:
    """The right answer."""
    check_request(model, request)
    prompt = encode_prompt(request)
    prompt_tokens = len(prompt) // TOKEN_BYTES
    draft = Draft(model, request, advance(0, prompt))
    ending = Ending(model, request, prompt_tokens)
    tokens: list[Token] = []
    while not ending.finish:
        batch = draft.write(min(ending.room, BATCH_TOKENS))
        tokens += batch[: ending.admit(batch)]
    return Answer(tuple(tokens), 0, prompt_tokens, ending.finish)
