import os
import select
import shutil
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from msgspec.structs import replace

from hearthnet.cli.main import main
from hearthnet.lab.cheats.llama import requantized
from hearthnet.models import catalog
from hearthnet.models.engine import EngineError
from hearthnet.models.interruption import Interrupted, interrupted_when
from hearthnet.models.llama import files, native
from hearthnet.models.llama.files import file_digest, find_weights
from hearthnet.models.llama.self_test import open_tested, run_apart
from hearthnet.models.settings import EngineSettings
from hearthnet.models.vocabulary import feature
from tests.models.llama import test_damaged_files
from tests.models.llama.local_hub import REVISION


def test_the_description_fits_the_weights(model, llama):
    assert model.longest_token == max(map(len, llama.vocabulary.pieces))
    assert feature(llama.vocabulary.pieces) in model.features
    assert model.end_tokens == llama.vocabulary.end_tokens


def test_the_right_file_is_found_in_a_folder_and_passes(model, weights, tmp_path, capsys):
    (tmp_path / "another.gguf").write_bytes(b"GGUF")
    (tmp_path / "right.gguf").symlink_to(weights)
    assert (
        main(
            [
                "self-test",
                "--model",
                model.name,
                "--weights",
                str(tmp_path),
                "--threads",
                "1",
                "--memory-gb",
                "0.3",
            ]
        )
        == 0
    )
    assert "right.gguf holds smollm2-135m" in capsys.readouterr().out


@pytest.mark.parametrize(("name", "told"), [("wrong.gguf", "does not hold"), ("absent.gguf", "Can't read")])
def test_a_wrong_or_missing_file_is_named(model, tmp_path, name, told):
    (tmp_path / "wrong.gguf").write_bytes(b"GGUF")
    with pytest.raises(EngineError, match=told):
        find_weights(model, str(tmp_path / name))


def test_a_machine_that_computes_wrongly_is_told_before_it_joins(model, weights):
    faulty = requantized(weights, "Q4_K_M")
    with pytest.raises(EngineError, match="jurors would suspend"):
        open_tested(
            replace(model, digest=file_digest(faulty)),
            EngineSettings(weights=str(faulty), threads=1, memory_gb=0.3),
        )


def test_a_machine_that_is_only_just_within_the_tolerance_is_refused(model):
    settings = EngineSettings(threads=1, streams=2, memory_gb=0.3)
    engine, report = open_tested(model, settings)
    engine.close()
    tight = model.tolerances | {"mean_spread": model.tolerances["mean_spread"] * report.excess / 0.95}
    with pytest.raises(EngineError, match="jurors would suspend"):
        open_tested(replace(model, tolerances=tight), settings)


def test_a_gpu_that_the_build_cannot_use_is_noticed(model, monkeypatch):
    monkeypatch.setattr(catalog, "_GPU_SIGNS", {__file__: "CUDA"})
    monkeypatch.setattr(native, "has_gpu", lambda: False)
    assert "Install the CUDA build" in catalog.unused_gpu(model, -1)
    assert not catalog.unused_gpu(model, 0)
    monkeypatch.setattr(native, "has_gpu", lambda: True)
    assert not catalog.unused_gpu(model, -1)


hub = test_damaged_files.hub


def test_a_source_on_the_hub_is_pinned_to_its_revision_and_fetched_with_every_part(model, request):
    assert files.hub_source(model.source) == f"{model.source}@12fd25f77366fa6b3b4b768ec3050bf629380bac"
    hub = request.getfixturevalue("hub")
    hub.files = {f"Q8/m-0000{part}-of-00002.gguf": bytes([part]) for part in (1, 2)}
    pinned = files.hub_source("hf:owner/name/Q8/m-00001-of-00002.gguf")
    assert pinned == f"hf:owner/name@{REVISION}/Q8/m-00001-of-00002.gguf"
    shutil.rmtree(hub.repository)
    hub.requests.clear()
    files.resolve(pinned)
    assert hub.fetched[2:] == list(hub.files) and all(REVISION in each.path for each in hub.requests)


DYING = """
import os, signal
from hearthnet.models.llama import native

def read(context, runs):
    os.write(2, b"loading\\nggml.c:1: last words\\n")
    os.kill(os.getpid(), signal.{})

native.Context.read = read
"""


@pytest.mark.parametrize(
    ("signal", "why", "remedy"),
    [
        ("SIGILL", "Illegal instruction", "-DGGML_NATIVE=OFF pip install"),
        ("SIGKILL", "memory runs out", "set memory_gb lower"),
        ("SIGABRT", "ggml.c:1: last words", "gpu_layers = 0"),
    ],
)
def test_an_engine_that_dies_in_its_self_test_is_explained(model, tmp_path, signal, why, remedy):
    (tmp_path / "sitecustomize.py").write_text(DYING.format(signal))
    words = ["self-test", "--model", model.name, "--threads", "1", "--memory-gb", "0.3"]
    environment = os.environ | {"PYTHONPATH": os.pathsep.join([str(tmp_path), *filter(None, sys.path)])}
    done = subprocess.run(
        [sys.executable, "-m", "hearthnet", *words],
        env=environment,
        cwd=tmp_path,
        capture_output=True,
        text=True,
    )
    assert done.returncode > 0 and why in done.stderr and remedy in done.stderr


@pytest.mark.parametrize(
    ("features", "extra"), [(b"AVX2 = 1 | ", True), (b"AVX2 = 1 | AMX_INT8 = 1 | ", False)]
)
def test_a_build_for_amx_loads_no_weights_into_its_buffers(weights, monkeypatch, features, extra):
    asked = []
    monkeypatch.setattr(native, "built_for_amx", native.built_for_amx.__wrapped__)
    monkeypatch.setattr(native.llama, "llama_print_system_info", lambda: b"CPU : " + features)
    monkeypatch.setattr(native.llama, "llama_model_load_from_file", lambda _, options: asked.append(options))
    with pytest.raises(EngineError):
        native.Network(weights)
    assert [options.use_extra_bufts for options in asked] == [extra]


STUCK = """
import time
from hearthnet.models.llama import native

def read(context, runs):
    with open({!r}, "wb"):
        time.sleep(120)

native.Context.read = read
"""


@pytest.fixture
def stuck(tmp_path, monkeypatch):
    """A pipe that the self-test's process opens, and keeps open for as long as it lives."""
    os.mkfifo(pipe := tmp_path / "pipe")
    (tmp_path / "sitecustomize.py").write_text(STUCK.format(str(pipe)))
    monkeypatch.setenv("PYTHONPATH", os.pathsep.join([str(tmp_path), *filter(None, sys.path)]))
    return pipe


def closes(pipe):
    return select.select([pipe], [], [], 30)[0]


def test_the_self_test_ends_with_its_host(model, weights, stuck):
    words = ["self-test", "--model", model.name, "--threads", "1", "--memory-gb", "0.3"]
    with subprocess.Popen([sys.executable, "-m", "hearthnet", *words]) as host, stuck.open("rb") as pipe:
        host.kill()
        assert closes(pipe)


def test_a_long_self_test_tells_the_log_that_it_goes_on(model, weights, stuck, caplog, monkeypatch):
    monkeypatch.setattr("hearthnet.models.llama.self_test.NEWS_SECONDS", 0)
    caplog.set_level("INFO", "hearthnet")
    with pytest.raises(Interrupted), interrupted_when(lambda: len(caplog.messages) > 2):
        run_apart(model, weights, EngineSettings(threads=1, memory_gb=0.3))
    assert model.name in caplog.messages[0] and "still running" in caplog.messages[-1]


def test_a_self_test_can_be_broken_off(model, weights, stuck):
    with ThreadPoolExecutor() as pool:
        begun = pool.submit(stuck.open, "rb")
        with pytest.raises(Interrupted), interrupted_when(begun.done):
            run_apart(model, weights, EngineSettings(threads=1, memory_gb=0.3))
    with begun.result() as pipe:
        assert closes(pipe)
