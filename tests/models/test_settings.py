"""What a machine has free, where Linux's newer files don't say."""

import pytest

from hearthnet.models import settings


def test_threads_and_memory_keep_to_the_limits_of_control_groups_of_version_1(tmp_path, monkeypatch):
    files = {
        "own": "5:cpu,cpuacct:/a/b\n4:memory:/a/b\n3:cpuset:/c\n1:name=systemd:/c\n0::/c\n",
        "cpu/a/cpu.cfs_quota_us": "250000",
        "cpu/a/cpu.cfs_period_us": "100000",
        "cpu/a/b/cpu.cfs_quota_us": "-1",
        "cpu/a/b/cpu.cfs_period_us": "100000",
        "memory/a/b/memory.limit_in_bytes": "9223372036854771712",
        "memory/c/memory.limit_in_bytes": "10",
        "memory/memory.limit_in_bytes": "5000",
        "memory/memory.stat": "cache 3000\nrss 10\ntotal_rss 1000",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(settings, "OWN_GROUP", tmp_path / "own")
    monkeypatch.setattr(settings, "GROUPS", tmp_path)
    assert (settings.EngineSettings(threads=8).thread_count(), settings.free_bytes()) == (2, 4000)


@pytest.mark.real
def test_a_busy_mac_is_not_taken_to_have_half_of_its_memory_free(tmp_path, monkeypatch):
    pages = {"free": 100, "active": 9000, "inactive": 20, "speculative": 3, "wired down": 7000}
    lines = "".join(f"\nPages {kind}: {count:20}." for kind, count in pages.items())
    program = tmp_path / "vm_stat"
    program.write_text(f"#!/bin/sh\necho 'Mach Virtual Memory Statistics: (page size of 16384 bytes){lines}'")
    program.chmod(0o755)
    monkeypatch.setattr(settings, "MEMORY_INFO", tmp_path / "absent")
    monkeypatch.setattr(settings, "VM_STAT", program)
    assert settings.free_bytes() == 123 * 16384
