"""What the scripts that record a release share. It uses only what every release has."""

import lzma
from functools import partial
from pathlib import Path

import msgspec

import hearthnet
from hearthnet.host.core import Host
from hearthnet.ledger.records import Standing
from hearthnet.models.request import Message, Request

if FIRST := (Path(hearthnet.__file__).parent / "testbed").is_dir():
    from hearthnet.testbed.cheats import build_host
    from hearthnet.testbed.network import Network

    from hearthnet.ledger import disk
else:
    from hearthnet.lab.cheats import build_host
    from hearthnet.lab.network import Network
    from hearthnet.ledger.follow import disk


class Recorded(Network):
    """Six relays, and hosts of which the first cheats."""

    def __init__(self, **options):
        self.seeds, self._blocks = [], {}
        cheat = partial(build_host, "swap", set())
        super().__init__(1, relays=6, build_host=lambda index: Host if index else cheat, **options)

    def _new_key(self):
        key = super()._new_key()
        self.seeds.append(key.seed)
        return key

    def furthest(self):
        return max((relay.ledger for relay in self.relays.values()), key=lambda ledger: ledger.height)

    def dropped(self):
        return [host.id for host in self.furthest().roster.hosts() if host.standing is Standing.DROPPED]

    def moment(self):
        roster = self.furthest().roster
        return {
            "time": self.world.time,
            "height": self.furthest().height,
            "verdicts": [roster.verdict_count, roster.verdict_chain],
            "dropped": self.dropped(),
            "disks": {node: dict(machine.store.items) for node, machine in self.machines.items()},
        }

    def record_block(self, height, with_queries):
        for number in range(4 * height, 4 * height + 4) if with_queries else ():
            self.ask(Request("standin", (Message("user", f"{number} why " * 30),), number, 24))
        assert self.world.run_until(partial(self._note, height), 10)

    def stages(self, heights):
        """The moments of these blocks, which are given by kind."""
        return {
            f"{kind}, {stage}": at for kind in heights for stage, at in self._blocks[heights[kind]].items()
        }

    def save(self, path, moments):
        record = {
            "seeds": self.seeds,
            "genesis": msgspec.json.encode(self.genesis),
            "network": self.genesis.network(),
            "moments": moments,
        }
        (Path(__file__).parent / path).write_bytes(lzma.compress(msgspec.msgpack.encode(record), preset=9))
        print(*((name, at["height"], at["verdicts"][0]) for name, at in moments.items()), sep="\n")

    def _note(self, height):
        """Keep the first moment of each stage of a block: how far its votes and commits have been written."""
        stores = [self.machines[relay].store for relay in self.relays]
        votes = [len(disk.JOURNAL.scan(store, height, height + 1)) for store in stores]
        if committed := sum(relay.ledger.height >= height for relay in self.relays.values()):
            stage = "committed by all" if committed == len(self.relays) else "committed by one"
        else:
            stage = {0: "", 1: "proposed"}.get(min(votes), "finalized by votes") if any(votes) else ""
        if stage and stage not in self._blocks.setdefault(height, {}):
            self._blocks[height][stage] = self.moment()
        return committed == len(self.relays)
