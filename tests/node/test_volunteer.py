"""A host keeps to its owner's hours and data, and counts over all its runs."""

import asyncio
import time
from threading import get_ident

import pytest

from hearthnet.host.hours import reason_to_rest
from hearthnet.host.totals import Totals
from hearthnet.node.config import HostConfig


def at(clock, day=1):
    return time.strptime(f"2030-01-{day} {clock}", "%Y-%m-%d %H:%M")


@pytest.mark.parametrize(
    ("hours", "serving", "resting"),
    [
        ("22:00-07:00", ["22:00", "00:00", "06:59"], ["07:00", "12:00", "21:59"]),
        ("9:30-24:00", ["09:30", "23:59"], ["00:00", "09:29"]),
        ("00:00-24:00", ["00:00", "23:59"], []),
    ],
)
def test_a_host_serves_only_in_its_hours(hours, serving, resting):
    config = HostConfig(hours=hours)
    assert [clock for clock in serving + resting if reason_to_rest(config, at(clock), 0)] == resting


@pytest.mark.real
def test_totals_add_up_over_runs_and_the_day_s_data_starts_again_at_midnight(tmp_path):
    config = HostConfig(daily_gb=1)
    for _ in range(2):
        totals = Totals(tmp_path / "totals.json")
        for used in (3e8, 6e8):
            totals.update({"answers": 2, "bytes_today": used}, at("12:00"))
        totals.close()
    assert totals.sums["answers"] == 4 and reason_to_rest(config, at("12:00"), totals.sums["bytes_today"])
    totals.update({"answers": 2, "bytes_today": 7e8}, at("00:00", day=2))
    assert totals.sums["bytes_today"] == 1e8


@pytest.mark.real
def test_counting_an_answer_does_not_wait_for_the_disk(tmp_path, monkeypatch):
    writers = []
    monkeypatch.setattr("hearthnet.host.totals.write_json", lambda *_, **__: writers.append(get_ident()))
    (totals := Totals(tmp_path / "totals.json")).update({"answers": 1}, at("12:00"))
    asyncio.run(totals.saved())
    assert writers and get_ident() not in writers
