"""config.toml reads right however it was saved, and a mistake is named."""

import pytest

from hearthnet.node.config import KINDS, GatewayConfig, HostConfig, RelayConfig, describe
from hearthnet.node.config_file import render_config
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder

HOST = 'role = "host"\nmax_streams = 4\nweights = "/home/zoë/модель.gguf"\n'


def read(tmp_path, data):
    (tmp_path / "config.toml").write_bytes(data.encode() if isinstance(data, str) else data)
    return Folder(tmp_path).config


@pytest.mark.parametrize(
    "config",
    [
        GatewayConfig(api_key='qu"o\\te 😀', allowed_origins=("http://a:1",), whole_answers=True),
        HostConfig(weights="C:\\models\\a\x7f.gguf", drain_seconds=0.5),
        RelayConfig(address="[::1]:7000"),
    ],
)
def test_what_is_written_reads_back(tmp_path, config):
    assert read(tmp_path, render_config(config)) == config


@pytest.mark.parametrize("kind", KINDS.values())
def test_every_setting_has_help(kind):
    assert all(describe(kind).values())


@pytest.mark.parametrize(
    "data",
    [
        HOST.encode("utf-8-sig"),
        HOST.replace("\n", "\r\n"),
        HOST.replace("\n", "\r"),
        HOST.rstrip(),
        HOST.replace(" = ", "\t=\t").replace("\n", "  # note\n\n"),
        HOST.replace('"', "'"),
    ],
)
def test_editors_habits_change_nothing(tmp_path, data):
    assert read(tmp_path, data) == HostConfig(max_streams=4, weights="/home/zoë/модель.gguf")


@pytest.mark.parametrize(
    ("data", "named"),
    [
        (HOST + "max_stream = 2", "did you mean `max_streams`"),
        (HOST + 'address = "a:1"', "a host has no setting `address`"),
        (HOST + "[host]\nthreads = 2", "no setting `host`"),
        (HOST + 'hours = "10pm-7am"', "`hours` must look like"),
        (HOST + "threads = -1", "threads"),
        (HOST + 'threads = "many"', "threads"),
        (HOST + 'http = "8471"', "`http` must look like"),
        (HOST + "max_streams = 5", "line 4"),
        (HOST + "version = 2", "version"),
        (HOST.encode("utf-16"), "UTF-8"),
        ('role = "relay"', "address"),
        ('role = "relay"\naddress = "0.0.0.0:7700"', "no one can dial"),
        ('role = "relay"\naddress = "[::]:7700"', "no one can dial"),
        ('role = "gateway"\nallowed_origins = ["*"]', "allowed_origins"),
        ('role = "gateway"\nallowed_origins = ["localhost:3000"]', "allowed_origins"),
        ('role = "gateway"\napi_key = "secret "', "api_key"),
        ('role = "gateway"\nentries = ["a.example:7700"]', "2 relays or more"),
        ('role = "gateway"\nentries = ["9a3203b", "a:1"]', "8 to 64 lower-case hex"),
        ('role = "gateway"\nproxy = "ftp://a:1"', "`proxy`"),
        ('role = "gateway"\nproxy = "None"', 'an address or "none"'),
        ('role = "gateway"\nmembers_only = True', "line 2.*name = true"),
        ('role = "gateway"\nmembers_only = true\ncache = "public"', "anyone can read"),
        ('role = "gateway"\napi_key = 12345', 'api_key.*in "quotes"'),
        ('role = "host"\nlog_level = "INFO"', "debug, info, warning or error"),
        ("", "role"),
        ('role = "host"\ndaily_gb = "1.5"', "without quotes"),
        ('role = "host"\nhttp = "http://127.0.0.1:8471"', "no scheme"),
        ('role = "host"\nhours = \u201c22:00-07:00\u201d', "straight quotes"),
    ],
)
def test_a_mistake_is_named(tmp_path, data, named):
    with pytest.raises(SetupError, match=named):
        read(tmp_path, data)


def test_options_are_checked_and_then_saved_beside_the_owners_comments(tmp_path):
    read(tmp_path, "# My GPU is small.\n" + HOST)
    folder = Folder(tmp_path)
    folder.change_config(max_streams=2, threads=3)
    with pytest.raises(SetupError, match="max_streams"):
        folder.change_config(max_streams=0)
    assert Folder(tmp_path).config.max_streams == 4
    folder.save_changes()
    assert (Folder(tmp_path).config.max_streams, Folder(tmp_path).config.threads) == (2, 3)
    assert "# My GPU is small." in (tmp_path / "config.toml").read_text()


def test_a_saved_wish_to_show_requests_is_ignored(tmp_path):
    saved = 'role = "gateway"\nshow_requests = true\nwhole_answers = true'
    assert read(tmp_path, saved) == GatewayConfig(whole_answers=True)
