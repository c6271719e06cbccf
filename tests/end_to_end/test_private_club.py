"""A private club on real processes, with the real commands and the official OpenAI client."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from types import SimpleNamespace

import openai
import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.node.client import fetch
from hearthnet.node.folder import Folder
from hearthnet.overlay.client.sides import RECORD
from tests.cli.person import Person

pytestmark = pytest.mark.real


def ask(url):
    client = openai.OpenAI(base_url=f"http://{url}/v1", api_key="any")
    messages, audited = [{"role": "user", "content": "Name a river."}], {"Hearthnet-Audit": "always"}
    try:
        reply = client.chat.completions.create(
            model="standin", messages=messages, max_tokens=8, extra_headers=audited
        )
    except openai.APIStatusError as error:
        return f"{error.code}: {error.message}"
    except openai.APIConnectionError:
        return "starting"
    return reply.choices[0].finish_reason


def served(url):
    wait_for(lambda: ask(url) == "length" or time.sleep(1), 90, f"an answer from {url}")


def refused(url):
    wait_for(lambda: ask(url).startswith("new_link_needed") or time.sleep(1), 60, f"a refusal from {url}")


def link_of(person, *words):
    return next(
        word for word in person.run("network", "share", *words).split() if word.startswith("hearthnet:")
    )


def carriers(person):
    return set(RECORD.decode((person.home / "gateway" / "sides" / "record").read_bytes()[32:]).carriers)


@pytest.mark.timeout(600)
def test_a_club_is_founded_private_shuts_out_a_link_and_goes_public(tmp_path):
    nowhere, genesis = SimpleNamespace(folder=tmp_path), tmp_path / "network.json"
    people = [Person(tmp_path / f"person{number}", nowhere) for number in range(6)]
    user, stranger, member = (
        Person(tmp_path / "user", nowhere),
        Person(tmp_path / "other", nowhere),
        people[5],
    )
    nodes = [(person, "host", "--http", person.http) for person in people]
    nodes += [(it, "relay", "--address", it.address, "--http", it.unused) for it in people[:4]]
    for number, (person, *words) in enumerate(nodes):
        (tmp_path / f"{number}.card").write_text(person.run("card", *words[: 1 + 2 * ("relay" in words)]))
    words = ("--name", "club", "--model", "standin", "--private", "--out", genesis)
    assert "It is private" in people[0].run("network", "create", *words, *tmp_path.glob("*.card"))

    def start(person, *words):
        with (tmp_path / f"{person.home.name}-{words[0]}.log").open("a") as log:
            process = stack.enter_context(person.start(*words, log=log))
        stack.callback(process.kill)
        return process

    def restart(process, person, link):
        process.send_signal(signal.SIGTERM)
        process.wait(90)
        return start(person, "gateway", "--join", link)

    def vote(word):
        with ThreadPoolExecutor(4) as founders:
            return "".join(founders.map(lambda person: person.run("network", word), people[:4]))

    with ExitStack() as stack:
        for person, *words in nodes:
            listen = ("--listen", person.address) if "relay" in words else ()
            start(person, *words, *listen, "--join", genesis)
        start(member, "gateway", "--join", genesis, "--http", member.unused)
        start(stranger, "gateway", "--join", genesis, "--http", stranger.http)
        served(member.unused)
        refused(stranger.http)
        assert "private network takes only invited" in people[0].run("network", "unrestrict", status=1)

        first = link_of(people[0])
        gateway = start(user, "gateway", "--join", first, "--http", user.http)
        served(user.http)
        assert "only a member's relay or host" in user.run("network", "share", status=1)

        assert "no earlier link gets answers" in vote("private")
        refused(user.http)
        assert ask(member.unused) == "length"
        for told in user.run("status", status=1), user.run("chat", "Hello", status=1):
            assert "Ask a member for a new link" in told
        assert "shut_out" in fetch(f"http://{user.http}/status", 5).decode()

        # The new link is from someone who may have read its prompts, and whose relay it must not dial.
        dialled = carriers(user)
        sharer = next(it for it in people[:4] if Folder(it.home / "relay").operator.id not in dialled)
        gateway = restart(gateway, user, link_of(sharer))
        served(user.http)
        gateway = restart(gateway, user, first)
        served(user.http)
        assert carriers(user) == dialled
        assert "brought nothing" not in (tmp_path / "user-gateway.log").read_text()

        member.run("network", "share", "--out", tmp_path / "file.json")
        assert not (tmp_path / "file.json").stat().st_mode & 0o077
        assert "carried" in vote("public")
        served(stranger.http)
