"""No flood, of prompts or of other audits, keeps an audit waiting. The stand-in, in virtual time."""

import random
from contextlib import suppress

import pytest

from hearthnet.lab.bench.workload import prose
from hearthnet.models.engine import Busy, Grade, latest
from hearthnet.models.placement import Placement
from hearthnet.models.profiles import SLOW
from hearthnet.models.scheduler import MAX_READ_AHEAD
from hearthnet.models.standin import STANDIN, reference
from tests.models.test_scheduler import Host, chat


class Juror(Host):
    def __init__(self):
        super().__init__(SLOW)

    def hear(self, name, tokens, done=lambda grade: None, **how):
        request = chat(prose(name, tokens))
        self.engine.score(request, reference(STANDIN, request), done, **how)

    def seconds_to_judge(self, tokens, **how):
        began, grades = self.world.time, []
        self.hear("the audit that matters", tokens, grades.append, **how)
        assert self.world.run_until(lambda: grades, 1000)
        assert grades == [Grade.PASS]
        return self.world.time - began

    def keep_sending_prompts(self, lots):
        for _ in range(150):
            with suppress(Busy):
                text = prose(f"p{lots.random()}", lots.choice([1, 1, 1, 300]))
                self.start(chat(text, max_tokens=1), "", tier=lots.choice([0, 0, 5]))
        self.world.at(self.world.time + 2, lambda: self.keep_sending_prompts(lots))

    def keep_lane_full(self, lane, tokens, held):
        self.hear(
            "flood", tokens, lambda grade: self.keep_lane_full(lane, tokens, held), lane=lane, held=held
        )


@pytest.mark.parametrize("held", [False, True])
@pytest.mark.parametrize("tokens", [100, 3000])
def test_a_full_queue_of_prompts_costs_an_audit_two_seconds_and_twice_its_own_time(held, tokens):
    alone, juror = Juror().seconds_to_judge(tokens, held=held, lane=b"host"), Juror()
    juror.start(chat(prose("long", 20_000)), "long")
    juror.keep_sending_prompts(random.Random(1))
    juror.world.run(5)
    with pytest.raises(Busy):
        juror.start(chat(prose("one more", 20_000)), "more")
    assert juror.seconds_to_judge(tokens, held=held, lane=b"host") <= 2.01 + 3 * alone


@pytest.mark.parametrize("held", [False, True])
@pytest.mark.parametrize("tokens", [300, 20_000])
def test_strangers_own_transcripts_in_forty_lanes_cost_another_audit_no_more(held, tokens):
    alone, juror = Juror().seconds_to_judge(1000), Juror()
    for number in range(80):
        juror.keep_lane_full(b"%d" % (number // 2), tokens, held)
    assert juror.seconds_to_judge(1000) <= 2.01 + 3 * alone
    juror.world.run(90)
    assert juror.seconds_to_judge(1000, lane=b"another host") <= 2.01 + 3 * alone


def test_a_later_turns_audit_takes_a_long_ones_place_ahead_of_a_prompt_that_no_more_may_pass():
    juror, grades = Juror(), []
    juror.hear("first", 1000, grades.append, held=True)
    began, puller = juror.world.time, juror.start(chat(prose("prompt", 2000)), "prompt", patience=3.1)
    juror.hear("all its leeway", 650, grades.append, held=True)
    step = chat(prose("task", 100), "Done.", "Go on.")
    juror.engine.score(step, reference(STANDIN, step), grades.append, held=True)
    assert juror.world.run_until(lambda: grades, 0.2)
    assert juror.world.run_until(lambda: puller.tokens, 100)
    assert juror.world.time - began <= latest(puller.generation.wait, 3.1)
    assert juror.world.run_until(lambda: grades == [Grade.PASS] * 3, 1)


def test_an_audit_that_is_short_only_after_a_long_one_does_not_take_its_place():
    juror, kept = Juror(), Placement(salt=b"one conversation")
    began, puller = juror.world.time, juror.start(chat(prose("prompt", 2000)), "prompt", patience=3.1)
    juror.hear("all its leeway", 1000, placement=kept, held=True)
    step = chat(prose("all its leeway", 1000), "Done.", "Go on.")
    juror.engine.score(step, reference(STANDIN, step), lambda grade: None, kept, held=True)
    juror.world.run(2)
    juror.hear("one too many", 600, held=True)
    assert juror.world.run_until(lambda: puller.tokens, 100)
    assert juror.world.time - began <= latest(puller.generation.wait, 3.1)


def test_audits_that_no_one_waits_for_leave_a_prompt_its_announced_wait():
    juror = Juror()
    juror.keep_lane_full(b"flood", 5000, held=False)
    for number, tokens in enumerate([100, 8000, 100, 20_000, 50]):
        began, puller = juror.world.time, juror.start(chat(prose(f"p{number}", tokens)), f"p{number}")
        assert juror.world.run_until(lambda puller=puller: puller.tokens, 100)
        assert juror.world.time - began <= latest(puller.generation.wait)


def test_an_engine_that_is_closed_leaves_no_audit_waiting():
    juror, grades = Juror(), []
    for held in False, True:
        juror.hear("unfinished", 5000, grades.append, held=held)
    juror.engine.close()
    juror.world.run(60)
    assert grades == [None, None]


@pytest.mark.parametrize("tokens", [20, 1000])
def test_a_flood_of_audits_that_claim_a_waiting_user_leaves_prompts_a_third_of_the_time(tokens):
    juror = Juror()
    for number in range(200):
        juror.keep_lane_full(b"%d" % (number // 10), tokens, held=True)
    juror.world.run(10)
    began = juror.world.time
    for number in range(10):
        juror.answer(chat(prose(f"p{number}", 1000), max_tokens=1), f"p{number}", patience=5)
    assert juror.world.time - began < 3 * 10


def test_reading_ahead_delays_no_shorter_job_and_leaves_an_audit_only_the_answer():
    alone, juror, kept = Juror().seconds_to_judge(100), Juror(), Placement(salt=b"kept")
    for number in range(100):
        juror.engine.read_ahead(chat(prose(f"flood{number}", 20_000)), Placement(salt=b"%d" % number))
    juror.engine.read_ahead(chat(prose("the audit that matters", 3000)), kept)
    assert len(juror.engine._background) == MAX_READ_AHEAD
    assert juror.seconds_to_judge(100) == pytest.approx(alone)
    juror.world.run(2)
    assert juror.seconds_to_judge(3000, placement=kept) == pytest.approx(1, abs=0.1)


@pytest.mark.parametrize(("tokens", "behind"), [(3000, True), (20_000, False)])
def test_only_audits_that_another_would_wait_for_put_a_juror_behind(tokens, behind):
    juror = Juror()
    for number in range(6):
        juror.hear(f"h{number}", tokens, held=True)
    assert juror.engine.is_behind(4096) is behind and juror.engine.is_behind(32_768) is not behind


def test_a_declined_prompt_is_read_meanwhile_though_others_are_read_ahead():
    juror, asked = Juror(), chat(prose("declined", 2000))
    for number in range(2):
        juror.engine.read_ahead(chat(prose(f"ahead{number}", 5000)), Placement(salt=b"%d" % number))
    with pytest.raises(Busy) as busy:
        juror.start(asked, "declined", patience=1)
    juror.world.run(busy.value.wait)
    assert juror.start(asked, "declined", patience=0.2)
