"""What a rule against snapshots with memory and clock gains, and what it costs in faults that lose nothing.

Run it with and without `a-seat-that-loses-its-hosts-asks.patch` or `hosts-tell-the-date.patch`. Of ten hosts,
one may collude, four serve at night, and five must confirm a restart. See journal/snapshots-with-memory.md.
"""

import sys
from pathlib import Path

from hearthnet.ledger.state import usual

sys.path.insert(0, str(Path(__file__).parent.parent))
from tests.ledger.test_branches import leased
from tests.ledger.test_witness_limits import make_a_verdict
from tests.ledger.test_witnesses import Witnessed

WATCHED_SECONDS = 120
usual.SPANS = (30, *usual.SPANS[1:])


def network(seed: int, present: int) -> Witnessed:
    rig = Witnessed(4, epoch_seconds=10, seed=seed)
    rig.on_start = rig.on_accusation = lambda *_: None
    rig.entries_of = lambda _: rig.relays
    rig.start().run(30).fall_to(rig.hosts[: max(6, present)])
    rig.run(90).fall_to(rig.hosts[:present])
    return drop_links(rig, rig.hosts[present:]).run(30)


def drop_links(rig: Witnessed, hosts: list) -> Witnessed:
    for relay in rig.relays:
        for host in hosts:
            relay.ledger.link_down(relay.link_to(host))
    return rig.stop(hosts)


def seconds_leased(rig: Witnessed) -> int:
    """For which any running node has a lease."""
    running = [node for node in (*rig.relays, *rig.hosts) if node.ledger]
    return sum(any(leased(running)) for _ in range(WATCHED_SECONDS) if rig.run(1))


def restored(seed: int, liars: int) -> int:
    """Copies of the relays ban a host by day. The snapshots wake at night. Liars share their clock."""
    rig = network(seed, 4)
    snapshots, began, night, day = list(rig.relays), rig.world.time, rig.hosts[:4], rig.hosts[4:]
    for node, items in rig.stop(night).disks().items():
        node.machine.sleep()
        rig.add_relay(f"{node.name} later", node.key).machine.store.replace(items)
    rig.relays, rig.present_hosts = rig.relays[len(snapshots) :], [node.host_key for node in day]
    make_a_verdict(rig.go(rig.relays + day).run(60), day)
    rig.run(5).stop(rig.relays + day).run(30).relays = snapshots
    rig.present_hosts = [node.host_key for node in night]
    for node in (*snapshots, *night[:liars]):
        node.machine.skew = began - rig.world.time
        node.machine.resume()
    return seconds_leased(drop_links(rig, night).run(1).go(night))


def cut_of_hosts(seed: int, present: int, returning: int) -> int:
    """Only the hosts lose power, or their line, for 5 s."""
    rig = network(seed, present)
    drop_links(rig, rig.hosts[:present]).run(5).go(rig.hosts[:returning])
    return WATCHED_SECONDS - seconds_leased(rig)


def fast_clocks(seed: int, hosts: int) -> int:
    """At night, so many hosts restart with clocks that are an hour ahead, or say so."""
    rig = network(seed, 4)
    for node in rig.hosts[:hosts]:
        node.machine.skew = 3600
    drop_links(rig, rig.hosts[:hosts]).go(rig.hosts[:hosts])
    return WATCHED_SECONDS - seconds_leased(rig)


def slow_relays(seed: int) -> int:
    """At night, the relays' clocks are set back by a minute."""
    rig = network(seed, 4)
    for node in rig.relays:
        node.machine.skew = -60
    return WATCHED_SECONDS - seconds_leased(rig)


CASES = {
    "Runs without the ban: restored": (restored, 0),
    "Runs without the ban: restored, and a host lies": (restored, 1),
    "Runs without the ban: restored, and a host lies, and one has a slow clock": (restored, 2),
    "Has no lease: all ten hosts lose power, and return": (cut_of_hosts, 10, 10),
    "Has no lease: the night's four do": (cut_of_hosts, 4, 4),
    "Has no lease: all ten go for good": (cut_of_hosts, 10, 0),
    "Has no lease: a colluder, the only host on, dials anew": (cut_of_hosts, 1, 1),
    "Has no lease: a colluder says that it is later": (fast_clocks, 1),
    "Has no lease: it does, and a host has a fast clock": (fast_clocks, 2),
    "Has no lease: the relays' clocks are set back": (slow_relays,),
}

if __name__ == "__main__":
    print(f"Seconds of {WATCHED_SECONDS}, for each of three seeds")
    for name, (case, *options) in CASES.items():
        print(f"{name}:", [case(seed, *options) for seed in range(3)])
