"""Files that Hearthnet fetched or made are mended when they prove damaged, as after a power cut."""

import json
import os
import shutil
from pathlib import Path

import pytest
from huggingface_hub import close_session, constants
from msgspec.structs import replace

from hearthnet.models.engine import EngineError
from hearthnet.models.llama import convert, files
from tests.models.llama.local_hub import REVISION, Hub, serving

CONFIG = {
    "model_type": "llama",
    "torch_dtype": "bfloat16",
    "num_attention_heads": 1,
    "num_key_value_heads": 1,
}
CONFIG |= dict.fromkeys(
    ["num_hidden_layers", "max_position_embeddings", "hidden_size", "intermediate_size"], 2
)
CONFIG |= {"rope_theta": 1.0, "rms_norm_eps": 0.1, "bos_token_id": 0, "eos_token_id": 0}
TOKENIZER = {
    "pre_tokenizer": {"pretokenizers": [{"type": "Digits"}, {"type": "ByteLevel"}]},
    "model": {"vocab": {"a": 0}, "merges": ["a a"]},
    "added_tokens": [],
}
HEADER = json.dumps({"model.norm.weight": {"dtype": "BF16", "shape": [2], "data_offsets": [0, 4]}}).encode()
CONTENTS = [json.dumps(each).encode() for each in (CONFIG, TOKENIZER, {"chat_template": "x"})]
CHECKPOINT = dict(
    zip(
        convert.file_names(1), [*CONTENTS, len(HEADER).to_bytes(8, "little") + HEADER + bytes(4)], strict=True
    )
)


@pytest.fixture
def hub(tmp_path, monkeypatch):
    with serving(Hub(tmp_path / "hub", CHECKPOINT)) as hub:
        for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
            monkeypatch.delenv(name)
        monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
        monkeypatch.setattr(constants, "HF_HUB_CACHE", str(tmp_path / "hub"))
        monkeypatch.setattr(constants, "HF_HUB_DISABLE_XET", False)
        template = constants.HUGGINGFACE_CO_URL_TEMPLATE.replace(constants.ENDPOINT, hub.url)
        monkeypatch.setattr(constants, "HUGGINGFACE_CO_URL_TEMPLATE", template)
        monkeypatch.setattr(constants, "ENDPOINT", hub.url)
        close_session()  # It has read the proxy variables.
        yield hub
        close_session()


@pytest.fixture
def fetched(hub, model):
    source = f"hf:owner/name@{REVISION}"
    described = replace(model, source=source, digest=files.file_digest(files.resolve(source)))
    hub.fetched.clear()
    return described


def truncate(path: Path):
    path.write_bytes(path.read_bytes()[:-3])


def test_truncated_converted_weights_are_made_again_with_no_download(hub, fetched):
    truncate(files.find_weights(fetched))
    assert files.file_digest(files.find_weights(fetched)) == fetched.digest and not hub.fetched


@pytest.mark.parametrize("name", ["tokenizer.json", "model.safetensors"])
def test_a_truncated_download_is_fetched_again_and_no_other(hub, fetched, name):
    files.find_weights(fetched).unlink()
    truncate(hub.snapshot / name)
    assert files.file_digest(files.find_weights(fetched)) == fetched.digest and hub.fetched == [name]


def test_converted_weights_are_used_though_their_sources_are_gone_or_fetched_anew(hub, fetched):
    converted = files.find_weights(fetched)
    shutil.rmtree(hub.repository)
    hub.requests.clear()
    assert files.find_weights(fetched) == converted
    assert not files.bytes_to_fetch(fetched, "") and not hub.requests
    files.fetch(fetched.source, list(CHECKPOINT))
    assert files.find_weights(fetched) == converted


def test_whole_files_of_another_model_are_not_fetched_again(hub, fetched):
    with pytest.raises(EngineError, match="does not hold"):
        files.find_weights(replace(fetched, digest="0" * 64))
    assert not hub.fetched


def test_an_owners_damaged_checkpoint_is_named_and_left_alone(hub, fetched, tmp_path):
    own = shutil.copytree(hub.snapshot, tmp_path / "own")
    truncate(own / "model.safetensors")
    with pytest.raises(EngineError, match=f"{own} is damaged"):
        files.find_weights(fetched, str(own))
    assert len(list(own.iterdir())) == len(CHECKPOINT) and not hub.fetched
