"""What is done with the logits of one sequence: check the tokens that it came with, then write more.

A token is steered if the request could have made the model magnify rounding there, or took away its choice.
A host marks an answer that has such a token, or a slow grammar. A juror counts every token of an answer with
no mark. In a marked one it excuses only those that it finds steered itself.

The scheduler's thread calls `stop` and `take`, and reads. The batcher does the rest, on one thread at a time.
"""

from array import array
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cached_property
from math import inf

from hearthnet.ledger.records import Model
from hearthnet.models.call_forms import renderer_for
from hearthnet.models.ending import Ending, ending_is_valid
from hearthnet.models.engine import Answer, Finish, Token
from hearthnet.models.llama import odds, sampler
from hearthnet.models.llama.budget import ThoughtBudget
from hearthnet.models.llama.compiler import OutOfTime, TooCostly
from hearthnet.models.llama.doubts import Doubts
from hearthnet.models.llama.drafts import PASS_TOKENS, Drafter
from hearthnet.models.llama.drawing import Draw, Row
from hearthnet.models.llama.embeddings import Embeddings
from hearthnet.models.llama.evidence import BLANK, UNRELATED_SPREAD, Evidence, Sample
from hearthnet.models.llama.grammar import Grammar, GrammarError
from hearthnet.models.llama.native import Logits
from hearthnet.models.llama.runs import Runs
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.penalties import Said
from hearthnet.models.request import Request
from hearthnet.models.text import Thoughts
from hearthnet.models.tool_calls import OPEN

Callback = Callable[[], object]


@dataclass
class Setting:
    """What all the tasks of one backend share."""

    model: Model
    vocabulary: Vocabulary
    embeddings: Embeddings
    counters: dict[str, float]
    post: Callable[[Callback], object]
    """Runs a callback on the scheduler's thread."""
    wake: Callback
    """Tells the model's thread to look at its tasks again."""
    turn_tokens: frozenset[int] = frozenset()
    """As `Prompter.turn_tokens` has them."""


class Task:
    """The logits at `ids[wanted]` decide the answer's token number `position`."""

    kind = "prefill"
    streaming = False
    _start = 0
    """Where the tokens of the answer's newest host begin."""
    _excusable = True
    """Whether the tokens that are weighed may have been steered."""
    _doubts: Doubts | None = None
    again = range(0)
    """The places in `ids` that are to be read once more, in one pass, for `see_again`."""

    def __init__(
        self,
        setting: Setting,
        request: Request,
        prompt: bytes,
        grammar: Grammar | None,
        tokens: Sequence[Token],
    ) -> None:
        self.setting = setting
        self.request = request
        self.tokens = list(tokens)
        self.ids = array("I", prompt)
        self.prompt_tokens = len(self.ids)
        self.ids.extend(token.id for token in tokens)
        self.position = 0
        self.evidence = Evidence()
        self.over = self.spoilt = False
        """Whether it needs no more of the model, and whether its cells are not to be trusted."""
        self.read = 0
        self._grammar = grammar
        budget = None if request.continues else request.thinking_budget
        vocabulary, stops = setting.vocabulary, " ".join(request.stop)
        self._budget = None
        if budget is not None:
            self._budget = ThoughtBudget(vocabulary, renderer_for(setting.model, request), budget)
        named = [id for id, spelling in vocabulary.markup.items() if spelling in stops] if stops else []
        self._final = {id for id in named if vocabulary.markup[id] and not vocabulary.pieces[id]}
        """The control tokens after which the answer ends. They have no text for a stop string to find."""
        self._final |= frozenset() if request.raw else setting.turn_tokens
        self._said = Said(request, self.ids[: self.prompt_tokens])
        self._runs = Runs(self.ids, setting.vocabulary.pieces, setting.embeddings)
        self._stopped = False

    @property
    def wanted(self) -> int:
        return self.prompt_tokens - 1 + self.position

    @property
    def context(self) -> bytes:
        return self.ids.tobytes()

    def stop(self) -> None:
        self._stopped = self.over = True
        self.setting.wake()

    def prepare(self) -> Draw | None:
        """Do what a stream's next token needs, but for the logits. `see` does it otherwise."""
        return None

    def guess(self) -> list[tuple[int, float]]:
        """A stream's next tokens, as `Drafter.guess` has them."""
        return []

    def see(self, row: Row) -> None:
        if self.over or self.again:
            return
        # An overflow in a backend is no answer to sign, and no ground to judge one.
        # Guard: test_non_finite_logits_are_neither_signed_nor_judged
        if not row.finite:
            self.break_off()
            return
        self._step(row)

    def see_again(self, row: Row | None) -> None:
        """Take the logits after `again`, or None if those tokens can't be read once more."""
        raise NotImplementedError

    def break_off(self, spoilt: bool = True) -> None:
        """End without a result."""
        self.spoilt = spoilt
        if not self.over:
            self.over = True
            self._on_broken()

    def _on_broken(self) -> None:
        raise NotImplementedError

    def _step(self, row: Row) -> None:
        raise NotImplementedError

    def _tell(self, callback: Callback) -> None:
        self.setting.post(lambda: self._stopped or callback())

    def _are_tokens(self) -> bool:
        pieces, request = self.setting.vocabulary.pieces, self.request
        return all(
            token.id < len(pieces)
            and token.text == pieces[token.id]
            and odds.are_possible(token, request, pieces)
            for token in self.tokens
        )

    def _allowed(self, logits: Logits) -> tuple[Logits, bytes]:
        """The logits to draw from, and a mask that has yet to be applied to them."""
        if self.request.penalised:
            logits = sampler.penalise(logits, self.request, self._said)
        if suppressed := self.setting.vocabulary.suppressed:
            logits = logits.copy()
            logits[suppressed] = -inf
        mask = self._grammar.mask() if self._grammar else b""
        ends = self.setting.vocabulary.end_tokens
        if self.position and self.tokens[self.position - 1].id in self._final:
            return sampler.only(logits, ends), b""
        if self.request.structured:  # A model that would go on to prose has finished.
            logits = sampler.ending_instead(logits, mask, ends[0], self.request)
        return (self._budget.restrict(sampler.masked(logits, mask)), b"") if self._budget else (logits, mask)

    def _advance(self) -> None:
        token = self.tokens[self.position]
        if self._grammar:
            self._grammar.advance(token.id)
        if self._budget:
            self._budget.advance(token)
        self._said.add(token.id)
        self.position += 1

    @cached_property
    def _was_given_markup(self) -> bool:
        return not all(token.text for token in self.tokens[: self._start])  # A control token has no text.

    def _is_tippable(self) -> bool:
        """Whether the requester may have made a context that magnifies rounding at the next token."""
        # A control token among the given ones may be a forger's own, so it excuses none of those.
        free_markup = self.request.raw or (self.position >= self._start and self._was_given_markup)
        return free_markup or self._runs.bear_on(self.wanted + 1)

    def _weigh(self, row: Row) -> bool:
        """Add the next token to the evidence. False once there is no more to weigh."""
        token, request, position = self.tokens[self.position], self.request, self.position
        allowed = sampler.masked(*self._allowed(row.logits))
        whole = self.evidence.whole
        margin = sampler.margin(allowed, request, position, token.id) if whole else 0.0
        distance = odds.distance(row.logits, request, position, token, self.setting.model.tolerances)
        # Without the grammar, only the host's taking the favourite shows that it was allowed.
        forced = bool(allowed[row.best] == -inf) or not (whole or token.id == row.best)
        steered = self._excusable and (forced or self._is_tippable())
        self.evidence.add(Sample(token.id, margin, distance), steered)
        if self._doubts:
            self._doubts.note(token, position, row.logits, allowed)
        self.evidence.forced |= steered and forced
        self.evidence.blanks += token.fingerprint == BLANK and distance > UNRELATED_SPREAD
        # Last, so that a token which breaks the grammar has been weighed.
        if margin < inf:
            self._advance()
        return margin < inf and self.position < len(self.tokens)


class Audit(Task):
    kind = "audit"

    def begin(
        self, answer: Answer, done: Callable[[Evidence | None], object], uncompiled: TooCostly | None
    ) -> None:
        self._done, self._start, self._excusable = done, answer.start, answer.marked
        if uncompiled:
            self._lose_grammar(isinstance(uncompiled, OutOfTime))
        if not (
            answer.prompt_tokens == self.prompt_tokens
            and answer.start <= len(self.tokens)
            and self._are_tokens()
            and ending_is_valid(self.setting.model, self.request, answer)
        ):
            self.evidence = Evidence.impossible()
            self._conclude()
        elif answer.start == len(self.tokens):
            self._conclude()
        # A grammar can take milliseconds for a token, so it follows the earlier hosts' on the model's thread.
        while not (self.over or self._grammar) and self.position < answer.start:
            self._advance()

    def read_doubts_again(self) -> None:
        """Call it before the task is read. Calibration doesn't, since it measures single readings."""
        self._doubts = Doubts(self.request, self.evidence, self.setting.model.tolerances)

    def see_again(self, row: Row | None) -> None:
        if self._doubts and row and row.finite:
            self._doubts.weigh(row.logits)
        self._settle()

    def _settle(self) -> None:
        if self._doubts and (reading := self._doubts.next_reading()):
            position, count = reading
            self.again = range(self.prompt_tokens + position)[-count:]
        else:
            self._conclude()

    def _lose_grammar(self, out_of_time: bool) -> None:
        """Go on with the fingerprints, which need none. A faster host would have marked its answer."""
        self._grammar, self.evidence.whole = None, False
        self.evidence.unexcused_delay = out_of_time and not self._excusable

    @property
    def _out_of_time(self) -> bool:
        return bool(self._grammar and self._grammar.out_of_time)

    def _step(self, row: Row) -> None:
        try:
            if self.position < self._start:
                # Each mask saves work for the next, and one that starts cold may be past llguidance's limits.
                if self._grammar:
                    self._grammar.mask()
                self._advance()
            elif not self._weigh(row):
                self._settle()
        except GrammarError:
            self._lose_grammar(self._out_of_time)
            self._step(row)

    def _advance(self) -> None:
        try:
            super()._advance()
        except GrammarError:
            # An honest host's last token may break the grammar, which no token is then left to need.
            if self.position < len(self.tokens) - 1:
                self._lose_grammar(self._out_of_time)
            self._grammar = None
            super()._advance()

    def _conclude(self) -> None:
        self.over = True
        self.setting.counters["model_audits"] += 1
        self._tell(lambda: self._done(self.evidence))

    def _on_broken(self) -> None:
        self._tell(lambda: self._done(None))


class Writing(Task):
    finish: Finish | None = None
    rejected = unproved = broken = marked = False
    unenforceable = ""
    _prepared = -1
    """The position that `_draw` and `_tippable` are for."""

    def begin(self, on_first: Callback, on_end: Callback) -> None:
        self._on_first, self._on_end = on_first, on_end
        self._start = self._taken = len(self.tokens)
        self.marked = bool(self._grammar and self._grammar.slow)
        self._draw = Draw(self.request, len(self.setting.vocabulary.pieces))
        self._drafter = Drafter()
        self._ending = Ending(self.setting.model, self.request, self.prompt_tokens)
        self._finish: Finish | None = None
        """Set after the last token is appended, so a reader that sees it has seen them all."""
        if self._ending.admit(self.tokens) < len(self.tokens) or not self._are_tokens():
            self._reject()

    def take(self) -> list[Token]:
        self.finish = self._finish
        tokens = self.tokens[self._taken :]
        self._taken += len(tokens)
        self.setting.counters["model_generated_tokens"] += len(tokens)
        return tokens

    def stop(self) -> None:
        super().stop()
        # They lead back here, which would keep the prompt until a full collection.
        self._on_first = self._on_end = lambda: None

    def prepare(self) -> Draw:
        if self._prepared != self.position:
            self._prepared = self.position
            self._draw.at(self.position)
            self._tippable = self.marked or self._is_tippable()
            if self._grammar:
                self._grammar.prepare()
        return self._draw

    def guess(self) -> list[tuple[int, float]]:
        return self._drafter.guess(self.ids, min(max(PASS_TOKENS), self._ending.room) - 1)

    def choose(self, row: Row) -> Token:
        allowed, mask = self._allowed(logits := row.logits)
        id = self.prepare().winner(row if allowed is logits else Row(allowed), mask)
        if not sampler.is_allowed(allowed, mask, id):
            raise GrammarError
        self.marked |= self._tippable or not sampler.is_allowed(allowed, mask, row.best)
        return self.token(id, row)

    def token(self, id: int, row: Row) -> Token:
        """With all that is signed of the logits that it follows from."""
        pieces, count = self.setting.vocabulary.pieces, self.request.logprobs
        told = None if count is None else odds.odds_of(row.logits, id, count, pieces)
        return Token(id, pieces[id], self._draw.fingerprint(row), told)

    def _step(self, row: Row) -> None:
        try:
            self._go_on(row)
        except GrammarError:
            # Or a cheat could lead the grammar astray, and have honest hosts refuse the request for it.
            if self._rejects_given():
                return
            self.unenforceable = self._followed()
            self.break_off(spoilt=False)

    def _rejects_given(self) -> bool:
        """End the task if the tokens that were weighed are wrong, and say whether they are."""
        evidence, tolerances = self.evidence, self.setting.model.tolerances
        # Guard: test_a_real_answer_continues_after_right_tokens_and_never_after_wrong_ones
        if evidence.margins and evidence.bars_continuing(tolerances):
            self.unproved = not evidence.disproves(tolerances)
            self._reject()
        return self.rejected

    def _followed(self) -> str:
        """The parameter whose schema the answer so far follows, if the request has any."""
        request, form = self.request, self.setting.vocabulary.call_form
        written = b"".join(token.text for token in self.tokens).decode(errors="replace")
        said = Thoughts(request.may_think, self.setting.vocabulary.marks).feed(written)[1]
        if request.schema and not (
            request.must_call or said.startswith((OPEN, form.opening if form else OPEN))
        ):
            return "response_format"
        return "tools" if request.tools else ""

    def _go_on(self, row: Row) -> None:
        if self.position < len(self.tokens):
            if self._weigh(row) or self._rejects_given() or not self._ending.finish:
                return
        else:
            token = self.choose(row)
            self.marked |= bool(self._grammar and self._grammar.slow)
            self._ending.admit([token])
            self.ids.append(token.id)
            self.tokens.append(token)
            self._advance()
        if self._ending.finish:
            self._finish, self.over = self._ending.finish, True
        if not self.streaming:
            self.streaming = True
            self._tell(self._on_first)
        if self._finish:
            self._tell(self._on_end)

    def _reject(self) -> None:
        self.rejected = self.over = True
        self._tell(self._on_end)

    def _on_broken(self) -> None:
        self.broken = True
        self._tell(self._on_end)
