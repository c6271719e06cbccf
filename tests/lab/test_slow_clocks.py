"""Clocks that were set back may move a ban's date only as far as the history proves."""

import pytest

from hearthnet.lab.events import Status
from tests.lab.test_checks import (
    HOST,
    ID,
    PLACES,
    add,
    broken,
    dropped_by_slow_clocks,
    remove,
    sound_history,
    status,
)


def seats_show(*heights):
    """For each seat, its height at each second from 0 s, for as long as it is watched. None has the drop."""
    seats = tuple(ID[place.name] for place in PLACES if place.role == "relay")[: len(heights)]
    shown = (
        Status(seat, at + 0.5, at + 0.6, False, height, seats, verdicts=1)
        for seat, own in zip(seats, heights, strict=True)
        for at, height in enumerate(own)
    )
    return remove(lambda each: isinstance(each, Status) and each.node in seats), add(*shown)


STUCK, ROLLED_BACK = [*range(9), *[9] * 31], [*range(11), *[3] * 29]
HIDDEN_COMMITS = {
    "a recovery by one unwatched survivor": seats_show(range(11), STUCK, STUCK),
    "every seat is rolled back": seats_show(ROLLED_BACK, ROLLED_BACK, ROLLED_BACK),
    "a host holds it": (status(HOST, 11, 40, verdicts=2),),
}


@pytest.mark.parametrize("name", HIDDEN_COMMITS)
def test_slow_clocks_excuse_no_late_answer_where_no_relay_shows_the_bans_commit(name):
    """The drop may have been committed at 11 s, though no one lists it before 40 s."""
    record = sound_history()
    for doctor in (*dropped_by_slow_clocks(answers_at=45), *HIDDEN_COMMITS[name]):
        record = doctor(record)
    assert "bans_hold" in broken(record)
