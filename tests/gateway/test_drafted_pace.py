"""A host that drafts shows relays how long an answer takes, and not where it copies its context."""

from dataclasses import dataclass

import pytest

from hearthnet.host import stream
from hearthnet.models.engine import Finish
from hearthnet.net.wire import encode
from hearthnet.overlay.server.inbox import Call
from hearthnet.overlay.wire import onion
from hearthnet.overlay.wire.messages import Facts, Frame
from tests.gateway.rig import completed, request, town, under_way


@dataclass
class Signed:
    """A frame's bytes, before and after its padding."""

    own: int
    seen: int


def drafting(monkeypatch, pace):
    """The hosts write 40 tokens a second, but in bursts of two seconds' tokens. Returns their frames too."""
    network, frames, send, advance = town(), [], Call.send, stream.Stream._advance

    def in_bursts(self):
        if not self.tokens or self._unsent or self._runtime.now() % 2 < 0.5:
            advance(self)

    def watched(call, way, reply, room=0, *, last=False):
        if isinstance(call.responder, stream.Stream) and call.responder.tokens:
            frames.append(Signed(len(reply), len(onion.pad(reply, room))))
        send(call, way, reply, room, last=last)

    for host in network.hosts.values():
        host.engine.backend.draft_pace = pace
    monkeypatch.setattr(stream.Stream, "_advance", in_bursts)
    monkeypatch.setattr(Call, "send", watched)
    return network, frames


@pytest.mark.parametrize("logprobs", [None, 2])
@pytest.mark.parametrize("pace", [20, 100, 400])
def test_frames_do_not_show_where_an_answer_was_written_faster(monkeypatch, pace, logprobs):
    network, frames = drafting(monkeypatch, pace)
    completed(network, network.ask(request(max_tokens=400, logprobs=logprobs)))
    assert max(each.own for each in frames) > 1.5 * min(each.own for each in frames)
    assert len({each.seen for each in frames}) == 1


def test_hosts_of_about_one_speed_send_frames_of_one_size(monkeypatch):
    network, frames = drafting(monkeypatch, 0)
    for seed, pace in enumerate((85, 120, 160)):
        for host in network.hosts.values():
            host.engine.backend.draft_pace = pace
        completed(network, network.ask(request(seed=seed, max_tokens=50)))
    assert len({each.seen for each in frames}) == 1


def test_a_host_that_cannot_draft_pads_nothing(monkeypatch):
    network, frames = drafting(monkeypatch, 0)
    completed(network, network.ask(request(max_tokens=400)))
    assert all(each.seen < each.own + 2 * onion.FRAME_BYTES for each in frames)


def test_tokens_that_overfill_the_largest_frame_do_not_wait(monkeypatch):
    monkeypatch.setattr(stream, "MAX_STEP_BYTES", 100)
    network, _ = drafting(monkeypatch, 400)
    completed(network, reading := network.ask(request(max_tokens=400)))
    assert reading.ended - reading.asked < 400 / 40 + 4


def test_a_padded_answer_goes_on_by_a_new_path(monkeypatch):
    network, _ = drafting(monkeypatch, 100)
    reading, host = under_way(network, request(max_tokens=800))
    (running,) = host._streams.running
    network.machines[running._call.ways[0].link.peer].crash()
    assert completed(network, reading).hosts == (host.key.id,)


def test_no_frame_has_more_than_its_head_beside_its_tokens():
    most, tokens = 2**32 - 1, bytes(stream.MAX_STEP_BYTES * stream.MAX_STEPS_A_FRAME)
    frame = Frame(most, tokens, Finish.LENGTH, bytes(64), Facts(most, most, 0.1), 2**16 - 1, True)
    assert len(encode(frame)) - len(tokens) <= stream.HEAD_BYTES
