"""A join file or link brings exactly its network, or a clear refusal."""

import base64
import email
import io
import textwrap
import zlib
from urllib.request import AbstractHTTPHandler
from urllib.response import addinfourl

import msgspec
import pytest

from hearthnet.cli.options import card
from hearthnet.lab.launch.plan import Plan
from hearthnet.node.errors import SetupError
from hearthnet.node.files import MAX_FILE_BYTES, write_json
from hearthnet.node.joining import JoinFile, parse_join_file, read_source

OFFER = JoinFile.of(Plan(seed="s", sizes={"relay": 4, "host": 5, "gateway": 0}, first_port=2000).genesis())


def read_join_file(source):
    return parse_join_file(read_source(source, ""), source)


def test_every_form_gives_the_same_network(tmp_path):
    write_json(tmp_path / "join", OFFER)
    write_json(tmp_path / "genesis", OFFER.genesis)
    (tmp_path / "link").write_text(textwrap.fill(OFFER.link()), encoding="utf-8-sig", newline="\r\n")
    for source in (
        OFFER.link(),
        f'"{OFFER.link()}"',
        *(str(tmp_path / name) for name in ("join", "genesis", "link")),
    ):
        assert read_join_file(source) == OFFER


def test_an_edited_file_is_refused_and_not_taken_for_a_new_network(tmp_path):
    (tmp_path / "join").write_bytes(msgspec.json.encode(OFFER).replace(b"test network", b"Test network"))
    with pytest.raises(SetupError, match="edited"):
        read_join_file(str(tmp_path / "join"))


def test_a_link_cut_anywhere_is_refused():
    link = OFFER.link()
    for end in range(len("hearthnet:"), len(link), 7):
        with pytest.raises(SetupError, match="copy all of it"):
            read_join_file(link[:end])


def test_a_link_that_unpacks_past_the_limit_is_refused():
    packed = zlib.compress(bytes(MAX_FILE_BYTES + 1), 1)
    with pytest.raises(SetupError, match="damaged"):
        read_join_file("hearthnet:" + base64.urlsafe_b64encode(packed).decode())


def test_plain_http_is_refused_before_any_request():
    with pytest.raises(SetupError, match="https"):
        read_join_file("http://127.0.0.1:9/network.json")


def test_a_download_follows_redirects_but_never_through_plain_http(monkeypatch):
    moved = {"https://a/": "http://b/", "http://b/": "https://d/", "https://c/": "https://d/"}

    def serve(handler, connection, request, **options):
        target = moved.get(request.full_url)
        headers = email.message_from_string(f"Location: {target}" if target else "")
        reply = addinfourl(
            io.BytesIO(OFFER.link().encode()), headers, request.full_url, 302 if target else 200
        )
        reply.msg = ""
        return reply

    monkeypatch.setattr(AbstractHTTPHandler, "do_open", serve)
    assert read_source("https://c/", proxy="none") == OFFER.link()
    with pytest.raises(SetupError, match="away from https"):
        read_source("https://a/", proxy="none")


@pytest.mark.parametrize("text", ["", "\n", "[" * 100_000])
def test_a_card_or_join_file_that_holds_nothing_is_named(tmp_path, text):
    (path := tmp_path / "file").write_text(text)
    for read in (card, lambda path: read_join_file(str(path))):
        with pytest.raises(SetupError, match="is not a" if text.strip() else "is empty"):
            read(path)
