"""Relays whose ledger needs most of their CPU should keep it going under users' load."""

from collections import Counter, deque
from random import Random

import pytest

from hearthnet.lab.network import Network
from hearthnet.ledger.records import Parameters
from tests.relay.test_overload import SlowRelay, offer

LEDGER_MESSAGE_SECONDS = 0.1
# Beside a busy forwarder, a process of the same niceness gets half of the CPU.
SLOWDOWN = 2


class StarvedRelay(SlowRelay):
    """Its ledger's messages wait in a queue of their own, as in the ledger's process."""

    cost = 0.0

    def __init__(self, runtime, *parts):
        self._for_ledger = deque()
        super().__init__(runtime, *parts)
        self._handle, self.ledger.on_message = self.ledger.on_message, self._queue

    def _queue(self, link, message):
        self._for_ledger.append((link, message))
        if len(self._for_ledger) == 1:
            self._begin()

    def _begin(self):
        sender = self._for_ledger[0][0].peer
        self._spend(self.cost if sender in self.ledger.chain.seat_of else 0.0)

    def _spend(self, seconds):
        """And then what the forwarder took. Sampling the forwarder would fall into step with its frames."""
        before = self.busy_seconds

        def make_up():
            taken = (self.busy_seconds - before) * (1 - 1 / SLOWDOWN)
            self._spend(taken) if taken else self._end()

        self.runtime.call_later(seconds, make_up)

    def _end(self):
        self._handle(*self._for_ledger.popleft())
        if self._for_ledger:
            self._begin()


def longest_block(rate: float, seed: int = 1) -> int:
    """In seconds. A lease that lapses fails the test, even one that is expected to fail."""
    network = Network(
        seed, 6, 12, 12, parameters=Parameters(audit_rate=0.0), build_relay=lambda _: StarvedRelay
    )
    relays, lot = network.start().relays.values(), Random(1)
    for relay in relays:
        relay.cost = LEDGER_MESSAGE_SECONDS
    heights = Counter()
    for _ in range(45):
        offer(network, rate, 1, lot)
        heights[max(relay.ledger.height for relay in relays)] += 1
        if not all(relay.ledger.leased() for relay in relays):
            pytest.fail("A lease has lapsed")
    return max(heights.values())


@pytest.mark.parametrize(("rate", "seed"), [*((1, seed) for seed in range(1, 7)), (15, 1)])
def test_relays_that_are_short_of_cpu_keep_their_leases_under_a_light_load(rate, seed):
    assert longest_block(rate, seed) < Parameters().lease_seconds


def test_relays_that_are_short_of_cpu_keep_their_leases_under_a_heavy_load():
    assert longest_block(60) < Parameters().lease_seconds


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="half of the CPU is too little for the ledger")
def test_relays_that_are_short_of_cpu_keep_the_pace_of_blocks():
    assert longest_block(60) <= 3
