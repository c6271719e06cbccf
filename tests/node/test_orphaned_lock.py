"""A node that was killed can be started again at once."""

import subprocess
import sys

import pytest

from hearthnet.node.lock import Lock

pytestmark = pytest.mark.real

KILLED = """
import pathlib, subprocess, sys
from hearthnet.node.lock import Lock
(lock := Lock(pathlib.Path(sys.argv[1]))).take()
subprocess.Popen([sys.executable, "-c", "import time; time.sleep(3)"], pass_fds=[lock.descriptor])
"""


@pytest.mark.skipif(sys.platform == "win32", reason="a child inherits no lock there")
def test_a_start_waits_for_the_child_of_a_dead_holder(tmp_path):
    subprocess.run([sys.executable, "-c", KILLED, tmp_path], check=True)
    (lock := Lock(tmp_path)).take()
    assert lock.descriptor is not None
