"""A broken set-up can't pass for a known issue."""

import subprocess
import sys
from pathlib import Path

import pytest

SAMPLES = """
import pytest

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError)

def helper():
    assert False

@pytest.fixture
def broken():
    assert False

def test_in_its_body():
    assert False

def test_in_a_helper():
    helper()

def test_in_a_fixture(broken):
    assert False
"""


@pytest.mark.real
def test_a_mark_excuses_only_a_failure_in_its_tests_own_body(tmp_path):
    (samples := tmp_path / "test_samples.py").write_text(SAMPLES)
    command = [sys.executable, "-m", "pytest", "-p", "tests.expected_failures", "-q", samples]
    done = subprocess.run(command, cwd=Path(__file__).parent.parent, capture_output=True, text=True)
    assert (done.stdout.split()[0], done.returncode) == ("xFE", 1), done.stdout
