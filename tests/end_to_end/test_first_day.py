"""The three guides, typed in on separate machines, with hosts and the user behind NAT.

Every command must stand in its guide word for word, so the guides can't drift from the product.
"""

import re
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from operator import call
from pathlib import Path

import pytest

from hearthnet.lab.devnet import wait_for
from tests.end_to_end.folders import contents
from tests.end_to_end.namespaces import Internet, require_namespaces

pytestmark = pytest.mark.real

DOCS = Path(__file__).parents[2] / "docs"
FOUNDER, VOLUNTEER, USER = (
    (DOCS / f"{who}-guide.md").read_text() for who in ("founder", "volunteer", "user")
)
QUESTION = "Name a river."


def typed(guide, line, machine, **blanks):
    assert line in guide, f"the guide does not say: {line}"
    for blank, value in {"relay.example.org": machine.address, **blanks}.items():
        line = line.replace(blank, value)
    return line


def do(guide, machine, line, fails=False, **blanks):
    result = machine.run(typed(guide, line, machine, **blanks))
    assert (result.returncode != 0) == fails, f"{line}\n{result.stdout}{result.stderr}"
    assert "Traceback" not in result.stderr
    return result.stdout + result.stderr


def start(guide, machine, line, **blanks):
    machine.start(typed(guide, line, machine, **blanks))


def shows(machine, text):
    wait_for(
        lambda: text in machine.log() or machine.process.poll() is not None, 90, f"{machine.home}: {text}"
    )
    assert text in machine.log()


def each(machines, act):
    with ThreadPoolExecutor(len(machines)) as people:
        return list(people.map(act, machines))


@pytest.mark.timeout(600)
def test_a_community_goes_from_nothing_to_an_audited_answer(tmp_path):
    require_namespaces()
    with Internet(tmp_path) as internet:
        relays = [internet.server(f"relay{number}") for number in range(6)]
        hosts = [internet.behind_nat(f"host{number}") for number in range(4)]
        found(relays, hosts)
        founders = relays + hosts
        hosts.append(invite_a_host(internet, hosts[0]))
        relays.append(invite_a_relay(internet, relays[0]))
        stranger = host_uninvited(internet, relays[1])
        user = use(internet, relays[2])
        each([partial(change_models, founders, user), partial(change_networks, stranger)], call)
        leave(stranger, user)
        recover(relays, hosts, user)
        secrets = [QUESTION.encode(), user.address.encode()]
        files = contents(tmp_path)
        assert not [path for path, data in files.items() if any(secret in data for secret in secrets)]


def found(relays, hosts):
    first = relays[0]
    each(
        relays,
        lambda it: do(FOUNDER, it, "hearthnet card relay --address relay.example.org:7700 > relay.card"),
    )
    each(hosts, lambda it: do(FOUNDER, it, "hearthnet card host > host.card"))
    for machine in relays[1:] + hosts:
        machine.send("relay.card" if machine in relays else "host.card", first, f"{machine.home.name}.card")
    line = "hearthnet network create --name hearth --model MODEL --out network.json *.card"
    created = do(FOUNDER, first, line, MODEL="standin")
    assert "it lacks member hosts as jurors: it has 4 of 5" in created
    for machine in relays[1:] + hosts:
        first.send("network.json", machine)
    for machine in relays + hosts:
        start(FOUNDER, machine, f"hearthnet {'relay' if machine in relays else 'host'} --join network.json")
    (number,) = re.findall(r"\([0-9a-f-]{39}\)", created)
    for machine in relays + hosts:
        shows(machine, number)
        shows(machine, "Listed, and relaying." if machine in relays else "Verified and serving")
    told = do(FOUNDER, first, "hearthnet status", fails=True)  # The network can't serve yet.
    assert "it lacks member hosts as jurors: it has 4 of 5" in told


def invite(member, newcomer, card):
    newcomer.send(card, member, "newcomer.card")
    do(FOUNDER, member, "hearthnet network invite newcomer.card --out invitation.json")
    member.send("invitation.json", newcomer)


def invite_a_relay(internet, member):
    closed, reachable = internet.behind_nat("closed"), internet.server("invited")
    for machine in (closed, reachable):
        do(VOLUNTEER, machine, "hearthnet card relay --address relay.example.org:7700 > relay.card")
        invite(member, machine, "relay.card")
    start(VOLUNTEER, reachable, "hearthnet relay --join invitation.json")
    assert "open TCP port 7700" in do(VOLUNTEER, closed, "hearthnet relay --join invitation.json", fails=True)
    shows(reachable, "Another relay reached this one")
    shows(reachable, "Listed, and relaying.")
    do(VOLUNTEER, reachable, "hearthnet doctor")
    return reachable


def invite_a_host(internet, member):
    host = internet.behind_nat("host4")
    do(FOUNDER, host, "hearthnet card host > host.card")
    invite(member, host, "host.card")
    host.start("hearthnet host --join invitation.json")
    shows(host, "Verified and serving")
    assert "lacks" not in do(VOLUNTEER, host, "hearthnet status")
    return host


def host_uninvited(internet, member):
    host = internet.behind_nat("stranger")
    member.run("hearthnet network share --out network.json").check_returncode()
    member.send("network.json", host)
    start(VOLUNTEER, host, "hearthnet host --join network.json")
    shows(host, "jurors passed its challenge.")  # The wait for them is logged only if it is long.
    shows(host, "Verified and serving.")
    assert "Verdict" in do(VOLUNTEER, host, "hearthnet status")
    return host


def use(internet, member):
    user = internet.behind_nat("user")
    link = do(FOUNDER, member, "hearthnet network share").strip()
    start(USER, user, "hearthnet gateway --join LINK", LINK=link)
    for text in ("http://127.0.0.1:8470/v1", "Who can read a prompt", "Ready for queries."):
        shows(user, text)
    ask(user)
    return user


def ask(user):
    answer = user.run(typed(USER, f'hearthnet chat --audit "{QUESTION}"', user))
    assert answer.returncode == 0, answer.stderr
    assert answer.stdout.strip()
    assert "audit passed" in answer.stderr


def change_models(founders, user):
    for change, blank, present in (("add", "NEW", True), ("retire", "OLD", False)):
        line, blanks = f"hearthnet network {change}-model {blank}", {blank: "standin-small"}
        each(founders[:6], lambda it, line=line, blanks=blanks: do(FOUNDER, it, line, **blanks))
        wait_for(lambda on=present: ("standin-small" in user.run("hearthnet status").stdout) == on, 60, line)


def change_networks(host):
    """A laptop moves: its address changes, and its old links die without a word."""
    for step in (
        "addr flush dev eth0",
        "addr add 192.168.1.3/24 dev eth0",
        "route add default via 192.168.1.1",
    ):
        host.run(f"ip {step}").check_returncode()

    def relinked():
        links = host.run("ss -Htn state established dport 7700").stdout
        return "192.168.1.2" not in links and host.run("hearthnet status").returncode == 0

    wait_for(relinked, 120, "the host to link from its new address")
    assert "Verified and serving" in do(VOLUNTEER, host, "hearthnet status")


def leave(host, user):
    assert "has left" in do(VOLUNTEER, host, "hearthnet leave")
    assert host.process.wait(30) == 0
    ask(user)


def recover(relays, hosts, user):
    drafter, lost = relays[0], relays[1:3]
    for machine in lost:
        machine.process.kill()
    drafter.process.terminate()
    drafter.process.wait(30)
    drafted = do(FOUNDER, drafter, "hearthnet recover draft recovery.bin")
    assert [machine.address + ":" in drafted for machine in relays] == [it in lost for it in relays]
    assert "The ledger has halted" in do(VOLUNTEER, user, "hearthnet status", fails=True)
    signers = [relays[3], relays[4], *hosts[:4]]
    for machine in signers:
        drafter.send("recovery.bin", machine)
    each(signers, lambda it: do(FOUNDER, it, "hearthnet recover sign recovery.bin"))
    for machine in signers:
        machine.send("recovery.bin", drafter, f"{machine.home.name}.signed")
    do(FOUNDER, drafter, "hearthnet recover apply *.signed")
    start(FOUNDER, drafter, "hearthnet relay")
    for machine in (*hosts, user):
        wait_for(
            lambda it=machine: it.run("hearthnet status").returncode == 0, 90, f"{machine.home} to recover"
        )
    ask(user)
