"""Most of these tests run SmolLM2-135M. `make test-llama` compiles llama.cpp and downloads it."""

import re
from contextlib import closing
from threading import Timer
from time import monotonic

import pytest

pytest.importorskip("llama_cpp", reason="run: make test-llama")

from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama import json_rules
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.files import find_weights
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny


def pytest_itemcollected(item):
    """llama.cpp has threads of its own. pytest calls this for the tests in this folder."""
    item.add_marker("real")


class Runtime(Driver):
    """Enough of one for the scheduler."""

    now = staticmethod(monotonic)

    def call_later(self, delay, callback):
        timer = Timer(delay, self.call_from_thread, [callback])
        timer.daemon = True
        timer.start()
        return timer


@pytest.fixture(scope="session")
def model():
    return BUILT_IN["smollm2-135m"]


@pytest.fixture(scope="session")
def weights(model):
    return find_weights(model)


@pytest.fixture(scope="module")
def plain(tmp_path_factory):
    """A tiny model's vocabulary, for trying templates on."""
    return Vocabulary(tiny.make(tmp_path_factory.mktemp("tiny"))[1])


@pytest.fixture
def seldom_astray(monkeypatch):
    """Random weights write on after nearly every value. So here only one letter leads an answer astray."""
    rules = [re.sub(r"^((?:onward|no_\w+)\[.*\]): .*", r'\1: "x"', rule) for rule in json_rules._COMMON]
    assert len(set(rules) - set(json_rules._COMMON)) == 4
    monkeypatch.setattr(json_rules, "_COMMON", rules)


@pytest.fixture(scope="module")
def driver():
    return Runtime()


@pytest.fixture(scope="module")
def llama(driver, model, weights):
    with closing(Llama(driver, model, weights, EngineSettings(streams=4, threads=1, memory_gb=0.3))) as llama:
        yield llama


@pytest.fixture(scope="module")
def engine(driver, llama):
    return Scheduler(driver, llama)
