"""Which engines a host keeps in memory, and what it does when one can't be loaded."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.lab.world import World
from hearthnet.models import downloads, judging
from hearthnet.models.catalog import Prepared
from hearthnet.models.engine import EngineError
from hearthnet.models.interruption import stop_if_unwanted
from hearthnet.models.judging import Engines
from hearthnet.models.standin import STANDIN, STANDIN_SMALL


class Rig:
    """It is its own loader, whose threads run at once."""

    def __init__(self):
        self.world, self.drawn, self.done, self.failure = World(1), [], [], None
        self.own, self.loaded = SimpleNamespace(model=STANDIN), True
        self.engines = Engines(self.world.machine("host"), self, lambda: self.drawn)

    unloadable = property(lambda self: self.loaded)

    def run(self, seconds):
        for _ in range(seconds // 5):
            self.engines.update()
            self.world.run(5)

    def note(self, deed):
        self.done.append(deed)
        if self.failure:
            raise self.failure

    def open_other(self, model):
        self.note("open")
        return Prepared(lambda: SimpleNamespace(model=model, close=lambda: self.note("close")))

    def give_back(self, model):
        self.note("give back")

    def unload(self):
        self.loaded = False

    def reload(self):
        self.note("reload")
        self.loaded = True


@pytest.fixture
def rig(monkeypatch):
    monkeypatch.setattr(judging, "Thread", lambda target, **how: SimpleNamespace(start=target))
    return Rig()


def test_a_model_is_loaded_only_while_the_host_is_one_of_its_jurors(rig):
    rig.run(10)
    assert (rig.engines.get(STANDIN), rig.engines.get(STANDIN_SMALL), rig.done) == (rig.own, None, [])
    rig.drawn += [STANDIN, STANDIN_SMALL]
    rig.run(20)
    assert rig.engines.get(STANDIN_SMALL) and rig.done == ["open"]
    rig.drawn.clear()
    rig.run(20)
    assert (rig.done, rig.engines.get(STANDIN_SMALL)) == (["open", "close", "give back"], None)


def test_no_engine_judges_another_description_of_its_weights(rig):
    longer = replace(STANDIN, name="longer", context=2 * STANDIN.context)
    for model in longer, replace(longer, context=4 * STANDIN.context):
        rig.drawn = [model]
        assert rig.engines.get(model) is None
        rig.run(15)
        assert rig.engines.get(model).model == model
    rig.drawn = [replace(longer, name=STANDIN.name)]
    rig.run(15)
    assert rig.engines.get(rig.drawn[0]) is None and "Restart" in rig.engines.lacking()[STANDIN.name]


@pytest.mark.parametrize("failure", [EngineError("The hub is away."), OSError("The hub is away.")])
def test_a_failed_download_is_told_and_tried_again_ever_less_often(rig, failure):
    rig.drawn, rig.failure = [STANDIN_SMALL], failure
    rig.run(3600)
    assert "The hub is away." in rig.engines.lacking()[STANDIN_SMALL.name]
    assert 5 < len(rig.done) < 12
    rig.failure = None
    rig.run(905)
    assert rig.engines.get(STANDIN_SMALL) and not rig.engines.lacking()


def test_a_resting_host_holds_no_model_and_serves_again_only_once_its_own_is_back(rig):
    rig.drawn = [STANDIN_SMALL]
    rig.run(10)
    rig.engines.resting = True
    rig.run(10)
    assert not (rig.loaded or rig.engines.get(STANDIN_SMALL) or rig.engines.lacking())
    rig.engines.resting, rig.failure = False, EngineError("There is no memory.")
    rig.run(10)
    assert (rig.engines.serving, rig.engines.own_trouble) == (False, "There is no memory.")
    rig.failure = None
    rig.run(20)
    assert (rig.engines.serving, rig.engines.own_trouble) == (True, "")


class Crowded(Rig):
    """It has memory for two other models, and never for "huge"."""

    def __init__(self, *names):
        super().__init__()
        self.drawn, self.held = [replace(STANDIN, name=name) for name in names], set()

    def open_other(self, model):
        if len(self.held) == 2 or model.name == "huge":
            raise EngineError("There is no room.")
        self.held.add(model.name)
        return super().open_other(model)

    def give_back(self, model):
        self.held.remove(model.name)


@pytest.mark.usefixtures("rig")
def test_a_member_holds_the_first_models_that_fit_and_says_why_it_lacks_the_rest():
    rig = Crowded("huge", "a", "b", "c")
    rig.run(30)
    assert (rig.held, rig.engines.abstentions(())) == ({"a", "b"}, {"c", "huge"})
    assert rig.engines.lacking() == dict.fromkeys(("huge", "c"), "There is no room.")


@pytest.mark.usefixtures("rig")
def test_a_new_model_displaces_none_and_gets_the_room_of_one_that_is_retired():
    rig = Crowded("a", "b")
    rig.run(30)
    rig.drawn.insert(0, replace(STANDIN, name="new"))
    rig.run(3600)
    assert rig.held == {"a", "b"} and rig.done == ["open", "open"]
    rig.drawn.pop()
    rig.run(905)
    assert rig.held == {"a", "new"} and not rig.engines.abstentions(["new"])


def test_a_member_abstains_from_a_model_that_is_slow_to_come_or_waits_its_turn(rig, monkeypatch):
    monkeypatch.setattr(judging, "Thread", lambda **how: SimpleNamespace(start=lambda: None))
    rig.drawn = [replace(STANDIN, name=name) for name in "ab"]
    rig.run(5)
    assert not rig.engines.abstentions(()) and rig.engines.abstentions(["b", "retired"]) == {"b"}
    rig.run(60)
    assert rig.engines.abstentions(()) == {"a", "b"}


def test_a_retired_models_files_go_once_no_network_on_the_machine_has_it(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    old, kept, tried = (downloads.cache_folder() / name for name in ("old", "kept", "tried"))
    for digest, path in ("../old", old), ("current", kept), ("in no network", tried):
        downloads.note(digest, path)
        path.write_text("weights")
    for network in b"a", b"b":
        downloads.keep_only(network, ["../old", "current"])
    downloads.keep_only(b"a", ["current"])
    assert old.exists()
    downloads.keep_only(b"b", ["current"])
    assert not old.exists() and kept.exists() and tried.exists()


def test_a_rest_breaks_off_the_loading_of_a_judged_model_and_is_not_complete_before(rig, monkeypatch):
    threads = []
    monkeypatch.setattr(
        judging, "Thread", lambda target, **how: SimpleNamespace(start=lambda: threads.append(target))
    )
    monkeypatch.setattr(rig, "note", lambda deed: stop_if_unwanted() or rig.done.append(deed))
    rig.drawn = [STANDIN_SMALL]
    rig.run(5)
    rig.engines.rest(True)
    fetch, unload = threads
    unload()
    rig.run(5)
    assert not rig.engines.freed
    fetch()
    rig.run(5)
    assert rig.engines.freed and not rig.done
    rig.engines.rest(False)
    for thread in threads[2:]:
        thread()
    rig.run(5)
    assert rig.engines.get(STANDIN_SMALL)
