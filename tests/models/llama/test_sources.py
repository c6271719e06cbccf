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
