"""A host's trial of a new release loads and tests its model, beside the host that serves it."""

import asyncio
import re
from contextlib import closing
from pathlib import Path

import pytest

from experiments.upgrade import EDITS, LATER, later_build
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.state.founding import found
from hearthnet.models.llama import memory
from hearthnet.models.llama.loading import Loading
from hearthnet.models.settings import EngineSettings
from hearthnet.node import programs
from hearthnet.node.config import make_config
from hearthnet.node.errors import SetupError
from hearthnet.node.files import write_json, write_key
from hearthnet.node.folder import Folder
from tests.ledger.book_rig import START, application, key, names

FAULTS = {
    "can't load": {"models/llama/native.py": (r"from_file\(bytes\(path\)", 'from_file(bytes(path) + b"x"')},
    "need the llama extra": {"models/llama/native.py": ("import llama_cpp as", "import no_llama_cpp as")},
    "as far off as is safe": {"models/llama/self_test.py": ("HEADROOM = 0.8", "HEADROOM = 1e-9")},
}


@pytest.fixture
def folder(tmp_path, model, weights, monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))  # So that the self-test's process is of that build too.
    (folder := Folder(tmp_path / "host")).path.mkdir()
    founders = {key(name).id: application(name, model=model.name) for name in names("r", 4) + names("h", 5)}
    write_json(folder.genesis_path, found("test", START, Parameters(), [model], founders))
    write_key(folder.key_path, key("h0"))
    write_key(folder.operator_path, key("operator of h0"))
    folder.write_config(make_config({"role": "host", "model": model.name}, "a test"))
    return folder


def trial(folder, edits={}):  # noqa: B006
    return asyncio.run(programs.rehearse(folder, str(later_build(folder.path.parent, EDITS | edits))))


def test_a_sound_release_passes(folder):
    assert trial(folder) == LATER


@pytest.mark.parametrize("fault", FAULTS)
def test_a_trial_finds_that_the_new_release_cannot_load_the_hosts_model(folder, fault):
    with pytest.raises(SetupError, match=fault):
        trial(folder, FAULTS[fault])


def test_a_host_whose_settings_name_no_model_tries_the_networks_only_one(folder):
    folder.write_config(make_config({"role": "host"}, "a test"))
    with pytest.raises(SetupError, match="can't load"):
        trial(folder, FAULTS["can't load"])


def test_a_trial_downloads_nothing(folder, tmp_path, monkeypatch):
    for name in "HOME", "XDG_CACHE_HOME", "HF_HOME", "HF_HUB_CACHE":
        monkeypatch.setenv(name, str(tmp_path / "empty"))
    with pytest.raises(SetupError, match="OfflineModeIsEnabled"):
        trial(folder)
    assert not [each for each in tmp_path.glob("empty/**/*") if each.is_file() and each.stat().st_size]


@pytest.mark.skipif(not Path("/proc/self/status").exists(), reason="Only Linux has this figure.")
def test_mapped_weights_need_and_take_no_memory_of_their_own(model, weights, monkeypatch):
    def taken():
        return 1024 * int(re.search(r"RssAnon:\s*(\d+)", Path("/proc/self/status").read_text())[1])

    with closing(Loading(weights, model, EngineSettings(mapped=True, streams=1, gpu_layers=0))) as loading:
        monkeypatch.setattr(memory, "free_bytes", lambda: loading.planner.least)
        before = taken()
        loading.load(weights)
        assert taken() - before < weights.stat().st_size / 2
