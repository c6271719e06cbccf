"""A trusted juror on real processes, behind a proxy."""

import signal
from pathlib import Path

import openai
import psutil
import pytest

from hearthnet.cli.main import main
from hearthnet.lab.devnet import wait_for
from hearthnet.node.folder import Folder
from tests.devnet import Devnet
from tests.net.socks import Socks

pytestmark = pytest.mark.real

LOOK = {"name": "look", "parameters": {"type": "object", "properties": {"at": {"type": "string"}}}}


def status(node):
    return Folder(Path(node.dir)).ask("/status", dict)


def restart_with(net, node, **settings):
    net.kill(node)
    Folder(Path(node.dir)).save_settings(settings)
    node = net.restart(node)
    wait_for(lambda: status(node)["ready"], 90, "a restart")
    return node


def ask(net, **fields):
    with openai.OpenAI(base_url=f"{net.gateway.url}/v1", api_key="any", max_retries=0) as client:
        messages = [{"role": "user", "content": "Look around."}]
        return client.chat.completions.create(model="standin", messages=messages, max_tokens=60, **fields)


def call(net):
    return ask(net, tools=[{"type": "function", "function": LOOK}], tool_choice="required")


def audits(hosts):
    return [status(host)["totals"]["audits"] for host in hosts]


def dialled_ports(node):
    own = int(node.url.rpartition(":")[2])
    return {
        each.raddr.port
        for each in psutil.Process(node.pid).net_connections()
        if each.raddr and each.laddr.port != own
    }


def test_a_trusted_host_behind_a_proxy_checks_each_call_and_none_passes_without_it(tmp_path, capsys):
    options = "--relays", 4, "--hosts", 8, "--profile", "instant", "--set", "audit_rate=0.000001"
    with Devnet(tmp_path / "net", *options) as net, Socks(relay.address for relay in net.relays) as proxy:
        friend, others = restart_with(net, net.hosts[0], proxy=proxy.url), net.hosts[1:]
        restart_with(net, net.gateway, trusted_jurors=[friend.id])
        before, (own,) = audits(others), audits([friend])

        assert all(call(net).choices[0].message.tool_calls for _ in range(5))
        assert audits([friend]) == [own + 5] and status(friend)["queries"] == 0
        assert dialled_ports(friend) == {proxy.server_address[1]}
        assert main(["status", "--dir", net.gateway.dir]) == 0 and "--proxy" in capsys.readouterr().out

        net.send(friend, signal.SIGSTOP)
        with pytest.raises(openai.APIStatusError, match="trusted_jurors") as frozen:
            call(net)
        assert frozen.value.code == "answer_unchecked"
        net.kill(friend)
        wait_for(lambda: status(net.gateway)["held_refusals"], 60, "the ledger to miss it")
        with pytest.raises(openai.APIStatusError, match=f"{friend.id[:8]} is off"):
            call(net)
        assert main(["status", "--dir", net.gateway.dir]) == 1 and "is off" in capsys.readouterr().out
        assert ask(net).choices[0].message.content

        net.restart(friend)
        wait_for(lambda: not status(net.gateway)["held_refusals"], 90, "its return")
        wait_for(lambda: status(friend)["ready"], 90, "its doors")
        assert call(net).choices[0].message.tool_calls
        assert audits(others) == before
