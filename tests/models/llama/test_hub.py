"""Downloads keep to the user's proxy, name no account needlessly, and can be stopped and resumed."""

import os
import signal
import subprocess
import sys
from contextlib import closing
from threading import Event
from unittest.mock import Mock

import openai
import pytest
from filelock import FileLock
from huggingface_hub import constants

from hearthnet.cli import host
from hearthnet.models import downloads
from hearthnet.models.engine import EngineError
from hearthnet.models.interruption import Interrupted, interrupted_when
from hearthnet.models.llama import embedder, files
from hearthnet.models.llama.hub_access import as_gateway
from hearthnet.node.config import HostConfig
from hearthnet.node.folder import Folder
from tests.gateway.api.front import Front
from tests.models.llama import test_fetching
from tests.models.llama.local_hub import REVISION, Proxy, serving
from tests.models.llama.test_embedding import embed
from tests.models.llama.test_fetching import WEIGHTS, put

hub, publish = test_fetching.hub, test_fetching.publish
TOKEN = "hf_madeUp"


@pytest.fixture(scope="module")
def minilm():
    paths = files.fetch(f"hf:{embedder._REPOSITORY}@{embedder._REVISION}", embedder._FILES)
    return {path.name: path.read_bytes() for path in paths}


@pytest.fixture
def proxy(hub):
    with serving(Proxy(hub)) as proxy:
        yield proxy


@pytest.fixture
def logged_in(hub, tmp_path, monkeypatch):
    monkeypatch.delenv("HF_TOKEN", raising=False)
    monkeypatch.setattr(constants, "HF_TOKEN_PATH", str(put(tmp_path / "token", TOKEN.encode())))


def came_only_through(proxy):
    requests = proxy.hub.requests
    return requests and all(each.client_address in proxy.exits for each in requests)


@pytest.mark.parametrize(
    "given",
    [
        {"ALL_PROXY": "http://me:a^b@{}"},
        {"all_proxy": "http://{}", "ALL_PROXY": ""},
        {"all_proxy": "", "ALL_PROXY": "http://{}"},
        {"ALL_PROXY": "socks5://{}"},
        {"setting": "socks5://{}", "NO_PROXY": "*"},
    ],
)
def test_the_embedding_model_comes_by_the_gateways_proxy(minilm, hub, proxy, monkeypatch, given):
    hub.files = minilm
    for name in given.keys() - {"setting"}:
        monkeypatch.setenv(name, given[name].format(proxy.address))
    with closing(Front(proxy=given.get("setting", "").format(proxy.address))) as front:
        direct = openai.DefaultHttpxClient(trust_env=False)
        client = openai.OpenAI(base_url=f"{front.url}/v1", api_key="any", max_retries=0, http_client=direct)
        assert len(client.embeddings.create(model="all-minilm", input="river").data[0].embedding) == 384
    assert came_only_through(proxy) and all("/resolve/" in each.path for each in hub.requests)


def test_a_hosts_weights_come_through_a_socks_proxy(publish, proxy, monkeypatch):
    monkeypatch.setenv("ALL_PROXY", f"socks5://{proxy.address}")
    assert files.find_weights(publish("a")).read_bytes() == WEIGHTS and came_only_through(proxy)


def test_a_host_with_the_setting_fetches_its_weights_through_it_alone(publish, proxy, monkeypatch, tmp_path):
    monkeypatch.setenv("NO_PROXY", "*")
    (folder := Folder(tmp_path)).write_config(HostConfig(proxy=f"socks5://{proxy.address}"))
    monkeypatch.setattr(host, "visit", lambda *_: publish("a"))
    with as_gateway("none"):  # It restores the client's settings afterwards.
        model = host.check_start(folder, folder.config, Mock())
        assert files.find_weights(model).read_bytes() == WEIGHTS and came_only_through(proxy)


def test_a_gateway_never_sends_the_saved_token(minilm, hub, logged_in):
    hub.files, hub.fault = minilm, lambda request: 401
    with closing(Front()) as front:
        with pytest.raises(openai.APIError, match="Can't download"):
            embed(front, ["river"])
        hub.fault = lambda request: None
        assert embed(front, ["river"]).shape == (1, 384)
    assert not any("Authorization" in each.headers for each in hub.requests)


def test_a_host_sends_the_saved_token_only_where_the_hub_demands_one(publish, hub, logged_in):
    files.find_weights(publish("b"))
    assert not any("Authorization" in each.headers for each in hub.requests)
    hub.fault = lambda request: request.headers["Authorization"] != f"Bearer {TOKEN}" and 401
    assert files.find_weights(publish("a")).read_bytes() == WEIGHTS


@pytest.mark.parametrize("method", ["HEAD", "GET"])
@pytest.mark.parametrize("status", [429, 503])
def test_a_busy_hub_is_waited_for(publish, hub, method, status):
    once = [status]
    hub.fault = lambda request: request.command == method and once and once.pop()
    assert files.find_weights(publish("a")).read_bytes() == WEIGHTS and not once


def parts(hub):
    return list(hub.repository.glob("blobs/*.incomplete"))


@pytest.fixture
def half_fetched(publish, hub):
    """A model of a megabyte, whose download was broken off."""
    model = publish("a", 10**6)
    begun = interrupted_when(lambda: any(part.stat().st_size for part in parts(hub)))
    with pytest.raises(Interrupted), begun:
        files.find_weights(model)
    return model


def test_a_broken_off_download_is_counted_once_and_resumed(half_fetched, publish, hub):
    (part,), own = parts(hub), publish("b")
    assert 0 < (size := part.stat().st_size) == downloads.bytes_kept(but=own.digest) < 10**6
    with pytest.raises(EngineError, match="disk_gb"):
        files.fetch_within(half_fetched, 10**6 - 1, own)
    files.fetch_within(half_fetched, 10**6, own)
    assert f"bytes={size}-" in [each.headers["Range"] for each in hub.requests] and len(hub.fetched) == 2
    assert not parts(hub) and downloads.bytes_kept(but=own.digest) == 10**6


@pytest.mark.parametrize("size", [1000, 10**6, 10**6 + 1])
def test_a_spoilt_part_is_not_built_on(half_fetched, hub, size):
    parts(hub)[0].write_bytes(bytes(size))
    assert files.resolve(half_fetched.source).read_bytes() == hub.files["a.gguf"]


def test_the_part_of_a_retired_model_is_deleted(half_fetched, hub):
    downloads.keep_only(b"network", [half_fetched.digest])
    assert parts(hub)
    downloads.keep_only(b"network", [])
    assert not parts(hub)


def test_parts_that_earlier_releases_left_are_deleted_but_not_one_that_is_being_written(publish, hub):
    _, live = (put(hub.repository / f"blobs/{name}.0123abcd.incomplete") for name in ("dead", "live"))
    with FileLock(hub.repository.parent / ".locks" / hub.repository.name / "live.lock"):
        files.find_weights(publish("a"))
    assert parts(hub) == [live]


def test_a_conversion_can_be_broken_off(hub, tmp_path):
    files.fetch(f"hf:owner/name@{REVISION}", list(hub.files))
    with pytest.raises(Interrupted), interrupted_when(lambda: True):
        files.convert.convert(hub.snapshot, tmp_path / "made.gguf")


EMBEDDING = """
import asyncio, signal
from hearthnet.gateway.api.embeddings import EmbeddingRequests

signal.signal(signal.SIGINT, signal.default_int_handler)
asyncio.run(EmbeddingRequests(str, "none")._embed(["river"], list, False))
"""


def test_a_download_of_the_embedding_model_keeps_no_process_alive(hub, tmp_path):
    asked, over = Event(), Event()
    hub.fault = lambda request: asked.set() or (over.wait() and 404)
    places = {"HF_ENDPOINT": hub.url, "HF_HUB_CACHE": str(tmp_path / "hub"), "HF_HUB_ETAG_TIMEOUT": "600"}
    with subprocess.Popen([sys.executable, "-c", EMBEDDING], env=os.environ | places) as process:
        try:
            assert asked.wait(120)
            process.send_signal(signal.SIGINT)
            assert process.wait(30) == -signal.SIGINT
        finally:
            over.set()
            process.kill()
