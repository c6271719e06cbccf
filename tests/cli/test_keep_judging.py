"""A real host outside its hours, whose owner lets it go on judging."""

import json
import time

import openai
import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.node.client import fetch
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def test_it_judges_and_gets_no_query_until_its_hours_are_lifted(tmp_path):
    def status():
        return json.loads(fetch(f"{host.url}/status", 5))

    def ask(number):
        messages, held = [{"role": "user", "content": f"Hello {number}"}], {"Hearthnet-Audit": "always"}
        client.chat.completions.create(model="standin", messages=messages, max_tokens=8, extra_headers=held)

    options = "--relays", 4, "--hosts", 5, "--profile", "instant", "--set", "block_seconds=0.5"
    with Devnet(tmp_path / "net", *options) as net:
        host, owner, later = net.hosts[0], Person(tmp_path, net), (time.localtime().tm_hour + 12) % 24
        client = openai.OpenAI(base_url=f"{net.gateway.url}/v1", api_key="any")
        start = "host", "--dir", host.dir
        net.kill(host)
        owner.http = host.url.removeprefix("http://")
        with owner.running(*start, "--hours", f"{later}:00-{later}:30", "--keep-judging"):
            told = owner.run("status", "--dir", host.dir)
            assert "Only judging, since its hours are" in told and "4 member hosts must stay on" in told
            owner.run("pause", "--dir", host.dir)
            owner.run("resume", "--dir", host.dir)
            for number in range(20):
                ask(number)
            assert status()["totals"]["audits"] and not status()["queries"]
        with owner.running(*start, "--hours", "00:00-24:00"):
            wait_for(lambda: ask(time.time()) or status()["queries"], 60, "a query")
