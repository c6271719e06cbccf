"""Tells when other programs keep the machine busy, so that a host can give way to them.

A host goes quickly and returns slowly, since each return loads its model again. It never gives way to its own
work, or to programs of low priority such as another host.
"""

import time
from contextlib import suppress

import psutil
import pynvml

# Others' share of the host's cores, or of a graphics card, from which the machine is busy, and for how long.
BUSY_SHARE, BUSY_SECONDS = 0.4, 30.0
# It is under half, which is all that a program may get beside a host of another session.
# And the share under which it is quiet again.
QUIET_SHARE, QUIET_SECONDS = 0.2, 300.0
# A graphics card's samples count for this long.
_GPU_SECONDS = 5.0

assert QUIET_SHARE < BUSY_SHARE and BUSY_SECONDS < QUIET_SECONDS


class Rivals:
    def __init__(self) -> None:
        self.busy = False
        self._against = 0.0
        """The seconds of use that speak against `busy`, less those since that speak for it."""

    def see(self, share: float, seconds: float) -> None:
        """Others have used this `share` of the machine for so long."""
        against = share < QUIET_SHARE if self.busy else share >= BUSY_SHARE
        # Use that would send the host away undoes all of its wait, or each build would do that anew.
        weight = QUIET_SECONDS / BUSY_SECONDS if self.busy and share >= BUSY_SHARE else 1.0
        self._against = max(0.0, self._against + (seconds if against else -weight * seconds))
        if self._against >= (QUIET_SECONDS if self.busy else BUSY_SECONDS):
            self.busy, self._against = not self.busy, 0.0


class Meter:
    def __init__(self) -> None:
        self._last = _cpu_seconds()

    def share(self) -> float:
        """Others' use of the cores since the last call, or of a graphics card if that is more."""
        before, self._last = self._last, _cpu_seconds()
        total, idle, low, own = (now - then for now, then in zip(self._last, before, strict=True))
        # Most of its own time is of low priority too, unless its owner has chosen otherwise.
        return max((total - idle - max(low, own)) / (total or 1.0), _gpu_share())


def _family() -> list[psutil.Process]:
    """A host tests its models in other processes."""
    own = psutil.Process()
    return [own, *own.children(recursive=True)]


def _cpu_seconds() -> tuple[float, float, float, float]:
    """Of the cores that the host may use: in all, idle, at low priority, and its own."""
    family, cores, own = _family(), psutil.cpu_times(percpu=True), 0.0
    if hasattr(family[0], "cpu_affinity"):
        cores = [cores[number] for number in family[0].cpu_affinity() if number < len(cores)]
    for process in family:
        with suppress(psutil.Error):
            own += sum(process.cpu_times()[:4])  # With the children that have ended.
    idle = sum(core.idle + getattr(core, "iowait", 0.0) for core in cores)
    low = sum(core.nice for core in cores)
    return idle + low + sum(core.user + core.system for core in cores), idle, low, own


def _gpu_share() -> float:
    """Only NVIDIA's cards say who uses them. In a container, unknown process ids may be the host's own."""
    try:
        pynvml.nvmlInit()
        cards = pynvml.nvmlDeviceGetCount()
    except pynvml.NVMLError:
        return 0.0
    others = set(psutil.pids()).difference(process.pid for process in _family())
    since, most = round(1e6 * (time.time() - _GPU_SECONDS)), 0
    for card in range(cards):
        with suppress(pynvml.NVMLError):  # As when no one has used it.
            samples = pynvml.nvmlDeviceGetProcessUtilization(pynvml.nvmlDeviceGetHandleByIndex(card), since)
            most = max(most, sum({each.pid: each.smUtil for each in samples if each.pid in others}.values()))
    pynvml.nvmlShutdown()
    return most / 100
