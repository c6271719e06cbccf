"""Whose message the ledger's process takes next, and whose it drops."""

import random
from collections import defaultdict

import pytest

from hearthnet.relay.turns import MAX_WAITING_BYTES, MESSAGE_BYTES, Turns


def drained(turns):
    taken = []
    while turns:
        taken.append(turns.take())
    return taken


def test_senders_take_turns_and_so_do_each_ones_links():
    turns = Turns()
    for sender, link, messages in ("a", 1, "pqr"), ("a", 2, "s"), ("b", 3, "tu"):
        for message in messages:
            turns.add(sender, link, message.encode())
    assert b"".join(message for _, message in drained(turns)) == b"ptsuqr"


@pytest.mark.parametrize("seed", range(4))
def test_a_flood_is_bounded_and_costs_quiet_links_no_message(seed):
    turns, lot, sent, got = Turns(), random.Random(seed), defaultdict(list), defaultdict(list)
    for number in range(20_000):
        turns.add("flood", lot.randrange(400), bytes(lot.choice((0, 300, 20_000))))
        if number % 4000 == 0:
            for sender, link in ("flood", "same address"), ("other", "another"):
                sent[link].append(message := lot.randbytes(100))
                turns.add(sender, link, message)
    for link, message in (taken := drained(turns)):
        got[link].append(message)
    assert sum(MESSAGE_BYTES + len(message) for _, message in taken) <= MAX_WAITING_BYTES
    assert all(got[link] == messages for link, messages in sent.items())
