"""A real model on a GPU, and between that and the CPU. `make test-gpu` runs these on software Vulkan.

They fail without a GPU, so pytest collects this file only if it is named.
"""

import os
import re
import shutil
import subprocess
import sys
from contextlib import closing
from functools import partial

import pytest

from hearthnet.models.engine import Grade
from hearthnet.models.llama import loading, native
from hearthnet.models.llama.engine import Llama
from hearthnet.models.request import Message, Request
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.support import Puller

# SmolLM2-135M has 30 layers, and its output counts as one more.
LAYERS = {"cpu": 0, "half": 15, "gpu": 31}
MODES = {"temperature": 0}, {"temperature": 0.7, "top_p": 0.9}, {"schema": '{"type":"string"}'}


@pytest.fixture
def log(monkeypatch):
    """What llama.cpp says while engines load their weights and make their pools."""

    def logged(make, *arguments, **options):
        with native.logged() as new:
            made = make(*arguments, **options)
        lines.extend(new)
        return made

    lines = []
    for make in native.Network, native.Context:
        monkeypatch.setattr(loading, make.__name__, partial(logged, make))
    return lines


def offloaded(log):
    """The layers that llama.cpp itself says it last put on a GPU."""
    return int([0, *re.findall(r"offloaded (\d+)/\d+ layers to GPU", "".join(log))][-1])


@pytest.mark.parametrize("family", tiny.LAYERS)
def test_by_default_every_layer_and_the_pool_are_on_the_gpu(driver, tmp_path, log, family):
    Llama(driver, *tiny.make(tmp_path, family), EngineSettings(threads=1)).close()
    assert offloaded(log) == len(tiny.LAYERS[family]) + 1
    pools = re.findall(r"(\S+) (?:KV|RS) buffer size", "".join(log))
    assert pools and "CPU" not in pools


@pytest.fixture
def hear(driver, model, weights, log):
    """Gives a juror's grades of the answers that a host wrote side by side."""

    def start(place, path):
        settings = EngineSettings(streams=4, threads=1, memory_gb=0.5, gpu_layers=LAYERS[place])
        llama = Llama(driver, model, path, settings)
        assert offloaded(log) == LAYERS[place]
        return closing(Scheduler(driver, llama))

    def hear(writer, judge, served=weights):
        question, grades = (Message("user", "How is bread made?"),), []
        requests = [Request(model.name, question, seed, 12, **mode) for seed, mode in enumerate(MODES)]
        with start(writer, served) as host:
            pullers = [Puller(host, request) for request in requests]
            driver.run_until(lambda: all(puller.ended for puller in pullers))
        assert all(puller.generation.finish for puller in pullers)
        with start(judge, weights) as juror:
            for request, puller in zip(requests, pullers, strict=True):
                juror.score(request, puller.answer(), grades.append)
            driver.run_until(lambda: len(grades) == len(requests))
        return grades

    return hear


@pytest.mark.parametrize(("host", "juror"), [("gpu", "cpu"), ("cpu", "gpu"), ("half", "cpu")])
def test_honest_hosts_pass_each_other(hear, host, juror):
    assert set(hear(host, juror)) == {Grade.PASS}


def test_a_juror_on_the_gpu_passes_no_answer_from_cheaper_weights(hear, weights, tmp_path):
    native.quantize(weights, cheap := tmp_path / "cheap.gguf", "Q4_0", 1)
    assert not {Grade.PASS, None} & set(hear("cpu", "gpu", cheap))


START_TOGETHER = """
import os, sys, time
from hearthnet.models.llama import native

moment = time.time() + 0.1
for _ in range(4):
    if not os.fork():
        while time.time() < moment:
            pass
        native.llama.llama_backend_init()
        os._exit(0)
sys.exit(any([os.wait()[1] for _ in range(4)]))
"""


def test_processes_that_are_a_users_first_to_start_vulkan_may_start_together(monkeypatch):
    """Each round has a new user, for whom Mesa has no folder yet."""
    if subprocess.run(["unshare", "--user", "true"], check=False).returncode:
        pytest.skip("needs user namespaces")
    monkeypatch.delenv("XDG_RUNTIME_DIR", raising=False)
    for user in range(first := (1 << 30) + 100 * os.getpid(), first + 20):
        words = "unshare", f"--map-user={user}", sys.executable, "-c", START_TOGETHER
        ended = subprocess.run(words, capture_output=True, text=True, check=False)
        shutil.rmtree(f"/tmp/xdg-runtime-mesa-{user}", ignore_errors=True)
        assert not ended.returncode, ended.stderr
