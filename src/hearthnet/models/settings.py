"""How an engine uses the machine."""

import os
import re
import subprocess
from collections.abc import Callable, Iterator
from contextlib import suppress
from math import inf
from pathlib import Path

import msgspec

# More threads than this mostly wait for memory.
_MAX_DEFAULT_THREADS = 8
# On a busy core, Linux gives such a thread a tenth of the time.
_NICENESS = 10
OWN_GROUP, GROUPS = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
MEMORY_INFO, VM_STAT = Path("/proc/meminfo"), Path("/usr/bin/vm_stat")

Lend = Callable[[int, int], float]
"""Given the bytes of a model's weights and least pool, it makes room, and says what the pool may take."""


class EngineSettings(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """What a host's owner may choose. None of it changes which answer is right."""

    profile: str = "mid"
    """The hardware that the stand-in imitates."""
    streams: int = 16
    """Answers under way at once."""
    weights: str = ""
    """A GGUF file, or a folder that holds it. If empty, it is fetched from the model's source."""
    threads: int = 0
    """0 picks a number that suits the machine."""
    gpu_layers: int = -1
    """Layers to offload if the llama.cpp build has a GPU backend. -1 is all."""
    cache_tokens: int = 0
    """Tokens of cached prefixes. 0 picks a size that suits the model."""
    memory_gb: float = 0.0
    """The most memory beside the weights of the host's own model. 0 takes a share of what is free."""
    disk_gb: float = 20.0
    """The most disk for models that the host fetches only to judge them."""
    low_priority: bool = False
    """Whether the model's threads run behind other programs."""
    mapped: bool = False
    """Whether the weights stay in their file, and take only memory that is idle. They would change with it
    after their check, so such an engine must neither serve nor judge."""

    @property
    def cap(self) -> float:
        """In bytes."""
        return self.memory_gb * 1e9 or inf

    def thread_count(self) -> int:
        """By default half the cores: the others are mostly their hyperthreads, and the owner needs some."""
        # Threads beyond a quota are all paused together, for most of each period.
        return max(1, min([self.threads or min(_MAX_DEFAULT_THREADS, cores() // 2), *_quotas()]))


def lower_priority() -> None:
    """On Linux of this thread and those that it starts, and on macOS of the whole process."""
    with suppress(OSError):  # A service may be forbidden to.
        os.setpriority(os.PRIO_PROCESS, 0, max(_NICENESS, os.getpriority(os.PRIO_PROCESS, 0)))


def cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def free_bytes() -> int:
    """Main memory that this process could take, within the limits of its control groups."""
    total = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    free = [_figure(MEMORY_INFO, "MemAvailable:") * 1024 or _free_on_macos() or total // 2]
    for group in _groups("memory"):
        for file, used in ("memory.max", "anon"), ("memory.limit_in_bytes", "total_rss"):
            if limit := _limit(group / file):
                free.append(limit[0] - _figure(group / "memory.stat", used))
    return min(free)


def _free_on_macos() -> int:
    """Inactive and speculative pages are given up when a program asks for memory."""
    try:
        text = subprocess.run([VM_STAT], capture_output=True, text=True).stdout
    except OSError:
        return 0
    page = re.search(r"page size of (\d+)", text)
    counts = re.findall(r"Pages (?:free|inactive|speculative): +(\d+)", text)
    return int(page[1]) * sum(map(int, counts)) if page else 0


def _quotas() -> Iterator[int]:
    """In cores."""
    for group in _groups("cpu"):
        if limit := _limit(group / "cpu.max", group / "cpu.cfs_quota_us", group / "cpu.cfs_period_us"):
            yield limit[0] // limit[1]


def _groups(controller: str) -> Iterator[Path]:
    """This process's control groups, and those around them. Version 1 has a tree for each controller."""
    for controllers, path in re.findall(r"^\d+:([^:]*):/(.*)", "\n".join(_words(OWN_GROUP)), re.MULTILINE):
        if not controllers or controller in controllers.split(","):
            root = GROUPS / controller if controllers else GROUPS
            yield from (root / group for group in (Path(path), *Path(path).parents))


def _limit(*paths: Path) -> list[int]:
    """The numbers in these files, or none if they begin with "max" or "-1"."""
    words = [word for path in paths for word in _words(path)]
    return list(map(int, words)) if words and words[0].isdigit() else []


def _figure(path: Path, name: str) -> int:
    words = _words(path)
    return int(words[words.index(name) + 1]) if name in words else 0


def _words(path: Path) -> list[str]:
    """Only Linux has these files."""
    return path.read_text().split() if path.exists() else []
