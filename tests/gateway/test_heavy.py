"""A gateway with many streams treats each as any other gateway does."""

from itertools import pairwise
from statistics import median

import pytest

from hearthnet.gateway import display
from hearthnet.gateway.outcome import Options
from hearthnet.host.stream import Stream
from hearthnet.models.engine import Token
from hearthnet.overlay.server.inbox import Call
from tests.gateway import rig
from tests.gateway.rig import completed, request, right_answer, under_way


def town(streams=300):
    """Its gateway counts so many further circuits, but has no work from them."""

    class Circuits(dict):
        def __len__(self):
            return super().__len__() + streams

        def __bool__(self):
            return super().__len__() > 0

    circuits = (network := rig.town()).gateway.client._circuits
    circuits.update({link: Circuits(each) for link, each in circuits.items()})
    return network


def test_text_flows_at_the_pace_of_its_frames():
    completed(network := town(), reading := network.ask(request(max_tokens=800)))
    times = [time for time, _ in reading.pieces]
    assert times[0] - reading.asked < 0.3 and max(b - a for a, b in pairwise(times)) < 0.61


def gaps(reading):
    return sorted(b - a for (a, _), (b, _) in pairwise(reading.pieces))


@pytest.mark.parametrize("doors_behind", [False, True])
@pytest.mark.parametrize(("smooth_streams", "usual_gap"), [(2, 0.2), (1, 0.4)])
def test_only_a_busy_gateway_writes_half_as_often(smooth_streams, usual_gap, doors_behind, monkeypatch):
    monkeypatch.setattr(display, "SMOOTH_STREAMS", smooth_streams)
    monkeypatch.setattr(Call, "behind", doors_behind)
    network = town()
    for reading in [network.ask(request(seed=seed, max_tokens=800)) for seed in range(2)]:
        completed(network, reading)
        assert median(gaps(reading)) == pytest.approx(usual_gap, abs=0.05)
        assert gaps(reading)[-1] < usual_gap + 0.41  # The first frames come at uneven times.


@pytest.mark.parametrize("seconds", [1.0, 1.1, 1.2, 1.3])
def test_a_dead_path_pauses_a_busy_gateways_text_for_under_one_and_a_half_seconds(seconds, monkeypatch):
    monkeypatch.setattr(display, "SMOOTH_STREAMS", 0)
    network = town()
    reading, _ = under_way(network, request(max_tokens=400))
    network.world.run(seconds)
    [path] = [path for circuits in network.gateway.client._circuits.values() for path in circuits.values()]
    network.machines[path.middle.id].pause()
    assert len(completed(network, reading).hosts) == 1 and 0.5 < gaps(reading)[-1] < 1.5


def test_links_are_told_for_as_long_as_a_deadline_is_near():
    network, seen = town(), []
    network.ask(request(max_tokens=600), Options(deadline=15))
    for seconds in 3, 3, 10:
        network.world.run(seconds)
        seen.append(network.gateway.runtime.clock.deadline_near)
    assert seen == [False, True, False]


@pytest.mark.parametrize("frame", range(2, 8))
def test_unsigned_text_is_never_shown_whichever_frame_of_a_batch_has_it(frame, monkeypatch):
    network, steps, advance = town(), [], Stream._advance

    def forge(stream):
        advance(stream)
        steps.append(stream)
        if len(steps) == frame:
            stream.tokens[-1] = Token(1, b"FORGED")

    monkeypatch.setattr(Stream, "_advance", forge)
    assert len(completed(network, network.ask(request(max_tokens=300))).hosts) == 2


@pytest.mark.parametrize("seconds", [1.0, 1.4, 1.8])
@pytest.mark.parametrize("lost", ["host", "path"])
def test_an_answer_goes_on_from_its_checked_text(lost, seconds):
    network = town()
    reading, host = under_way(network, request(max_tokens=400))
    network.world.run(seconds)
    if lost == "host":
        next(network.machines[key] for key, each in network.hosts.items() if each is host).crash()
    else:
        next(link for link, circuits in network.gateway.client._circuits.items() if circuits).close()
    assert right_answer(reading.request) != reading.text
    assert len(completed(network, reading).hosts) == (2 if lost == "host" else 1)


@pytest.mark.parametrize("seconds", [1.0, 1.4, 1.8])
def test_a_new_path_does_not_show_the_host_that_frames_wait_unchecked(seconds, monkeypatch):
    cursors, on_way = [], Stream.on_way
    monkeypatch.setattr(
        Stream, "on_way", lambda stream, way: (cursors.append(way.cursor), on_way(stream, way))
    )

    def resumes_at(streams):
        network = town(streams)
        reading, _ = under_way(network, request(max_tokens=400))
        network.world.run(seconds)
        next(link for link, circuits in network.gateway.client._circuits.items() if circuits).close()
        completed(network, reading)
        return cursors[-1]

    assert resumes_at(0) == resumes_at(300) > 0


def test_a_host_that_spoils_a_frame_is_left_as_soon_by_a_heavy_gateway_as_by_a_light_one(monkeypatch):
    advance = Stream._advance

    def frames_written(streams):
        network, steps = town(streams), []

        def forge(stream):
            advance(stream)
            steps.append(stream)
            if len(steps) == 5:
                stream.tokens[-1] = Token(1, b"FORGED")

        monkeypatch.setattr(Stream, "_advance", forge)
        network.finish(network.ask(request(max_tokens=300)))
        return steps.count(steps[0])

    assert frames_written(0) == frames_written(300)
