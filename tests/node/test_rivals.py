"""A host gives way to other programs, and neither to itself nor again and again."""

import asyncio
import os
import sys
from contextlib import suppress
from itertools import cycle, islice, pairwise
from random import Random
from threading import Thread
from types import SimpleNamespace
from unittest.mock import Mock

import pynvml
import pytest

from hearthnet.host import rivals, service
from hearthnet.host.hours import GIVING_WAY, reason_to_rest
from hearthnet.host.rivals import BUSY_SECONDS, QUIET_SECONDS, Meter, Rivals
from hearthnet.host.service import HostService
from hearthnet.models.settings import lower_priority
from hearthnet.node.config import HostConfig
from tests.node.test_volunteer import at

LOOK = 5


def turns(shares):
    """The seconds at which the host goes, comes back, goes again, and so on."""
    subject, found = Rivals(), []
    for look, share in enumerate(shares, 1):
        subject.see(share, LOOK)
        if subject.busy != len(found) % 2:
            found.append(look * LOOK)
    return found


def test_it_goes_after_half_a_minute_and_returns_after_five_quiet_ones():
    assert turns([0] * 4 + [1] * 20 + [0] * 100) == [20 + 30, 120 + 300]


def test_a_brief_burst_every_two_minutes_only_delays_its_return():
    assert len(turns([1] * 6 + ([0] * 23 + [1]) * 10)) == 2


@pytest.mark.parametrize(
    ("pattern", "count"),
    [([1] * 4 + [0] * 8, 0), ([0.3], 0), ([1] * 8 + [0] * 50, 1), ([0.45] * 8 + [0.3] * 100, 1)],
    ids=["brief bursts", "light use", "a build every five minutes", "use near the threshold"],
)
def test_uneven_use_does_not_make_it_flap(pattern, count):
    assert len(turns(islice(cycle(pattern), 2000))) == count


def test_no_use_makes_it_turn_sooner():
    lot = Random(1)
    found = turns(share for _ in range(2000) for share in [lot.random() ** 3] * lot.randint(1, 40))
    gaps = [later - earlier for earlier, later in pairwise(found)]
    assert len(gaps) > 100 and min(gaps[::2]) >= QUIET_SECONDS and min(gaps[1::2]) >= BUSY_SECONDS


@pytest.mark.parametrize(
    ("idle", "low", "own", "share"),
    [(2, 0, 0, 0.8), (0, 9, 10, 0), (0, 0, 10, 0), (1, 9, 0, 0), (0, 1, 1, 0.9)],
    ids=["a game", "itself", "itself at full priority", "another host", "a game beside it"],
)
def test_only_other_programs_of_full_priority_count(monkeypatch, idle, low, own, share):
    monkeypatch.setattr(rivals, "_cpu_seconds", iter([(0, 0, 0, 0), (10, idle, low, own)]).__next__)
    monkeypatch.setattr(rivals, "_gpu_share", lambda: 0.0)
    assert Meter().share() == pytest.approx(share)


def test_a_made_up_card_counts_only_the_use_of_other_programs_that_the_host_can_see(monkeypatch):
    def samples(card, since):
        if card == 0:
            raise pynvml.NVMLError(pynvml.NVML_ERROR_NOT_FOUND)
        uses = {os.getpid(): 30, os.getppid(): 45, 2**30: 20}
        return [SimpleNamespace(pid=pid, smUtil=use) for pid, use in uses.items()] * 2

    made_up = {"Init": int, "Shutdown": int, "DeviceGetCount": lambda: 2, "DeviceGetHandleByIndex": int}
    for name, function in (made_up | {"DeviceGetProcessUtilization": samples}).items():
        monkeypatch.setattr(pynvml, f"nvml{name}", function)
    assert rivals._gpu_share() == 0.45


def test_the_meter_reads_this_machine():
    total, *parts = rivals._cpu_seconds()
    assert total > 0 and min(parts) >= 0 and Meter().share() <= 1


def test_a_juror_rests_fully_for_other_programs_and_for_its_data():
    config, noon = HostConfig(hours="22:00-07:00", keep_judging=True, daily_gb=1), at("12:00")
    assert reason_to_rest(config, noon, 0).judges and not reason_to_rest(config, at("23:00"), 0)
    assert reason_to_rest(config, noon, 0, busy=True) is GIVING_WAY and not GIVING_WAY.judges
    assert not reason_to_rest(config, noon, 2e9).judges


@pytest.mark.real
@pytest.mark.skipif(sys.platform != "linux", reason="elsewhere a process has one priority")
def test_a_model_s_thread_lowers_only_its_own_priority_and_only_once():
    def work():
        for _ in range(2):
            lower_priority()
        seen.append(os.nice(0))

    before, seen = os.nice(0), []
    (thread := Thread(target=work)).start()
    thread.join()
    assert seen == [max(10, before)] and os.nice(0) == before


@pytest.mark.real
@pytest.mark.parametrize("chosen", [True, False])
def test_a_host_rests_for_a_busy_machine_only_if_its_owner_chose_that(monkeypatch, chosen):
    async def play():
        with suppress(TimeoutError):
            await asyncio.wait_for(HostService._watch_rivals(host), 60)

    monkeypatch.setattr(service, "_LOOK_SECONDS", 0.001)
    monkeypatch.setattr(rivals, "BUSY_SECONDS", 0.002)
    monkeypatch.setattr(Meter, "share", Mock(side_effect=[1.0, 1.0, 1.0, TimeoutError]))
    host = Mock(_config=HostConfig(give_way=chosen), _giving_way=False)
    host.folder.paused, host._totals.sums = False, {"bytes_today": 0}
    asyncio.run(play())
    assert HostService._reason_to_rest(host) is (GIVING_WAY if chosen else None)
