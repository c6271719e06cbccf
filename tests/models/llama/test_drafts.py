"""A draft changes how many passes an answer takes, and nothing else."""

import json
from contextlib import ExitStack, closing
from random import Random

import pytest
from msgspec.structs import replace

from hearthnet.models.engine import Finish, Grade
from hearthnet.models.llama.drafts import PASS_TOKENS, DraftCosts, Drafter
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.native import Context
from hearthnet.models.llama.tasks import Writing
from hearthnet.models.placement import Placement
from hearthnet.models.request import Message, Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.support import Puller, ask

GUESSES = max(PASS_TOKENS) - 1
TEXT = "".join(Random(0).choices("abcdefgh ", k=300))
PLAIN = replace(ask(max_tokens=150), messages=(Message("user", TEXT),))
THINKS = tiny.TURNS + "<think>\n"
REQUESTS = {
    "plain": PLAIN,
    "penalties": replace(PLAIN, frequency_penalty=1.0, repetition_penalty=1.3, top_p=0.9),
    "a mask": replace(PLAIN, schema=json.dumps({"type": "array", "items": {"enum": ["red", "green"]}})),
    "a thought": replace(PLAIN, thinking_budget=21),
    "logprobs": replace(PLAIN, logprobs=0),
}
CODE = """def total(items, rate):
    result = 0
    for item in items:
        if item.price is None:
            raise ValueError(f"{item.name} has no price")
        result += item.price * item.count
    return round(result * (1 + rate), 2)
"""


class Rig:
    """A tiny model, whose readings hardly differ, with guesses that are right but for one in six."""

    def __init__(self, driver, monkeypatch, llama):
        self.driver, self.llama, self.host = driver, llama, Scheduler(driver, llama)
        self.known, self.passes, self.on_pass = [], [], lambda runs: True
        lot, read = Random(0), Context.read

        def guess(task):
            right = self.known[task.position : task.position + GUESSES]
            return [(id if lot.randrange(6) else id ^ 1, 1.0) for id in right]

        def watched(context, runs):
            self.passes.append(runs)
            return read(context, runs) if self.on_pass(runs) else None

        def best(costs, guesses, most_steps):
            count = lot.choice(PASS_TOKENS) - 1
            return [id for id, _ in guesses[:count]] if count <= len(guesses) else []

        monkeypatch.setattr(Writing, "guess", guess)
        monkeypatch.setattr(DraftCosts, "best", best)
        monkeypatch.setattr(Context, "read", watched)

    def answer(self, *requests, given=(), salt=b""):
        pullers = [Puller(self.host, each, given, placement=Placement(salt)) for each in requests]
        self.driver.run_until(lambda: all(each.ended for each in pullers))
        return pullers[0]

    def learn(self, request):
        """Its answer with no drafts, which is guessed from now on."""
        self.known = []
        answer = self.answer(request).answer()
        self.known = [token.id for token in answer.tokens]
        self.passes.clear()
        return answer

    def passes_juror(self, request, answer):
        self.driver.forget()
        return self.driver.weigh(self.llama, request, answer).grade(self.llama.model.tolerances) is Grade.PASS

    @property
    def kept(self):
        return self.llama.counters["model_kept_draft_tokens"]


@pytest.fixture
def start(driver, monkeypatch, tmp_path):
    def start(family="llama", template=tiny.TURNS):
        model, path = tiny.make(tmp_path, family, template)
        llama = stack.enter_context(closing(Llama(driver, model, path, EngineSettings(threads=1))))
        return Rig(driver, monkeypatch, llama)

    with ExitStack() as stack:
        yield start


def said(answer):
    return [token.id for token in answer.tokens], answer.finish, answer.marked


@pytest.mark.parametrize("name", REQUESTS)
def test_an_answer_is_the_same_with_drafts(start, name):
    rig, request = start(template=THINKS if name == "a thought" else tiny.TURNS), REQUESTS[name]
    plain, drafted = rig.learn(request), rig.answer(request).answer()
    assert said(drafted) == said(plain) and rig.kept > len(plain.tokens) / 3
    assert rig.passes_juror(request, drafted)


@pytest.mark.parametrize("family", tiny.LAYERS)
def test_each_kind_of_model_is_right_and_one_that_cannot_go_back_reads_no_draft(start, family):
    rig, request = start(family), replace(PLAIN, max_tokens=600)
    plain, drafted = rig.learn(request), rig.answer(request).answer()
    assert said(drafted) == said(plain) and rig.passes_juror(request, drafted)
    assert bool(rig.kept) is not rig.llama.room.rigid
    assert (rig.llama.draft_pace > 1 / rig.llama.token_seconds) is bool(rig.kept), "frames would show drafts"


def test_an_answer_that_ends_inside_a_draft_leaves_only_its_own_tokens_in_the_cache(start):
    rig = start()
    request = replace(PLAIN, messages=(Message("assistant", TEXT),), raw=True, top_k=3)
    tokens = rig.learn(request).tokens
    places = [n for n, token in enumerate(tokens) if token.text.isalpha() and n > 8]
    assert len(places) > 8
    for place in places[:8]:
        stopped = rig.answer(replace(request, stop=(tokens[place].text.decode(),)), salt=b"a").answer()
        assert stopped.finish is Finish.STOP and said(stopped)[0] == rig.known[: len(stopped.tokens)]
        rest = rig.answer(request, given=stopped.tokens, salt=b"a")
        assert said(rest.answer())[0] == rig.known and rest.generation.cached_tokens
    assert rig.kept


def test_streams_that_share_the_model_read_no_draft(start):
    rig = start()
    rig.learn(PLAIN)
    rig.answer(PLAIN, replace(PLAIN, seed=9, max_tokens=600))
    together = [runs for runs in rig.passes if len(runs) > 1]
    first, last = rig.passes.index(together[0]), rig.passes.index(together[-1])
    assert len(together) == last - first + 1 and {len(run.ids) for runs in together for run in runs} == {1}


def test_a_pool_with_no_room_for_a_draft_takes_a_step(start):
    rig = start()
    plain = rig.learn(PLAIN)
    rig.on_pass = lambda runs: runs[0].outputs < 2
    assert said(rig.answer(PLAIN).answer()) == said(plain) and not rig.kept


def test_a_stream_that_is_set_aside_between_drafts_goes_on_rightly(start):
    rig, request = start(), replace(PLAIN, max_tokens=600)
    plain, paused = rig.learn(request), []

    def pause():
        host = rig.host
        for job in list(host._streams):
            host._leave(job)
            job.tokens = job.task.read + 1
            host.cache.pause(job.entry)
            host._queue.insert(0, job)
            host._schedule()
            paused.append(job)

    rig.on_pass = lambda runs: runs[0].outputs < 8 or not rig.driver.call_from_thread(pause)
    assert said(rig.answer(request).answer()) == said(plain) and paused


def guesses(*ids):
    drafter = Drafter()
    for end in range(1, len(ids) + 1):
        found = drafter.guess(ids[:end], 4)
    return [id for id, _ in found]


def test_a_guess_follows_the_longest_match_and_then_the_place_that_was_last_copied():
    assert guesses(1, 2, 3) == []
    assert guesses(1, 2, 3, 4, 5, 6, 2, 7, 1, 2) == [3, 4, 5, 6]
    assert guesses(7, 1, 2, 1, 2) == [1, 2, 1, 2]
    assert guesses(9, 8, 1, 2, 3, 9, 4, 5, 6, 7, 9, 0, 1, 2, 200_000, 9) == [4, 5, 6, 7]


def test_drafts_stop_where_they_fail_or_cost_too_much_and_return():
    drafter, costs, lot, ids = Drafter(), DraftCosts(), Random(0), []

    def drafts(tokens):
        sizes = []
        for token in tokens:
            ids.append(token)
            sizes.append(len(costs.best(drafter.guess(ids, GUESSES), 99)))
            costs.forget()
        return sizes

    assert sum(map(bool, drafts(lot.choices(range(20), k=600))[200:])) < 8
    assert drafts(ids[:200])[-1] == GUESSES
    for tokens in PASS_TOKENS * 20:
        costs.record(tokens, 2 * tokens)
    sizes = drafts(ids[200:600] * 3)
    assert not sizes[0] and sizes[-1] == GUESSES


def test_a_real_model_edits_code_in_few_passes_and_a_juror_passes_it(driver, llama, monkeypatch):
    monkeypatch.setattr(DraftCosts, "record", lambda *_: None)  # Or a busy machine would decide.
    text = f"```python\n{CODE}```\nRepeat this code exactly."
    request, before = Request(llama.model.name, (Message("user", text),), 1, 70, 0.0), dict(llama.counters)
    [answer] = driver.answer(llama, [request])
    kept = llama.counters["model_kept_draft_tokens"] - before["model_kept_draft_tokens"]
    assert kept > len(answer.tokens) / 2
    driver.forget()
    assert driver.weigh(llama, request, answer).grade(llama.model.tolerances) is Grade.PASS
