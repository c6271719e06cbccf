"""On real processes, nothing that a user types shows the address to a reader. A proxy notes every dial."""

import shutil
import signal
import time
from contextlib import contextmanager
from types import SimpleNamespace

import openai
import pytest

from hearthnet.lab.devnet import wait_for
from tests.cli.person import Person
from tests.end_to_end.test_clubs import TOOLS, club
from tests.net.socks import Socks

pytestmark = pytest.mark.real

# Long enough for a gateway without a lease to test its entries, and to send scouts.
SEARCHING_SECONDS = 12


def call(user):
    with openai.OpenAI(base_url=f"http://{user.http}/v1", api_key="any", max_retries=0) as client:
        messages = [{"role": "user", "content": f"Look at {time.time()}."}]
        reply = client.chat.completions.create(model="standin", messages=messages, tools=TOOLS)
    assert reply.choices[0].finish_reason == "tool_calls"


@contextmanager
def started(user, *words):
    """A gateway that may never be ready, and that is killed afterwards."""
    with user.start("gateway", *words) as process:
        try:
            yield process
        finally:
            process.kill()


def search_in_vain(user, *words):
    with started(user, *words) as process:
        wait_for(lambda: process.poll() is not None or user.status(), 90, "a start or a refusal")
        time.sleep(SEARCHING_SECONDS if process.poll() is None else 0)
        assert process.poll() is not None or not user.status()["ready"]


def run_commands(user):
    processes = [user.start(*words.split()) for words in ("doctor", "status --network", "network share")]
    for process in processes:
        assert "Traceback" not in process.communicate(timeout=120)[0]


@pytest.mark.timeout(600)
def test_no_restart_setting_link_or_command_dials_a_reader(tmp_path):
    with club(tmp_path, people=6, relays=4) as six, Socks(each.address for each in six.people) as proxy:
        user, genesis = (
            Person(tmp_path / "watched", SimpleNamespace(folder=tmp_path)),
            tmp_path / "network.json",
        )
        folder = user.home / "gateway"
        with user.running("gateway", "--join", genesis, "--http", user.http, "--proxy", proxy.url) as process:
            for _ in range(20):  # So that each of the other four has read.
                call(user)
            run_commands(user)
            process.terminate()
            process.wait(60)
        seen = set(proxy.asked)
        entries = [person for person in six.people[:4] if person.address in seen]
        readers = [person for person in six.people[:4] if person.address not in seen]
        link = readers[0].short_link(readers[0].home / "relay")
        assert len(entries) == len(seen) == 2

        with user.running("gateway", "--join", link):
            call(user)
        assert set(proxy.asked) == seen, "a reader's link"

        shutil.rmtree(folder / "state")
        with user.running("gateway"):
            call(user)
            for person in entries:
                six.signal(person, signal.SIGSTOP)
            run_commands(user)
        search_in_vain(user, "--join", link)
        for person in entries:
            six.signal(person, signal.SIGCONT)
        assert set(proxy.asked) == seen, "an outage of both entries"

        search_in_vain(user, "--entries", *(person.address for person in readers))
        run_commands(user)
        assert set(proxy.asked) == seen, "`entries` that have read"

        (folder / "genesis.json").rename(tmp_path / "kept.json")
        search_in_vain(user, "--join", link)
        assert set(proxy.asked) == seen, "joining again"

        (tmp_path / "kept.json").rename(folder / "genesis.json")
        user.run("start-afresh")
        with user.running("gateway"):
            call(user)
            run_commands(user)
        assert len(set(proxy.asked) - seen) == 1, "a fresh start"
