"""What the gateway keeps for its clients is bounded in size and in time."""

import gc

import pytest

from hearthnet.gateway.api import responses_memory
from hearthnet.gateway.web import chats
from hearthnet.net.expiring import ExpiringCache
from tests.browsers import eventually
from tests.gateway.api.front import MODEL

pytestmark = pytest.mark.real

CHAT = "/hearthnet/chats/1234567890-1234567890"


def test_an_idle_gateway_drops_chats_and_responses_on_time(open_front, monkeypatch):
    for module in (chats, responses_memory):
        monkeypatch.setattr(module, "KEEP_HOURS", 1 / 3600)
    front = open_front()
    assert front.send(CHAT, {"turns": []}, method="PUT").status == 204
    assert front.send("/v1/responses", {"model": MODEL, "input": "Hi"}).status == 200
    caches = [each for each in gc.get_objects() if type(each) is ExpiringCache and each._seconds == 1]
    assert len(caches) == 2
    eventually(
        lambda: not any(cache._items for cache in caches)
    )  # A read would itself drop what has expired.
    assert front.send(CHAT).status == 404


@pytest.mark.parametrize(("extra", "status"), [(0, 204), (1, 413)])
def test_a_chat_over_the_limit_is_refused_and_the_last_one_stays(front, extra, status):
    front.send(CHAT, b"1", method="PUT").read()
    assert front.send(CHAT, b"2" * (chats.MAX_CHAT_BYTES + extra), method="PUT").status == status
    assert front.send(CHAT).read()[:1] == (b"1" if extra else b"2")


def test_a_page_replaces_only_a_version_that_it_has_seen_or_written(front):
    def put(writer, seen, version):
        return front.send(f"{CHAT}?writer={writer}&seen={seen}&version={version}", b"1", method="PUT").status

    assert put("a", seen="", version="a.1") == 204
    assert put("a", seen="", version="a.2") == 204
    assert put("b", seen="a.1", version="b.1") == 409
    assert put("b", seen="a.2", version="b.1") == 204
    assert put("a", seen="a.2", version="a.3") == 409


@pytest.mark.parametrize("body", [b"", b"{}", b"[1]", b'["\xff"]'])
def test_a_bad_list_of_names_is_refused(front, body):
    assert front.send("/hearthnet/chats", body, method="POST").status == 400
