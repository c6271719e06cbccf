"""The stand-in engine in virtual time."""

from hashlib import sha256

import pytest
from msgspec.structs import replace

from hearthnet.lab.peak import host_profile
from hearthnet.lab.world import World
from hearthnet.models.engine import Busy, Finish, Grade, Token
from hearthnet.models.placement import Placement
from hearthnet.models.profiles import INSTANT, SLOW, Profile
from hearthnet.models.request import Message
from hearthnet.models.standin import STANDIN, STANDIN_SMALL, StandinEngine, reference
from hearthnet.models.standin.tokenizer import END
from tests.models.support import Puller, ask, text_of


class Rig:
    def __init__(self, profile=SLOW):
        self.world = World(1)
        self.engine = StandinEngine(self.world.machine("10.0.0.1"), STANDIN, profile)

    def start(self, request, given=(), patience=1e6):
        salt = sha256(request.messages[0].content.encode()).digest()[:16]
        return Puller(self.engine, request, given, patience, Placement(salt, texts=(b"text",)))

    def answer(self, request, given=()):
        puller = self.start(request, given)
        assert self.world.run_until(lambda: puller.ended, 1e5)
        return puller

    def grade(self, request, answer):
        grades = []
        self.engine.score(request, answer, grades.append)
        assert self.world.run_until(lambda: grades, 1e5)
        return grades[0]


def long(name, tokens=1000, **fields):
    return ask(f"{name:>4}" * (tokens - 3), **fields)


@pytest.mark.parametrize("profile", [SLOW, INSTANT])
@pytest.mark.parametrize("length", [1, 300, 1300])
def test_an_answer_equals_the_reference_and_costs_two_wakes(profile, length):
    puller = Rig(profile).answer(long("a", max_tokens=length))
    assert puller.answer() == reference(STANDIN, long("a", max_tokens=length))
    assert puller.wakes <= 2


def test_tokens_come_at_the_pace_of_the_profile():
    rig = Rig()
    puller = rig.start(long("a", 2000))
    counts = []
    for seconds in (1.99, 0.02, 1, 6.45, 0.02):
        rig.world.run(seconds)
        puller.pull()
        counts.append(len(puller.tokens))
    assert (puller.generation.wait, counts) == (2, [0, 1, 41, 299, 300])


def test_the_next_turn_finds_prompt_and_answer_in_the_cache():
    rig, request = Rig(), long("a")
    reply = Message("assistant", text_of(rig.answer(request).tokens))
    turn = replace(request, messages=(*request.messages, reply, Message("user", "And?")))
    second = rig.answer(turn)
    assert second.generation.cached_tokens == 1300 // 64 * 64
    assert second.answer() == reference(STANDIN, turn)


def test_the_cache_is_bounded():
    rig = Rig()
    for name in range(60):
        rig.answer(long(name))
    assert len(rig.engine.cache) <= SLOW.cache_tokens // 64


def test_a_common_prefix_in_flight_is_read_once():
    rig = Rig()
    rig.engine.pin(b"text", ask("same" * 2688), 1)
    pullers = [rig.start(ask("same" * 3000 + str(number))) for number in range(5)]
    rig.world.run(4.3)
    assert all(puller.tokens for puller in pullers)
    assert sum(puller.generation.cached_tokens for puller in pullers) == 5 * 2688


def test_the_expected_wait_is_met_also_when_all_streams_are_taken():
    rig = Rig()
    pullers = [rig.start(long(name, 100)) for name in range(40)]
    assert pullers[16].generation.wait > 7
    for puller in pullers:
        rig.world.run_until(lambda puller=puller: puller.tokens, 100)
        assert rig.world.time == pytest.approx(puller.generation.wait, abs=0.01)


def test_a_wait_beyond_the_patience_is_refused_and_a_cancel_frees_the_hardware():
    rig = Rig()
    first = rig.start(long("a", 5000))
    with pytest.raises(Busy) as busy:
        rig.start(long("b", 5000), patience=6)
    assert busy.value.wait == pytest.approx(10)
    first.generation.cancel()
    assert rig.start(long("b", 5000), patience=6).generation.wait == pytest.approx(5)


def test_an_answer_continues_after_right_tokens_and_never_after_wrong_ones():
    right, wrong = reference(STANDIN, ask()).tokens, reference(STANDIN_SMALL, ask()).tokens
    for count in (70, 300):
        continued = Rig().answer(ask(), right[:count])
        assert (tuple(continued.tokens), continued.generation.finish) == (right, Finish.LENGTH)
    rejected = Rig().answer(ask(), right[:69] + wrong[69:70])
    assert (rejected.generation.rejected, len(rejected.tokens)) == (True, 70)


def test_an_audit_passes_exactly_the_right_answers():
    rig, right = Rig(), reference(STANDIN, ask())
    tokens = right.tokens
    assert rig.grade(ask(), right) == Grade.PASS
    assert rig.grade(ask(), replace(right, tokens=tokens[:9], finish=None)) == Grade.PASS
    for wrong in (
        reference(STANDIN_SMALL, ask()),
        replace(right, prompt_tokens=right.prompt_tokens + 1),
        replace(right, tokens=(*tokens[:9], END), finish=Finish.STOP),
        replace(right, tokens=tokens[:9]),
        replace(right, tokens=(*tokens[:-1], Token(tokens[-1].id, b"evil"))),
    ):
        assert rig.grade(ask(), wrong) == Grade.FAIL


def test_a_host_is_not_blamed_for_the_tokens_that_it_was_given():
    answer = replace(reference(STANDIN_SMALL, ask()), start=300)
    assert Rig().grade(ask(), answer) == Grade.PASS


def test_audits_do_not_starve_behind_queries():
    rig = Rig()
    busy = rig.start(long("a", 100_000))
    assert rig.grade(ask(), reference(STANDIN, ask())) == Grade.PASS
    assert not busy.tokens
    assert rig.engine.counters["model_audit_seconds"] == pytest.approx(0.307, abs=0.002)


def test_the_peak_mixes_three_classes_of_host():
    speeds = [host_profile("peak", index).speed for index in range(100)]
    assert [speeds.count(speed) for speed in (1000, 2500, 6000)] == [30, 50, 20]


def test_reading_a_pin_takes_no_ones_stream():
    rig = Rig(Profile("one stream", 2500, streams=1))
    spare = Puller(rig.engine, ask(max_tokens=200), placement=Placement(tier=2))
    rig.world.run(1)
    rig.engine.pin(b"text", long("text"), 1)
    rig.world.run(10)
    assert spare.generation.finish and rig.answer(long("text")).generation.cached_tokens > 900
