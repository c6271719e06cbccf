"""The seat's tables, over every short sequence of events."""

from itertools import product
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from hearthnet.ledger.consensus.restart import WARY_SECONDS
from hearthnet.ledger.consensus.seat import Event, SeatState

FLOOR = 7
HISTORIES = [events for length in range(5) for events in product(Event, repeat=length)]


def may_vote_after(events, waited: float = WARY_SECONDS, height: int = FLOOR) -> bool:
    clock = SimpleNamespace(now=0.0)
    runtime = SimpleNamespace(clock=SimpleNamespace(running=lambda: clock.now))
    floor, witnesses = SimpleNamespace(head=SimpleNamespace(height=FLOOR)), Mock(["restart"])
    seat = SeatState(runtime, floor, witnesses)
    for event in events:
        seat.on(event)
    clock.now += waited
    return seat.may_vote(height)


def since(cause: Event, events) -> set[Event]:
    """Those after the last of that kind."""
    return set(events[len(events) - events[::-1].index(cause) :])


@pytest.fixture(scope="module")
def voting():
    return [events for events in HISTORIES if may_vote_after(events)]


@pytest.mark.parametrize(
    ("cause", "cures"),
    [
        (Event.STORE_LOST, {Event.NONCE_COMMITTED, Event.ROLL_PASSED}),
        (Event.RECOVERY_TAKEN_UP, {Event.ROLL_PASSED, Event.RECOVERY_ENDED, Event.STORE_LOST}),
        (Event.PAUSE, {Event.VOUCHED_FOR}),
    ],
)
def test_no_wait_and_no_other_event_ends_a_doubt(voting, cause, cures):
    doubted = [events for events in voting if cause in events]
    assert doubted and all(since(cause, events) & cures for events in doubted)


def test_a_seat_that_has_just_started_needs_its_nonce_or_a_roll_call(voting):
    assert all({Event.NONCE_COMMITTED, Event.ROLL_PASSED} & set(events) for events in voting)


def test_a_silence_holds_a_seat_back_until_it_is_reassured_or_has_waited():
    silent = Event.NONCE_COMMITTED, Event.SILENCE
    assert not may_vote_after(silent, waited=WARY_SECONDS - 1)
    assert may_vote_after(silent) and may_vote_after((*silent, Event.REASSURED), waited=0)


def test_no_seat_votes_below_its_floor(voting):
    assert not any(may_vote_after(events, height=FLOOR - 1) for events in voting)
