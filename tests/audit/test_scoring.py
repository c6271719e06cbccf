"""A juror's queue under floods."""

from itertools import count
from types import SimpleNamespace

from msgspec.structs import replace

from hearthnet.audit import scoring
from hearthnet.audit.scoring import MAX_LANE, MAX_LISTENERS, Job, Scoring
from hearthnet.lab.world import World
from hearthnet.models.profiles import MID
from hearthnet.models.standin import STANDIN, StandinEngine, reference
from hearthnet.overlay.wire.transcript import Terms, Transcript
from tests.audit.support import question


class Bench:
    def __init__(self, seed=1):
        self.world, self.counters, self.graded, self.declined = World(seed), {}, [], []
        self.numbers = []
        """Of those that were graded."""
        self.machine = self.world.machine("juror")
        self.engine = StandinEngine(self.machine, STANDIN, MID)
        self._scoring = Scoring(self.machine, self.counters)

    def offer(self, lane, number, words=30, on_jury=True):
        request = question(number, words)
        transcript = Transcript(
            Terms(bytes(32), bytes(32), request, STANDIN.digest), reference(STANDIN, request), bytes(64)
        )

        def done(grade):
            (self.graded if grade else self.declined).append(lane)
            self.numbers += [number] if grade else []

        return self._scoring.score(self.engine, Job(transcript, b"%d" % number, lane, on_jury=on_jury), done)


def test_a_flood_in_one_lane_is_turned_away_and_delays_no_other():
    bench = Bench()
    for number in range(100):
        bench.offer(b"flood", number)
    bench.offer(b"other", 100)
    assert len(bench.declined) == 100 - MAX_LANE
    bench.world.run(60)
    assert bench.graded.index(b"other") <= 3


def test_a_flood_of_readings_takes_no_memory_from_a_jurys_work(monkeypatch):
    monkeypatch.setattr(scoring, "MAX_WAITING_BYTES", 30_000)
    bench = Bench()
    bench.offer(b"jury", 100, words=2000)
    for number in range(30):
        bench.offer(b"reading %d" % number, number, on_jury=False)
    assert bench.declined and b"jury" not in bench.declined


def test_scored_tokens_are_counted_as_the_model_reads_them():
    bench, request = Bench(), question(0)
    request = replace(request, messages=(replace(request.messages[-1], content="7" * 1000),))
    terms = Terms(bytes(32), bytes(32), request, STANDIN.digest)
    engine = SimpleNamespace(model=replace(STANDIN, engine="llama.cpp"), score=bench.engine.score)
    job = Job(Transcript(terms, reference(STANDIN, request), bytes(64)), b"figures", b"lane")
    Scoring(bench.machine, bench.counters).score(engine, job, lambda grade: None)
    bench.world.run(60)
    assert bench.counters["audit_scored_tokens"] > 1000


def test_many_lanes_together_stay_within_the_memory_limit(monkeypatch):
    monkeypatch.setattr(scoring, "MAX_WAITING_BYTES", 30_000)
    bench = Bench()
    for number in range(100):
        bench.offer(b"%d" % number, number)
    bench.world.run(60)
    assert len(bench.graded) + len(bench.declined) == 100
    assert len(bench.graded) < 20


def test_one_transcript_is_scored_once_however_often_it_comes():
    bench = Bench()
    for _ in range(20):
        bench.offer(b"lane", 1)
    bench.world.run(10)
    bench.offer(b"lane", 1)
    assert (len(bench.graded), bench.counters["audit_scorings"]) == (MAX_LISTENERS + 1, 1)


def test_a_transcript_is_given_up_once_no_one_waits_for_it():
    bench = Bench()
    cancels = [bench.offer(b"lane", number) for number in range(5)]
    bench.offer(b"still waited for", 1)
    for cancel in cancels:
        cancel()
    bench.world.run(10)
    assert (bench.graded, bench.declined) == ([b"still waited for"], [])
    assert bench.engine.counters["model_audits"] == 1


def test_huge_transcripts_cannot_hold_a_lane_against_an_ordinary_one():
    bench = Bench()
    for number in range(MAX_LANE):
        bench.offer(b"lane", number, words=20_000)
    bench.offer(b"lane", MAX_LANE)
    bench.world.run(1)
    assert (len(bench.graded), len(bench.declined)) == (1, 1)


def test_bursts_of_tiny_transcripts_cannot_push_an_ordinary_one_out_of_its_lane():
    bench, numbers = Bench(), count(1)
    bench.offer(b"lane", 0, words=1500)
    for _ in range(10):
        for _ in range(MAX_LANE + 1):
            bench.offer(b"lane", next(numbers), words=1)
        bench.world.run(0.5)
    assert 0 in bench.numbers


def test_a_flood_of_transcripts_of_its_own_size_keeps_no_hearing_out_of_its_lane():
    bench = Bench()
    for number in range(1, MAX_LANE + 1):
        bench.offer(b"lane", number)
    bench.offer(b"lane", 0)
    bench.world.run(60)
    assert 0 in bench.numbers


def test_a_hearing_that_is_sent_again_gets_past_a_flood_that_keeps_its_lane_full():
    """The flood sends five for each that the juror scores, and refills the lane just before every retry."""
    for seed in range(10):
        bench, numbers = Bench(seed), count(1)
        for _ in range(60):
            scored = len(bench.graded)
            for _ in range(5 if scored else MAX_LANE):
                bench.offer(b"lane", next(numbers))
            bench.offer(b"lane", 0)
            assert bench.world.run_until(lambda: len(bench.graded) > scored, 10)  # noqa: B023
        assert 0 in bench.numbers
