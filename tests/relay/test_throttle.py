"""The throttle finds an uplink's rate, and keeps the queue in front of it short."""

from math import ceil, inf

import pytest

from hearthnet.lab.world import World
from hearthnet.relay.throttle import PANEL, STALLED_BYTES, Throttle


class Modem:
    """A stream into one endless queue, which probes pass through as well."""

    def __init__(self, rate, lies=()):
        self.world, self.rate, self.lies = World(1), rate, lies
        self.throttle = Throttle(
            self.world.machine("10.0.0.1"), lambda count: [self.probe() for _ in range(count)]
        )
        self.free_at = self.longest = self.sent = self.probes = self.unread = 0
        self.distance, self.last = 0.03, b""
        self.peers, self.pausing = PANEL, 0
        """How many answer probes, and how many of those wake only once a second."""

    def write(self, data):
        self.free_at = max(self.free_at, self.world.time) + len(data) / self.rate
        self.longest = max(self.longest, self.free_at - self.world.time)
        self.sent, self.last = self.sent + len(data), data

    def get_write_buffer_size(self):
        return self.unread

    def probe(self):
        self.probes += 1
        peer, sent = self.probes % PANEL, self.world.time
        if peer >= self.peers:
            return
        arrival = max(self.free_at, sent) + self.distance
        if peer < self.pausing:
            arrival = ceil(arrival)
        clock = self.lies[peer](sent) if peer < len(self.lies) else 1000 * peer + arrival * 1.0002
        self.world.at(arrival + self.distance, lambda: self.throttle.on_probed(bytes(peer), sent, clock))

    def flood(self, seconds):
        """Returns the bytes a second that left."""
        self.longest = self.sent = 0
        stream = self.throttle.wrap(self)
        for _ in range(10 * seconds):
            stream.write(bytes(max(0, 1_000_000 - len(stream.unsent))))
            self.world.run(0.1)
        stream.unsent.clear()
        return self.sent / seconds


@pytest.mark.parametrize("rate", [125_000, 600_000, 2_500_000])
@pytest.mark.parametrize("lies", [(), [lambda sent: sent] * 2, [lambda sent: 2 * sent] * 2])
def test_most_of_an_unknown_uplink_is_used_with_a_short_queue_whatever_two_peers_say(rate, lies):
    modem = Modem(rate, lies)
    modem.flood(10)
    assert modem.longest < 2
    assert modem.flood(60) > 0.7 * rate and modem.longest < 0.5


@pytest.mark.parametrize(("peers", "pausing"), [(5, 1), (5, 2), (3, 1), (2, 1)])
def test_a_few_peers_that_answer_in_bursts_do_not_lower_the_limit(peers, pausing):
    modem = Modem(1_000_000)
    modem.peers, modem.pausing = peers, pausing
    modem.flood(15)
    assert modem.flood(30) > 0.7 * modem.rate and modem.longest < 0.6


@pytest.mark.parametrize(("before", "after"), [(2_000_000, 250_000), (125_000, 250_000)])
def test_the_last_answers_of_peers_that_are_gone_stop_counting(before, after):
    modem = Modem(before)
    modem.flood(1)
    modem.peers, modem.rate = 2, after
    modem.flood(120)
    assert modem.flood(30) > 0.7 * modem.rate and modem.longest < 0.5


def test_it_follows_an_uplink_that_slows_and_recovers():
    modem = Modem(1_000_000)
    for modem.rate in 1_000_000, 250_000, 1_000_000:
        modem.flood(25)
        assert modem.flood(20) > 0.7 * modem.rate and modem.longest < 0.5


def test_a_longer_route_is_not_taken_for_a_queue_for_long():
    modem = Modem(500_000)
    modem.flood(10)
    modem.distance = 0.4
    modem.flood(30)
    assert modem.flood(30) > 0.5 * modem.rate


def test_the_operators_cap_holds_on_a_fast_uplink():
    modem = Modem(inf)
    modem.throttle.cap = 400_000
    assert modem.flood(30) == pytest.approx(400_000, rel=0.02)


def test_a_small_message_passes_another_links_backlog_and_then_all_is_still():
    modem, follower = Modem(inf), Modem(inf)
    modem.throttle.cap = 100_000
    modem.throttle.wrap(modem).write(bytes(1_000_000))
    modem.world.run(1)
    modem.throttle.wrap(follower).write(b"a page")
    modem.world.run(0.1)
    assert follower.last == b"a page" and modem.throttle.wait() > 8
    modem.world.run(10)
    assert modem.sent == 1_000_000 and not modem.throttle.wait() and not modem.world._events


def test_a_peer_that_does_not_read_makes_no_one_else_wait():
    modem, deaf = Modem(inf), Modem(inf)
    modem.throttle.cap, deaf.unread = 100_000, STALLED_BYTES + 1
    modem.throttle.wrap(deaf).write(bytes(1_000_000))
    modem.world.run(1)
    modem.throttle.wrap(modem).write(b"a frame")
    assert modem.last == b"a frame" and not deaf.sent and not modem.throttle.wait()
