"""Weights come from another program's folder if they are there, and otherwise within the disk's limits."""

import errno
import hashlib
import json
import os
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from hearthnet.models import loader
from hearthnet.models.engine import EngineError
from hearthnet.models.llama import convert, copies, files
from hearthnet.models.settings import EngineSettings
from tests.models.llama import test_damaged_files
from tests.models.llama.local_hub import REVISION

hub = test_damaged_files.hub
WEIGHTS = b"a" * 1000
BLOB = f"blobs/sha256-{hashlib.sha256(WEIGHTS).hexdigest()}"


@pytest.fixture
def publish(hub, model, tmp_path, monkeypatch):
    """Puts a model on the hub."""
    monkeypatch.setenv("HOME", str(tmp_path))
    monkeypatch.setenv("OLLAMA_MODELS", str(tmp_path / "moved"))

    def publish(name, size=1000):
        content = hub.files[f"{name}.gguf"] = name.encode() * size
        source = f"hf:owner/name@{REVISION}/{name}.gguf"
        return replace(model, name=name, digest=hashlib.sha256(content).hexdigest(), source=source)

    return publish


def put(path, content=WEIGHTS):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(content)
    return path


@pytest.mark.parametrize(
    ("folder", "inside"),
    [
        (".ollama/models", BLOB),
        (".ollama", f"models/{BLOB}"),
        ("moved", BLOB),
        (".lmstudio/models", "someone/small/renamed.gguf"),
        (".cache/lm-studio", "models/someone/small/renamed.gguf"),
        ("pointed", "models/someone/small/renamed.gguf"),
        ("chosen", "someone/small/Q8/renamed.gguf"),
    ],
)
def test_another_programs_copy_is_found_by_default_and_in_its_named_folder(
    publish, hub, tmp_path, folder, inside
):
    put(tmp_path / ".lmstudio-home-pointer", bytes(tmp_path / "pointed") + b"\n")
    put(tmp_path / "pointed/settings.json", json.dumps({"downloadsFolder": f"{tmp_path}/chosen"}).encode())
    put(tmp_path / ".lmstudio/settings.json", b"[")
    copy, model = put(tmp_path / folder / inside), publish("a")
    assert files.find_weights(model) == files.find_weights(model, str(tmp_path / folder)) == copy
    assert files.find_weights(replace(model, source="")) == copy
    assert not files.bytes_to_fetch(model, "") and not hub.fetched


def test_only_files_of_the_right_size_are_hashed_and_each_once(publish, tmp_path, monkeypatch):
    folder, model = tmp_path / ".lmstudio/models/someone/small", publish("a")
    for name, content in {"1": b"b" * 1000, "2": b"b" * 2000, "3-00001-of-00002": WEIGHTS}.items():
        put(folder / f"{name}.gguf", content)
    monkeypatch.setattr(copies, "file_digest", hashed := Mock(wraps=copies.file_digest))
    assert files.bytes_to_fetch(model, "") == files.bytes_to_fetch(model, "") == 1000
    hashed.assert_called_once_with(folder / "1.gguf")


def test_a_copy_that_has_changed_is_passed_over_whatever_its_name_and_left_alone(publish, hub, tmp_path):
    copy, model = put(tmp_path / "moved" / BLOB), publish("a")
    assert files.find_weights(model) == copy
    put(copy, b"damaged")
    assert files.find_weights(model).read_bytes() == WEIGHTS and copy.read_bytes() == b"damaged"
    with pytest.raises(EngineError, match="moved does not hold the weights of a"):
        files.find_weights(model, str(tmp_path / "moved"))


@pytest.mark.parametrize("names_a_folder", [False, True])
def test_a_juror_fetches_other_models_until_they_would_pass_its_disk_limit(
    publish, hub, tmp_path, monkeypatch, names_a_folder
):
    own, first, second, copied = map(publish, "bcda")
    files.find_weights(own)
    prepared = Mock(loading=None, start=lambda: SimpleNamespace(model=own))
    monkeypatch.setattr(loader, "prepare_engine", lambda *_: prepared)
    settings = EngineSettings(disk_gb=1500e-9, weights=str(tmp_path / "moved") * names_a_folder)
    juror = loader.Loader(None, own, settings)
    put(tmp_path / "moved" / BLOB)
    for model in first, first, copied:
        juror.open_other(model)
    with pytest.raises(EngineError, match="disk_gb"):
        juror.open_other(second)
    assert hub.fetched == ["b.gguf", "c.gguf"]


@pytest.mark.parametrize("limit", ["disk_gb", "memory_gb"])
def test_a_judged_model_is_fetched_only_if_it_fits(publish, hub, monkeypatch, limit):
    own, other = map(publish, "bc")
    prepared = Mock(loading=None, start=lambda: SimpleNamespace(model=own))
    monkeypatch.setattr(loader, "prepare_engine", lambda *_: prepared)
    with pytest.raises(EngineError, match=limit):
        loader.Loader(None, own, EngineSettings(**{limit: 900e-9})).open_other(other)
    assert not hub.fetched
    loader.Loader(None, own, EngineSettings(**{limit: 1500e-9})).open_other(other)
    assert hub.fetched == ["c.gguf"]


def test_a_download_that_would_leave_the_disk_nearly_full_is_not_begun(publish, hub, monkeypatch):
    monkeypatch.setattr(files.shutil, "disk_usage", lambda _: SimpleNamespace(free=files.SPARE_DISK_BYTES))
    with pytest.raises(EngineError, match="too full"):
        files.find_weights(publish("a"))
    assert not hub.fetched


def test_a_full_disk_that_a_download_does_not_use_is_no_obstacle(publish, monkeypatch):
    """People set HF_HOME to another disk because their home's is small."""
    (roomy := Path(files.hub.constants.HF_HUB_CACHE)).mkdir(exist_ok=True)
    monkeypatch.setattr(files.shutil, "disk_usage", lambda at: SimpleNamespace(free=1e12 * (at == roomy)))
    assert files.find_weights(publish("a")).read_bytes() == WEIGHTS


FULL = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


@pytest.mark.parametrize("error", [FULL, RuntimeError(f"IO Error: {FULL.strerror} (os error 28)")])
def test_a_disk_that_fills_in_a_download_is_not_blamed_on_the_connection(publish, monkeypatch, error):
    monkeypatch.setattr(files.hub, "hf_hub_download", Mock(side_effect=error))
    with pytest.raises(EngineError, match="No space left") as raised:
        files.find_weights(publish("a"))
    assert "connection" not in str(raised.value)


def test_a_disk_that_fills_in_a_conversion_is_left_no_half_file(hub, tmp_path, monkeypatch):
    monkeypatch.setattr(convert.gguf.GGUFWriter, "write_tensors_to_file", Mock(side_effect=FULL))
    with pytest.raises(EngineError, match="can't be written to the disk: No space left"):
        files.resolve(f"hf:owner/name@{REVISION}")
    assert not list(tmp_path.glob("hearthnet/*.part"))
