import json

import pytest

from hearthnet.models.engine import EngineError
from hearthnet.models.llama import sources

REPOSITORIES = {
    "o/many": [
        *("README.md", "M-Q4_K_M.gguf", "mmproj-Q4_K_M.gguf", "M-BF16.gguf", "m.f16.gguf"),
        *("Q8/M-Q8_0-00001-of-00002.gguf", "Q8/M-Q8_0-00002-of-00002.gguf"),
    ],
    "o/one": ["M-Q8_0.gguf"],
    "o/Plain": ["model.safetensors"],
}


@pytest.fixture(autouse=True)
def hub(monkeypatch):
    monkeypatch.setattr(sources.hub, "list_repo_files", lambda name, revision, token: REPOSITORIES[name])


@pytest.mark.parametrize(
    ("given", "source", "name"),
    [
        ("hf:o/many", "hf:o/many/M-Q4_K_M.gguf", "m-q4_k_m"),
        ("hf.co/o/many:F16", "hf:o/many/m.f16.gguf", "m.f16"),
        ("hf:o/many@v2:q8_0", "hf:o/many@v2/Q8/M-Q8_0-00001-of-00002.gguf", "m-q8_0"),
        ("https://huggingface.co/o/one/tree/main/", "hf:o/one@main/M-Q8_0.gguf", "m-q8_0"),
        ("https://huggingface.co/o/x/resolve/main/a%2B.gguf?download=true", "hf:o/x@main/a+.gguf", "a+"),
        ("hf:o/Plain@v2", "hf:o/Plain@v2", "plain"),
        ("hf:o/x/A.gguf", "hf:o/x/A.gguf", "a"),
        ("models/A.gguf", "models/A.gguf", "a"),
    ],
)
def test_each_way_to_name_a_model_gives_one_file_and_a_name(given, source, name):
    assert (sources.choose_file(given), sources.default_name(source)) == (source, name)


def test_a_quantization_that_a_repository_lacks_gets_the_list_of_its_files():
    with pytest.raises(EngineError, match=r"hf:o/many/FILE: M-Q4_K_M.gguf, M-BF16"):
        sources.choose_file("hf:o/many:Q4_K")


def pull(folder, place, *kinds):
    """Lays out a model as Ollama does, and gives the file of its weights."""
    layers = [
        {"mediaType": f"application/vnd.ollama.image.{each}", "digest": f"sha256:{each}"} for each in kinds
    ]
    (manifest := folder / "manifests" / place).parent.mkdir(parents=True)
    manifest.write_text(json.dumps({"schemaVersion": 2, "layers": layers}))
    return folder / "blobs/sha256-model"


@pytest.mark.parametrize(
    ("given", "place", "name"),
    [
        ("tide", "registry.ollama.ai/library/tide/latest", "tide"),
        ("tide:latest", "registry.ollama.ai/library/tide/latest", "tide"),
        ("Tide3.5:9b-q4_k_m", "registry.ollama.ai/library/tide3.5/9b-q4_K_M", "tide3.5-9b-q4_k_m"),
        ("ann/tide:1b", "registry.ollama.ai/ann/tide/1b", "tide-1b"),
        ("example.org/ann/tide", "example.org/ann/tide/latest", "tide"),
    ],
)
def test_a_model_that_ollama_has_is_found_by_its_name(tmp_path, monkeypatch, given, place, name):
    monkeypatch.setenv("OLLAMA_MODELS", str(tmp_path))
    file = pull(tmp_path, place, "template", "model", "params")
    assert (source := sources.choose_file(given)) == str(file)
    assert sources.default_name(source, given) == name


@pytest.mark.parametrize(
    ("given", "fault"),
    [("tuned", "adapter"), ("cloud", "one GGUF"), ("torn", "Can't read"), ("tuned:2b", "ollama list")],
)
def test_a_name_whose_model_is_not_one_file_here_is_refused(tmp_path, monkeypatch, given, fault):
    monkeypatch.setenv("OLLAMA_MODELS", str(tmp_path))
    for name, *kinds in ("tuned", "model", "adapter"), ("cloud",), ("torn",):
        pull(tmp_path, f"registry.ollama.ai/library/{name}/latest", *kinds)
    (tmp_path / "manifests/registry.ollama.ai/library/torn/latest").write_text("{")
    with pytest.raises(EngineError, match=fault):
        sources.choose_file(given)
