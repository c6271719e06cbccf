"""A host's models keep to free memory and to its owner's cap, and leave memory when it rests."""

import subprocess
import sys
from contextlib import closing
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.models import catalog
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.engine import EngineError, Grade
from hearthnet.models.llama import files, memory, self_test
from hearthnet.models.llama.memory import Planner
from hearthnet.models.llama.native import Network
from hearthnet.models.loader import Loader
from hearthnet.models.settings import EngineSettings
from tests.models.llama import large, tiny
from tests.models.llama.test_pool import chat, finish, words
from tests.models.support import Puller


@pytest.fixture
def plan(tmp_path):
    def plan(family="llama", **options):
        model, path = tiny.make(tmp_path, family)
        settings = EngineSettings(**options)
        with closing(Planner(path, model.context, settings)) as planner:
            return planner.plan(settings.cap, loaded=False)

    return plan


@pytest.mark.parametrize("family", tiny.LAYERS)
def test_the_pool_keeps_to_free_memory_and_to_the_owners_cap(plan, monkeypatch, family):
    monkeypatch.setattr(memory, "free_bytes", lambda: 80e6)
    assert 38e6 < plan(family).size <= 40e6
    assert 23e6 < plan(family, memory_gb=0.024).size <= 24e6
    with pytest.raises(EngineError, match="raise memory_gb"):
        plan(family, memory_gb=0.001)
    monkeypatch.setattr(memory, "free_bytes", lambda: 4e6)
    with pytest.raises(EngineError, match="more of main memory"):
        plan(family)


@pytest.mark.parametrize(("family", "gigabytes"), [("qwen35", 2.4), ("gemma3", 5.1)])
def test_a_large_model_with_recurrent_layers_or_windows_gets_fewer_streams_in_little_memory(
    tmp_path, monkeypatch, family, gigabytes
):
    """With 16 streams and all that windows have passed, they needed 5.2 and 13.5 GB."""
    monkeypatch.setattr(memory, "free_bytes", lambda: 64e9)
    with closing(Planner(large.make(tmp_path, family), 32_768, EngineSettings(gpu_layers=0))) as planner:
        tight, ample = (planner.plan(cap, loaded=False) for cap in (gigabytes * 1e9, 16e9))
    assert tight.size <= gigabytes * 1e9 and tight.cells > 32_768
    assert tight.sequences < ample.sequences and ample.cells > 2 * 32_768


def test_main_memory_caches_what_a_gpu_has_no_room_for_within_the_cap(plan, monkeypatch):
    monkeypatch.setattr("hearthnet.models.llama.native.has_gpu", lambda: True)
    monkeypatch.setattr(memory, "gpu_has_own_memory", lambda: True)
    monkeypatch.setattr(memory, "free_gpu_bytes", lambda: 12e6)
    free, capped = plan(), plan(memory_gb=0.045)
    assert free.cells < 22_000 and abs(free.cache_tokens + free.saved_tokens - 150_000) < 64
    assert capped.size <= 45e6 and 0 < capped.saved_tokens < free.saved_tokens


def test_llama_cpp_is_not_asked_about_a_pool_that_a_driver_cannot_address(plan, monkeypatch):
    """It would abort."""
    asked, context = [], memory.Context
    monkeypatch.setattr(memory, "Context", lambda *args: asked.append(args[1]) or context(*args))
    monkeypatch.setattr("hearthnet.models.llama.native.has_gpu", lambda: True)
    monkeypatch.setattr(memory, "free_gpu_bytes", lambda: 1e12)
    monkeypatch.setattr(memory, "gpus_take", lambda size: size <= 2**20)
    assert 7000 < plan().cells == max(asked) <= 8192  # A layer's keys take 128 bytes a cell.
    monkeypatch.setattr(memory, "gpus_take", lambda size: size <= 2**18)
    with pytest.raises(EngineError, match="driver can't hold one context"):
        plan()


def test_with_half_the_layers_offloaded_one_less_has_its_state_on_the_gpu(weights, monkeypatch):
    """The output's layer goes first. Counting it made plans 4% short of main memory."""
    monkeypatch.setattr("hearthnet.models.llama.native.has_gpu", lambda: True)
    with closing(Network(weights, 15, dry=True)) as network:
        assert network.gpu_state_share == 14 / 30


GROWTH = """
import os, sys, threading
from pathlib import Path
from hearthnet.models.catalog import BUILT_IN
from hearthnet.models.llama.driver import Driver
from hearthnet.models.llama.engine import Llama
from hearthnet.models.request import Message, Request
from hearthnet.models.settings import EngineSettings

def settled():
    llama._batcher._order((done := threading.Event()).set)
    return done.wait() and resident() - before

resident = lambda: int(Path("/proc/self/statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
before, driver, model = resident(), Driver(), BUILT_IN["smollm2-135m"]
llama = Llama(driver, model, Path(sys.argv[1]), EngineSettings(threads=1, memory_gb=0.4))
request = Request(model.name, (Message("user", "Count: " + "1 2 3 " * 20),), 1, max_tokens=8)
driver.weigh(llama, request, driver.answer(llama, [request])[0])
idle = settled()
# Copies of one block fill the pool much sooner than reading would.
llama._batcher._pool._saved_bytes = 1e7
llama.save(*driver._tasks[llama].values(), {0: 0})
driver.forget()
for sequence in range(llama.room.sequences):
    llama.restore(sequence, {0: 0})
used = settled()
for sequence in range(llama.room.sequences):
    llama.cut(sequence, 0)
llama._batcher._order(llama._batcher._pool.shrink)
emptied = settled()
context = llama._batcher.context
while context.restore(0, llama._batcher._pool._copies[0].state):
    context.append(0, 1)
full = settled()
llama.close()
print(llama.loading.planner.weights, idle, used, emptied, full, resident() - before)
"""


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
def test_a_real_model_takes_no_more_than_was_planned_and_gives_it_back(weights):
    printed = subprocess.run([sys.executable, "-c", GROWTH, weights], capture_output=True, check=True).stdout
    planned, idle, used, emptied, full, closed = map(int, printed.split())
    assert max(idle, emptied) < min(planned + 0.05e9, used - 0.07e9)
    assert planned + 0.3e9 < full <= planned + 0.4e9
    assert closed < weights.stat().st_size


def test_doctors_check_says_whether_a_model_fits(model, monkeypatch):
    catalog.check_fit(model, EngineSettings(memory_gb=0.3))
    with pytest.raises(EngineError, match=r"raise memory_gb to 0\.2"):
        catalog.check_fit(model, EngineSettings(memory_gb=0.1))
    monkeypatch.setattr(memory, "bytes_to_fetch", lambda model, weights: 10**15)
    with pytest.raises(EngineError, match="alone need"):
        catalog.check_fit(model, EngineSettings())


@pytest.fixture
def host(driver, tmp_path, monkeypatch):
    """Gives a loader of one tiny model, and another model whose file is in the same folder."""
    monkeypatch.setattr(self_test, "run_apart", lambda model, path, settings: None)
    other, path = tiny.make(tmp_path, "gemma3", name="other")
    path.rename(tmp_path / "zother.gguf")
    own, _ = tiny.make(tmp_path)
    loaders = []

    def start(memory_gb):
        loaders.append(
            Loader(driver, own, EngineSettings(threads=1, weights=str(tmp_path), memory_gb=memory_gb))
        )
        return loaders[-1], other

    yield start
    for loader in loaders:
        loader.own.close()


def test_a_judged_model_gets_room_from_the_hosts_own_pool_and_gives_it_back(driver, host):
    loader, other = host(0.04)
    own, request = loader.own.backend, chat(words(1, 300))
    whole, stream = own.pool.size, Puller(loader.own, chat("", "Go.", max_tokens=4000))
    driver.run_until(lambda: stream.tokens)
    with closing(loader.open_other(other).start()) as judged:
        assert own.pool.size + judged.backend.pool.size + judged.backend.loading.planner.weights <= 40e6
        driver.run_until(lambda: stream.ended)
        [puller] = finish(driver, loader.own, [request], [b"a"])
    loader.give_back(other)
    assert own.pool.size == whole > 38e6
    assert driver.weigh(own, request, puller.answer()).grade(own.model.tolerances) is Grade.PASS


def test_a_judged_model_that_cannot_fit_is_refused_before_any_download(host, monkeypatch):
    loader, other = host(0.015)
    whole = loader.own.backend.pool
    with pytest.raises(EngineError, match="no room for other"):
        loader.open_other(other)
    loader._settings = replace(loader._settings, weights="")
    monkeypatch.setattr(files.hub, "try_to_load_from_cache", lambda *args, **how: None)
    about = SimpleNamespace(size=10**8, etag="a", commit_hash=None)
    monkeypatch.setattr(files.hub, "get_hf_file_metadata", lambda url, **how: about)
    monkeypatch.setattr(files, "fetch", lambda *args, **how: pytest.fail("it downloaded"))
    with pytest.raises(EngineError, match="no room for smollm2-360m"):
        loader.open_other(BUILT_IN["smollm2-360m"])
    assert loader.own.backend.pool == whole


def test_weights_are_checked_again_when_a_host_wakes(driver, host):
    (loader, _), request = host(0), chat(words(1, 300))
    [before], path = finish(driver, loader.own, [request], [b"a"]), loader.own.backend.path
    loader.unload()
    whole = path.read_bytes()
    path.write_bytes(whole[:-4] + bytes(4))
    with pytest.raises(EngineError, match="does not hold the weights"):
        loader.reload()
    assert not loader.loaded
    path.write_bytes(whole)
    loader.reload()
    [after] = finish(driver, loader.own, [request], [b"a"])
    assert (after.answer(), after.generation.cached_tokens) == (before.answer(), 0)
