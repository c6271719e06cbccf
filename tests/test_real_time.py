"""A test that could depend on a busy machine can't hide among the simulated ones."""

import subprocess
import sys
from pathlib import Path

import pytest

pytestmark = pytest.mark.real

SAMPLES = """
import asyncio, socket, subprocess, sys, threading, time
import pytest

USES = {
    "process": lambda: subprocess.run([sys.executable, "-c", ""]),
    "thread": lambda: threading.Thread(target=int).start(),
    "socket": lambda: socket.socket().close(),
    "loop": lambda: asyncio.run(asyncio.sleep(0)),
    "sleep": lambda: time.sleep(0),
}

@pytest.mark.real
@pytest.mark.parametrize("use", USES)
def test_marked_passes(use):
    USES[use]()

@pytest.mark.parametrize("use", USES)
def test_unmarked_fails(use):
    USES[use]()

@pytest.fixture
def slept():
    time.sleep(0)

@pytest.mark.xfail(strict=True)
def test_by_its_fixture_and_expected_to_fail_fails(slept):
    assert False

@pytest.mark.timeout(1)
def test_kept_from_the_cpu_passes():
    threading.Event().wait(1.1)

@pytest.mark.timeout(0.05)
def test_spinning_fails():
    while True:
        pass

@pytest.mark.timeout(0.05)
def test_waiting_for_ever_fails():
    threading.Event().wait()
"""


def test_unmarked_tests_may_not_use_real_time_and_their_limit_counts_cpu(tmp_path):
    (samples := tmp_path / "test_samples.py").write_text(SAMPLES)
    command = [sys.executable, "-m", "pytest", "-p", "tests.real_time", "-rpf", samples]
    done = subprocess.run(command, cwd=Path(__file__).parent.parent, capture_output=True, text=True)
    lines = [line for line in done.stdout.splitlines() if line.startswith(("PASSED", "FAILED"))]
    assert len(lines) == 14, done.stdout
    assert [line for line in lines if line.startswith("PASSED") != ("_passes" in line)] == []


def test_a_real_tests_failure_says_what_the_machine_was_doing(tmp_path):
    sample = "import pytest, time\n@pytest.mark.real\ndef test_it():\n    time.sleep(1.5)\n    assert False"
    (samples := tmp_path / "test_samples.py").write_text(sample)
    command = [sys.executable, "-m", "pytest", "-p", "tests.machine", samples]
    done = subprocess.run(command, cwd=Path(__file__).parent.parent, capture_output=True, text=True)
    assert done.returncode == 1 and "Share of the CPU that was stolen: " in done.stdout
