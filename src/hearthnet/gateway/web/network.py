"""The network as the gateway's page shows it."""

import heapq
from collections import Counter
from typing import Any

from hearthnet.gateway.core import Gateway
from hearthnet.gateway.outcome import Failure
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.records import FULL_REPUTATION, Node, Standing

# Rows in the table of hosts. The page asks every few seconds, and nobody reads a longer one.
MAX_LISTED_HOSTS = 100


def describe_network(gateway: Gateway) -> dict[str, Any]:
    ledger = gateway.ledger
    roster = ledger.roster
    hosts = roster.hosts()
    listed = heapq.nsmallest(MAX_LISTED_HOSTS, hosts, key=lambda host: host.number)
    return {
        "ready": gateway.ready,
        "cause": _words(gateway.unready()),
        "models": list(roster.models),
        "causes": {name: _words(gateway.unready(name)) for name in roster.models},
        "dropped": [host.id.hex() for host in hosts if _standing(host, ledger) == "dropped"],
        "leased": ledger.leased(),
        "ledger_time": ledger.time,
        "height": ledger.height,
        "epoch": roster.epoch.number,
        "relays": len(roster.nodes) - len(hosts),
        "committee": [relay.hex() for relay in roster.epoch.votes()],
        "standings": Counter(_standing(host, ledger) for host in hosts),
        "hosts": [_describe(each, ledger) for each in listed],
        "verdict_count": roster.verdict_count,
    }


def _describe(host: Node, ledger: Follower) -> dict[str, Any]:
    record = {"standing": _standing(host, ledger), "reputation": host.reputation / FULL_REPUTATION}
    return {"id": host.id.hex(), "model": host.model} | record


def _words(cause: Failure | None) -> str:
    return cause.message if cause else ""


def _standing(host: Node, ledger: Follower) -> str:
    """A host that has gone stays listed for a while, with its standing. Only a drop can't have changed."""
    if not (ledger.leased() or (host.standing is Standing.DROPPED and ledger.is_proven)):
        return "unknown"
    gone = not host.sealing_key and host.standing in (Standing.PENDING, Standing.VERIFIED)
    return "away" if gone else host.standing.name.lower()
