"""A log that takes no more, as on a stalled disk or in a terminal after Ctrl-S, must not stop its node."""

import logging
import subprocess
import sys
import threading

import pytest

from hearthnet.node import logs

pytestmark = pytest.mark.real

# It logs more than a pipe holds, and then says that its loop still runs.
TALKATIVE_NODE = """
import logging, sys
from unittest.mock import MagicMock
from hearthnet.node.process import run_nodes

def open_service(*_):
    for number in range(200):
        logging.getLogger("hearthnet").info("%d %s", number, "x" * 1000)
    print("running", flush=True)
    sys.exit()

folder = MagicMock()
folder.config.log_level = "info"
run_nodes([folder], open_service)
"""

# asyncio logs as it frees a failed task that no one awaited, and the collector may run at any allocation.
COLLECTING_NODE = """
import gc, logging
from concurrent.futures import ThreadPoolExecutor
from hearthnet.node import logs

class Garbage:
    def __del__(self):
        log.error("freed")

log = logging.getLogger("hearthnet")
logs.start_logging("info")
with logs.written_aside(), ThreadPoolExecutor(1) as pool:
    for allocations in range(1, 50):
        for work in lambda: pool.submit(int), lambda: log.error("said"):
            gc.collect(0)
            cycle = Garbage()
            cycle.itself = cycle
            del cycle
            gc.set_threshold(allocations)
            work()
            gc.set_threshold(700)
    gc.collect()
"""


def test_a_line_that_the_collector_logs_in_the_midst_of_other_work_stops_nothing():
    ended = subprocess.run(
        [sys.executable, "-c", COLLECTING_NODE], capture_output=True, text=True, timeout=60
    )
    assert (ended.stderr.count("freed"), ended.stderr.count("said"), ended.returncode) == (98, 49, 0)


@pytest.mark.timeout(60)
def test_a_node_runs_on_while_nobody_reads_its_log_and_writes_all_of_it_before_it_ends():
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", TALKATIVE_NODE], **pipes) as node:
        try:
            assert node.stdout.readline() == "running\n"
            assert [int(line.split()[3]) for line in node.stderr] == list(range(200))
        finally:
            node.kill()


def test_a_stalled_log_keeps_only_its_first_lines_waiting(monkeypatch):
    freed, written, stalled = threading.Event(), [], logging.Handler()
    stalled.emit = lambda record: freed.wait() and written.append(record.args[0])
    monkeypatch.setattr(logging.getLogger(), "handlers", [stalled])
    with logs.written_aside():
        for number in range(2 * logs.MAX_WAITING_LINES):
            logging.getLogger("hearthnet").error("%d", number)
        freed.set()
    assert written == list(range(logs.MAX_WAITING_LINES))
    assert logging.getLogger().handlers == [stalled]
