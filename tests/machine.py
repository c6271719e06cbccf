"""Adds to a real test's failure what the machine was doing meanwhile. It excuses nothing.

A virtual machine whose CPU is stolen, or whose disk stalls, makes queries late and halts ledgers. That can't
be seen afterwards, so it is sampled while each such test runs.
"""

import time
from itertools import pairwise
from pathlib import Path
from threading import Event, Thread
from typing import NamedTuple

import psutil
import pytest

SAMPLE_SECONDS = 1.0
WORST = 3


class Sample(NamedTuple):
    at: float
    """Unix time, as in logs and histories."""
    cpu: float
    stolen: float
    disk_waits: float


def sample():
    times, pressure = psutil.cpu_times(), Path("/proc/pressure/io")
    try:
        waits = int(pressure.read_text().split("total=")[1].split()[0]) / 1e6
    except OSError:  # Only some Linux kernels count that.
        waits = 0.0
    return Sample(time.time(), sum(times), getattr(times, "steal", 0.0), waits)


def describe(samples):
    """The worst moments of each kind."""
    spans = [(old, new) for old, new in pairwise(samples) if new.cpu > old.cpu]
    kinds = {
        "Share of the CPU that was stolen": lambda old, new: (new.stolen - old.stolen) / (new.cpu - old.cpu),
        "Seconds of waiting for a disk": lambda old, new: new.disk_waits - old.disk_waits,
        "Seconds that a thread overslept": lambda old, new: max(0, new.at - old.at - SAMPLE_SECONDS),
    }
    for name, measure in kinds.items():
        worst = sorted(((measure(old, new), new.at) for old, new in spans), reverse=True)[:WORST]
        yield f"{name}: {', '.join(f'{value:.2f} by {at:.0f}' for value, at in worst)}"


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call(item):
    if not item.get_closest_marker("real"):
        return (yield)
    samples, done = [sample()], Event()

    def watch():
        while not done.wait(SAMPLE_SECONDS):
            samples.append(sample())

    (watcher := Thread(target=watch, daemon=True)).start()
    try:
        return (yield)
    finally:
        done.set()
        watcher.join()
        item.add_report_section("call", "machine", "\n".join(describe([*samples, sample()])))
