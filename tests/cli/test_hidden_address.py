"""Commands show a user's address to no more relays than the user's gateway does."""

import asyncio
import shutil
from pathlib import Path

import pytest

from hearthnet.cli import recover
from hearthnet.cli.main import main
from hearthnet.gateway.core import Gateway
from hearthnet.lab.world import World
from hearthnet.ledger.follow.messages import WantMembership
from hearthnet.net.dialling import Dialler, proxy_for
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.wire import encode
from hearthnet.node import members
from hearthnet.node.config import GatewayConfig, HostConfig, RelayConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.files import ensure_key, make_folder
from hearthnet.node.folder import Folder
from hearthnet.node.sides_file import SidesFile
from hearthnet.node.visit import visit
from hearthnet.overlay.client.sides import UNDATED, Record
from hearthnet.relay.checkup import answers
from tests.cli.person import Person
from tests.devnet import Devnet
from tests.net.socks import Socks

pytestmark = pytest.mark.real

COMMANDS = ["doctor", "status --network", "network share"]


@pytest.fixture(scope="module")
def net(tmp_path_factory):
    with Devnet(tmp_path_factory.mktemp("net") / "net", "--relays", 4, "--hosts", 5) as running:
        yield running


@pytest.fixture(scope="module")
def club(tmp_path_factory):
    """One of its relays is neither an entry nor a standby."""
    folder = tmp_path_factory.mktemp("club") / "net"
    with Devnet(folder, "--relays", 5, "--hosts", 5) as running:
        yield running


@pytest.fixture
def direct(monkeypatch, tmp_path):
    """The addresses that this process dials without a proxy."""
    dialled, connect = set(), Dialler.connect

    def recorded(dialler, host, port):
        if not proxy_for(dialler._proxy, host, port):
            dialled.add(f"{host}:{port}")
        return connect(dialler, host, port)

    monkeypatch.setenv("HEARTHNET_HOME", str(tmp_path))
    monkeypatch.setattr(Dialler, "connect", recorded)
    return dialled


def stopped_twin(net, home):
    """Its files have new dates, so the gateway seems to have crashed, and not to be a copy."""
    return shutil.copytree(net.gateway.dir, home / "twin", copy_function=shutil.copy)


def stopped_node(home, net, config):
    make_folder((folder := Folder(home / config.role)).path)
    ensure_key(folder.key_path)
    ensure_key(folder.operator_path)
    shutil.copy(net.folder / "genesis.json", folder.genesis_path)
    folder.write_config(config)


@pytest.mark.parametrize("command", COMMANDS)
def test_a_hosts_folder_takes_no_command_past_the_gateways_entries(tmp_path, net, direct, command):
    entries = tuple(relay.address for relay in net.relays[:2])
    stopped_node(tmp_path, net, HostConfig())
    stopped_node(tmp_path, net, GatewayConfig(entries=entries, proxy="none"))
    main(command.split())
    main([*command.split(), "--dir", str(tmp_path / "host")])
    assert direct == set(entries)


@pytest.mark.parametrize("name", ["host/state/..", "elsewhere/link"])
def test_no_name_for_a_hosts_folder_takes_a_command_past_the_gateway(tmp_path, net, direct, name):
    entries = tuple(relay.address for relay in net.relays[:2])
    stopped_node(tmp_path, net, HostConfig())
    stopped_node(tmp_path, net, GatewayConfig(entries=entries, proxy="none"))
    make_folder(tmp_path / "host" / "state")
    make_folder(tmp_path / "elsewhere")
    (tmp_path / "elsewhere" / "link").symlink_to(tmp_path / "host")
    main(["status", "--network", "--dir", str(tmp_path / name)])
    assert direct == set(entries)


@pytest.mark.parametrize("command", [*COMMANDS, "network invite", "network votes", "leave"])
def test_a_hosts_commands_go_through_its_own_proxy(tmp_path, net, direct, command):
    with Socks(relay.address for relay in net.relays) as proxy:
        stopped_node(tmp_path, net, HostConfig(proxy=proxy.url))
        main(command.split())
    assert proxy.asked and not direct


@pytest.mark.parametrize("role", ["gateway", "host"])
def test_commands_go_through_a_proxy_that_only_the_gateways_environment_had(tmp_path, net, direct, role):
    person = Person(tmp_path, net)
    stopped_node(tmp_path, net, HostConfig())
    with Socks(relay.address for relay in net.relays) as proxy:
        person.environment |= {"all_proxy": proxy.url, "no_proxy": "home.test"}
        with person.running("gateway", *person.join):
            proxy.asked.clear()
            assert main(["status", "--network", "--dir", str(tmp_path / role)]) == 0
    assert proxy.asked and not direct


@pytest.mark.parametrize("command", [*COMMANDS, "network invite", "network votes"])
def test_a_stopped_relays_commands_go_through_the_proxy_of_the_host_beside_it(tmp_path, net, direct, command):
    with Socks(relay.address for relay in net.relays) as proxy:
        stopped_node(tmp_path, net, HostConfig(proxy=proxy.url))
        stopped_node(tmp_path, net, RelayConfig(address=Person(tmp_path, net).unused))
        main(command.split())
    assert proxy.asked and not direct


def gateway_with_readers(home, net, carriers=2):
    """Returns the addresses of its entries. Every other relay's operator has read."""
    stopped_node(home, net, GatewayConfig(proxy="none"))
    relays = [each for each in Folder(home / "gateway").genesis.founders if each.address]
    operators = [relay.operator for relay in relays]
    record = Record(
        dict.fromkeys(operators[:carriers], UNDATED), dict.fromkeys(operators[carriers:], UNDATED)
    )
    (file := SidesFile(Folder(home / "gateway"), None)).load()
    file.close(encode(record))
    return {relay.address for relay in relays[:carriers]}


@pytest.mark.parametrize("command", [*COMMANDS, "network invite", "network votes", "leave"])
def test_a_hosts_commands_dial_none_of_the_gateways_readers(tmp_path, net, direct, command):
    stopped_node(tmp_path, net, HostConfig())
    entries = gateway_with_readers(tmp_path, net)
    main([*command.split(), "--dir", str(tmp_path / "host")])
    assert direct == entries


@pytest.mark.parametrize("command", [*COMMANDS, "network invite"])
def test_nor_do_those_of_a_stopped_relay_which_may_have_moved_away(tmp_path, net, direct, command):
    stopped_node(tmp_path, net, RelayConfig(address=Person(tmp_path, net).unused))
    entries = gateway_with_readers(tmp_path, net)
    main(command.split())
    assert direct == entries


def test_a_running_hosts_doors_serve_its_commands_when_the_gateway_has_no_entry(tmp_path, net, direct):
    (tmp_path / "host").symlink_to(net.hosts[0].dir)
    gateway_with_readers(tmp_path, net, carriers=0)
    assert main(["network", "share", "--dir", str(tmp_path / "host")]) == 0
    assert direct == set(Folder(tmp_path / "host").ask("/doors", dict[bytes, str]).values())


@pytest.mark.parametrize("role", ["gateway", "host"])
@pytest.mark.parametrize("named", [False, True])
def test_no_command_can_dial_past_the_gateway(tmp_path, net, direct, role, named):
    """Not even one that takes the roster's addresses, and asks nobody's leave."""

    async def careless(visitor):
        await visitor.dial()
        known = visitor.ledger.addresses()
        return {address for relay, address in known.items() if await answers(visitor.runtime, address, relay)}

    stopped_node(tmp_path, net, HostConfig())
    entries = gateway_with_readers(tmp_path, net)
    if named:
        Folder(tmp_path / "gateway").save_settings({"entries": sorted(entries)})
    if named and role == "host":  # It then has no sides, so only `entries` binds.
        Folder(tmp_path / "gateway").genesis_path.unlink()
    assert visit(Folder(tmp_path / role), careless) == direct == entries


def test_a_recovery_dials_only_the_entries_and_counts_no_other_relay_as_gone(tmp_path, net, direct):
    async def look(visitor):
        gone, unasked = await recover._gone(visitor, visitor.ledger.roster.relays(), [])
        return gone, {relay.address for relay in unasked}

    entries = tuple(relay.address for relay in net.relays[:2])
    stopped_node(tmp_path, net, HostConfig())
    stopped_node(tmp_path, net, GatewayConfig(entries=entries, proxy="none"))
    Folder(tmp_path / "gateway").genesis_path.unlink()
    assert visit(Folder(tmp_path / "host"), look) == ([], {relay.address for relay in net.relays[2:]})
    assert direct == set(entries)


def test_a_recovery_that_may_ask_no_relay_names_a_way_out(tmp_path, net, direct):
    stopped_node(tmp_path, net, HostConfig())
    gateway_with_readers(tmp_path, net, carriers=0)
    with pytest.raises(SetupError, match=r"no relay answers.*Start the host, or move"):
        visit(Folder(tmp_path / "host"), recover._find_halt)
    assert not direct


def test_a_command_waits_for_a_proxy_that_is_as_slow_as_tor(tmp_path, net, direct):
    with Socks((relay.address for relay in net.relays), seconds=25) as proxy:
        stopped_node(tmp_path, net, HostConfig(proxy=proxy.url))
        assert main(["network", "share"]) == 0


def test_a_command_waits_for_a_slow_proxy_to_reach_the_standbys(tmp_path, club):
    folder, machine = Folder(stopped_twin(club, tmp_path)), World(1).machine("10.0.0.1")
    gateway = Gateway(machine, folder.genesis, machine.store, folder.key)
    standbys = map(gateway.ledger.addresses().get, gateway.client.entries.candidates[2:])
    with Socks(standbys, seconds=50) as proxy:
        folder.save_settings({"proxy": proxy.url})
        assert main(["network", "share", "--dir", str(folder.path)]) == 0


def test_a_question_about_an_invitation_waits_for_a_slow_proxy(net, monkeypatch):
    monkeypatch.setattr(members, "ANSWER_SECONDS", 2)
    relays = {bytes.fromhex(relay.id): relay.address for relay in net.relays}

    async def ask(url):
        runtime = SocketRuntime(asyncio.get_running_loop(), url)
        return await members.ask_membership(runtime, relays, WantMembership(bytes(32), bytes(32), b""))

    with Socks(relays.values(), seconds=3) as proxy:
        assert asyncio.run(ask(proxy.url))


def test_a_host_takes_no_proxy_from_the_environment(tmp_path, net, direct, monkeypatch):
    monkeypatch.setenv("ALL_PROXY", "socks5://127.0.0.1:9")
    monkeypatch.setenv("no_proxy", "")
    stopped_node(tmp_path, net, HostConfig())
    assert main(["network", "share"]) == 0
    assert len(direct) == len(net.relays)


@pytest.mark.parametrize("command", COMMANDS)
def test_a_command_dials_only_the_gateways_own_entries_while_they_work(net, direct, command):
    folder = Folder(Path(net.gateway.dir))
    machine = World(1).machine("10.0.0.1")
    entries = Gateway(machine, folder.genesis, machine.store, folder.key).client.entries.kept
    assert main([*command.split(), "--dir", str(folder.path)]) == 0
    assert direct == {relay.address for relay in net.relays if bytes.fromhex(relay.id) in entries}
    assert len(direct) == 2


@pytest.mark.parametrize("command", ["status --network", "doctor"])
@pytest.mark.parametrize("running", [False, True])
def test_a_command_goes_no_further_than_standbys_while_entries_are_down(
    club, direct, monkeypatch, tmp_path, command, running
):
    """Beside a running gateway, it dials no relay that the gateway hasn't."""
    path = Path(club.gateway.dir) if running else stopped_twin(club, tmp_path)
    folder, machine = Folder(path), World(1).machine("10.0.0.1")
    gateway = Gateway(machine, folder.genesis, machine.store, folder.key)
    addresses = list(map(gateway.ledger.addresses().get, gateway.client.entries.candidates))
    entries, standbys, connect = addresses[:2], addresses[2:], Dialler.connect

    async def refusing(dialler, host, port):
        if f"{host}:{port}" in entries:
            raise ConnectionRefusedError
        return await connect(dialler, host, port)

    monkeypatch.setattr(Dialler, "connect", refusing)
    main([*command.split(), "--dir", str(folder.path)])
    assert len(standbys) == 2 and direct == (set() if running else set(standbys))


@pytest.mark.parametrize("command", ["status --network", "network share", "network votes"])
def test_a_gateway_that_has_not_joined_lends_the_host_its_entries(tmp_path, net, direct, command):
    entries = tuple(relay.address for relay in net.relays[:2])
    stopped_node(tmp_path, net, HostConfig())
    stopped_node(tmp_path, net, GatewayConfig(entries=entries, proxy="none"))
    Folder(tmp_path / "gateway").genesis_path.unlink()
    assert main(command.split()) == 0
    assert direct == set(entries)


def test_doctor_finds_a_hosts_fault_through_the_gateways_entries(tmp_path, net, direct, capsys):
    entries = tuple(relay.address for relay in net.relays[:2])
    stopped_node(tmp_path, net, HostConfig(model="misspelt"))
    stopped_node(tmp_path, net, GatewayConfig(entries=entries, proxy="none"))
    assert main(["doctor"]) == 1
    assert "misspelt" in capsys.readouterr().out and direct == set(entries)


@pytest.mark.parametrize(
    "command",
    [
        "network invite",
        "network revoke-links",
        "network set entry_rate=250",
        "network expel {relay}",
        "network set entry_rate=250 --dir {host}",
        "leave",
        "leave --dir {host}",
    ],
)
def test_a_members_commands_keep_to_the_gateways_entries(tmp_path, net, direct, command):
    entries, host = tuple(relay.address for relay in net.relays[:2]), tmp_path / "host"
    stopped_node(tmp_path, net, HostConfig())
    shutil.copy(Path(net.relays[0].dir) / "operator.key", host)
    stopped_node(tmp_path, net, GatewayConfig(entries=entries, proxy="none"))
    main(command.format(relay=net.relays[3].id, host=host).split())
    assert direct == set(entries)


@pytest.mark.parametrize(
    ("command", "joined"), [("invite", False), ("revoke-links", False), ("invite", True)]
)
def test_past_a_dead_proxy_only_the_hosts_doors_are_dialled_and_none_once_the_gateway_has_joined(
    tmp_path, direct, command, joined
):
    with Devnet(tmp_path / "net", "--relays", 7, "--hosts", 5, "--set", "block_seconds=0.5") as net:
        (tmp_path / "host").symlink_to(net.hosts[0].dir)
        stopped_node(tmp_path, net, GatewayConfig(proxy=f"socks5://{Person(tmp_path, net).unused}"))
        if not joined:
            Folder(tmp_path / "gateway").genesis_path.unlink()
        assert main(["network", command]) == int(joined)
        doors = Folder(tmp_path / "host").ask("/doors", dict[bytes, str])
        assert direct == (set() if joined else set(doors.values())) and len(doors) < len(net.relays)
