"""Whether blocks keep their pace through home uplinks. See journal/blocks-in-pieces.md.

    python experiments/scale/spread.py --hosts 30000 --mbit 10 --design pieces --colluders sabotage

Every relay runs the real ledger in virtual time: one for ten hosts, of which 253 sit. Hosts are not listed.
Relays are handed the crowd's nonces, and leaders pad their blocks to the sizes that `stage.py` gives.
Each uplink is one queue. It is charged for every message with its framing, its acknowledgement and full BLS
signatures, for the relay's followers and its offers, and for the time that running a block takes.
Trips take 10 to 90 ms, and a tenth of the relays stop each hour.

Designs: `pieces` is the product, `flat` has seats feed every relay, and `whole` also sends whole proposals.
`hashes` has levels, and sends offers to every seat. Its proposals are charged 8 bytes for each item, and in
full for the colluders' items, which only the leader holds. It is not charged the trip to fetch those.

Colluders are 15% of the relays. With `sabotage` they garble their pieces, feed no one, vote only for each
other and leave out findings. With `silence` they also let their turns to lead pass, and with `flood` they
propose the largest junk that seats pass on.
"""

import argparse
import gc
import json
import math
from collections import Counter, defaultdict
from functools import lru_cache, partial
from itertools import pairwise
from types import SimpleNamespace

from msgspec.structs import replace

from hearthnet.lab.ledgersim.cluster import LOOK_SECONDS, CheapReplica, Cluster
from hearthnet.lab.ledgersim.referee import Referee
from hearthnet.lab.world import Disk
from hearthnet.ledger import seating
from hearthnet.ledger.consensus import feeders, member, pieces
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.offers import Offers
from hearthnet.ledger.follow.blocks import Body
from hearthnet.ledger.follow.messages import MESSAGES, Blocks, Certified, Piece, Proposal, Vote
from hearthnet.ledger.records import Parameters, Standing
from hearthnet.ledger.state.transactions import Renew, encode_transaction

# From `blocks.py`, for each host: a block's transactions in bytes at each tenth of an epoch, and its roots.
TRANSACTION_BYTES = [2.3, 2.3, 2.3, 2.3, 2.3, 0.7, 0.7, 0.7, 0.7, 0.7]
ROOTS = 440 / 30_000
TRANSACTION_SIZE = 150
# For each host: the seconds that a block takes to run.
RUN_SECONDS = 0.15 / 30_000
# The same for the block that turns an epoch, and the further bytes of its effects.
TURN_SECONDS, TURN_BYTES = 0.55 / 30_000, 210_000 / 30_000
# For each host: the bytes a second that a relay's followers take.
FOLLOWING = 193_000 / 30_000
# Noise's record, TCP's and IP's headers, and what a BLS signature has beyond the simulator's.
RECORD, PACKET, SEGMENT, SIGNATURE = 18, 52, 1448, 88
# A seat's CPU for each piece that it sends or takes, for each pairing, and for coding a kilobyte.
PIECE_SECONDS, PAIRING_SECONDS, CODING_SECONDS = 0.0001, 0.003, 0.0004
# The figures count once the quick opening blocks are over, or should have been.
WARM_BLOCKS, WARM_SECONDS = member.OPENING_BLOCKS + 6, 60


class Padding(member.Member):
    def _fresh_body(self, date):
        body, city = super()._fresh_body(date), self._owner.city
        if self._voter.id in city.colluders:
            body = replace(body, transactions=())
        share = min(1, (date - self._chain.head.date) / 2000)
        size = min(int(share * city.transaction_bytes()), self._chain.capacity.room >> self.core.view)
        return replace(body, roots=(*body.roots, *(self._runtime.random(32) for _ in range(size // 34))))

    def _propose(self):
        city = self._owner.city
        mood = city.args.colluders if self._voter.id in city.colluders and city.measuring else "none"
        if mood == "flood":
            junk = Body(b"", b"", (bytes(self._code.largest - 16),))
            self._disperse(self._code.parcels(replace(self._fresh_block(), body=junk), self.core.seat))
        elif mood != "silence":
            super()._propose()

    def _acceptable(self, block):
        ring = self._owner.city.colluders
        return (self._voter.id not in ring or block.body.leader in ring) and super()._acceptable(block)


class ToAllSeats(Offers):
    def forget(self):
        super().forget()
        self._leaders = len(self._chain.seats)


class City(Cluster):
    def __init__(self, args):
        self.args, self.measuring = args, False
        parameters = Parameters(committee_seats=args.seats, epoch_seconds=args.epoch)
        super().__init__(args.seed, args.relays or args.hosts // 10, 24, parameters, hosts=40)
        share = 0 if args.colluders == "none" else 0.15
        self.colluders = {
            node.id for node in self.random.sample(self.relays, round(share * len(self.relays)))
        }
        offers = ToAllSeats if args.design == "hashes" else Offers
        kind = type("Seat", (CheapReplica,), {"city": self, "member_type": Padding, "offers_type": offers})
        for node in self.nodes:
            node.build, node.free, node.reach = kind, 0.0, self.random.uniform(0.005, 0.045)
        self.of_machine = {node.machine: node for node in self.nodes}
        offered = self.transaction_bytes() / len(self.relays) * (args.seats if offers is ToAllSeats else 3)
        self.rate = args.mbit * 125_000 - FOLLOWING * args.hosts - offered * 1.7 / 2
        self.referee, self.sent, self.last = Referee(self), defaultdict(Counter), (b"", None)
        self.on_start, self.ages = self.watch, []

    def transaction_bytes(self):
        """An epoch's tenths pass in turn, three blocks each."""
        return round(TRANSACTION_BYTES[int(self.world.time / 6) % 10] * self.args.hosts)

    def watch(self, node, ledger):
        self.referee.on_start(node, ledger)
        if node.key and node.id not in self.colluders:
            ledger.watch(lambda _: self.ages.append(node.machine.wall() - ledger.head.date / 1000))

    def _keep_present(self):
        """Hosts answer calls, as after a halt. Or else all would be withdrawn, and no jury could sit."""
        self._renew_at = math.inf
        self.world.at(self.world.time + LOOK_SECONDS, self._keep_present)
        newest = max((node.ledger for node in self.relays if node.ledger), key=lambda each: each.height)
        for key in self.present_hosts:
            if (host := newest.roster.nodes.get(key.id)) and host.called:
                answer = encode_transaction(self.genesis.network(), key, Renew(newest.time, key.id))
                self.doors().ledger.submit(answer)

    def on_accusation(self, sender, receiver, error):
        if sender.id not in self.colluders:
            raise error

    def work(self, seconds, node=None):
        node = node or self.of_machine[self.world.current]
        node.free = max(node.free, self.world.time) + seconds

    def fate(self, sender, receiver, encoded):
        if self.last[0] is not encoded:
            self.last = encoded, MESSAGES.decode(encoded)
        message, size = self.last[1], len(encoded) + RECORD
        if sender.id in self.colluders and isinstance(message, Blocks) and self.measuring:
            return []
        if isinstance(message, Piece):
            self.work(2 * PIECE_SECONDS, sender)
            if sender.id in self.colluders:
                encoded = MESSAGES.encode(replace(message, data=message.data[::-1]))
        elif isinstance(message, Vote | Certified | Blocks):
            turns = isinstance(message, Blocks) and any(each.head.successor for each in message.commits)
            size += SIGNATURE + turns * TURN_BYTES * self.args.hosts
            self.work(PAIRING_SECONDS * isinstance(message, Vote), sender)
        elif isinstance(message, Proposal) and message.parcel and self.args.design == "hashes":
            whole, roots = message.parcel.size, ROOTS * self.args.hosts
            items = roots + max(0, whole - 34 * roots) / TRANSACTION_SIZE
            size += 8 * items - whole * (1 - len(self.colluders) / len(self.relays))
        packets = math.ceil(size / SEGMENT)
        kind = type(message).__name__
        if sender.key and not (sender.id in self.colluders and self.args.colluders == "flood"):
            self.charge(sender, kind, size + PACKET * packets)
        if receiver.key:
            self.charge(receiver, "acknowledgements", PACKET * math.ceil(packets / 2))
        return [(max(0, sender.free - self.world.time) + sender.reach + receiver.reach, encoded)]

    def charge(self, node, kind, size):
        self.work(size / self.rate, node)
        self.sent[node][kind] += size

    def step(self):
        """Half a second of the crowd."""
        live = [node for node in self.relays if node.ledger]
        for node in self.random.sample(live, min(len(live), round(ROOTS * self.args.hosts / 4))):
            node.ledger._offers.desk.add(None, self.random.randbytes(32))
            node.ledger._offers.make_soon()
        if self.random.random() < 0.1 * len(live) / 7200:
            self.random.choice(live).crash()
        self.world.run(0.5)

    def doors(self):
        """Each juror hands its finding to two honest relays, and again twice, as a `Courier` does."""
        live = [node.ledger for node in self.relays if node.ledger and node.id not in self.colluders]

        def submit(finding, rounds=3):
            for ledger in self.random.sample(live, 2):
                ledger.submit(finding)
            if rounds > 1:
                self.world.at(self.world.time + 6, partial(submit, finding, rounds - 1))

        return SimpleNamespace(ledger=SimpleNamespace(roster=live[0].roster, submit=submit))

    def measure(self):
        world, seconds = self.world, self.args.seconds
        honest = [node for node in self.relays if node.id not in self.colluders]
        for key in self.present_hosts:
            renewal = encode_transaction(self.genesis.network(), key, Renew(self.genesis.time, key.id))
            self.doors().ledger.submit(renewal)
        while self.referee.height < WARM_BLOCKS and world.time < WARM_SECONDS:
            self.step()
        self.measuring, self.ages, height, began = True, [], self.referee.height, world.time
        self.sent.clear()
        lapsed, accused, bans, suspects = set(), {}, [], list(self.host_keys)
        while world.time < began + seconds:
            self.step()
            running = [node for node in honest + self.followers if node.ledger]
            lapsed |= {node for node in running if not node.ledger.leased()}
            if (world.time - began) % 10 == 0.5 and world.time < began + min(60, seconds - 30):
                assert not running[0].ledger.roster.closed, "no finding counts in a closed network"
                accused[self.accuse(self.doors(), suspects.pop())] = world.time
            for host in list(accused):
                if all(is_banned(node.ledger, host) for node in running):
                    bans.append(world.time - accused.pop(host))
        return self.report(height, lapsed, [*bans, *[math.inf] * len(accused)])

    def report(self, height, lapsed, bans):
        blocks, committed = self.referee.height - height, self.referee._committed
        times = [committed[each] for each in range(height, self.referee.height + 1)] + [self.world.time]
        opening = [0, *(committed[each] for each in range(1, height + 1))]
        chain = next(node.ledger.chain for node in self.relays if node.ledger)
        honest = [node for node in self.relays if node.id not in self.colluders]
        seats = [node for node in honest if node.id in chain.seat_of]
        mbit = {node: self.sent[node].total() / self.args.seconds / 125_000 for node in honest}
        kinds = sum((self.sent[node] for node in seats), Counter())
        first, last = (self.referee.heads[each].date / 1000 for each in (height, self.referee.height))
        # By the blocks' dates, so that it doesn't matter where between two the run ends.
        span = max(last - first, self.args.seconds - 4)
        ages = sorted(self.ages) or [math.inf]
        return {
            "blocks_a_minute": round(60 * blocks / span, 1),
            "longest_gap_s": round(max(b - a for a, b in pairwise(times)), 1),
            "longest_gap_at_start_s": round(max(b - a for a, b in pairwise(opening)), 1),
            "turns": sum(
                bool(head.successor) for head in self.referee.heads.values() if head.height > height
            ),
            "lapsed_nodes": len(lapsed),
            "slowest_ban_s": max(bans, default=None),
            "age_at_relays_s_p50_p99": [round(ages[len(ages) * rank // 100], 2) for rank in (50, 99)],
            "seat_mbit_mean": round(sum(map(mbit.get, seats)) / len(seats), 2),
            "relay_mbit_most": round(max(mbit.values()), 2),
            "seat_kb_a_block": {
                kind: round(size / len(seats) / max(1, blocks) / 1000, 1)
                for kind, size in kinds.most_common(6)
            },
        }


def is_banned(ledger, host):
    node = ledger.roster.nodes.get(host)
    return not ledger.leased() or not node or node.standing is Standing.DROPPED


def charged(city, original, seconds, *arguments):
    result = original(*arguments)
    city.work(seconds(arguments, result))
    return result


def share_copies():
    """Every relay stores the same blocks, which would take 15 GB."""
    write, same = Disk.write, lru_cache(4096)(lambda value: value)
    Disk.write = lambda disk, batch, *more: write(disk, {key: same(batch[key]) for key in batch}, *more)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--hosts", type=int, default=30_000)
    parser.add_argument("--relays", type=int, help="fewer make a quicker run, with blocks of the same size")
    parser.add_argument("--seats", type=int, default=253)
    parser.add_argument("--mbit", type=float, default=10)
    parser.add_argument("--design", choices=["pieces", "flat", "whole", "hashes"], default="pieces")
    parser.add_argument("--colluders", choices=["none", "sabotage", "silence", "flood"], default="sabotage")
    parser.add_argument("--seconds", type=int, default=60)
    parser.add_argument("--epoch", type=float, default=600, help="60 puts a turn into the run")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    if args.quick:
        args.hosts, args.seats, args.seconds = 400, 7, 40
    if args.design in ("flat", "whole"):
        feeders.FAN_OUT = 10**6
    if args.design in ("whole", "hashes"):
        pieces.SPARE_BYTES = math.inf
    member.SECONDS_A_NODE *= 1 + args.hosts / (args.relays or args.hosts // 10)  # No host is listed.
    seating.safe_size = lambda least, _: least
    gc.set_threshold(1_000_000)
    share_copies()
    city = City(args)
    for owner, name, seconds in [
        (
            Chain,
            "build",
            lambda _, built: (TURN_SECONDS if built.block.head.successor else RUN_SECONDS) * args.hosts,
        ),
        (pieces.Code, "_shares", lambda given, _: CODING_SECONDS * len(given[1]) / 1000),
        (pieces.erasure, "decode", lambda _, data: CODING_SECONDS * len(data) / 1000),
    ]:
        wrapped = partial(charged, city, getattr(owner, name), seconds)
        setattr(owner, name, lambda *arguments, wrapped=wrapped: wrapped(*arguments))
    print(json.dumps(vars(args) | city.start().measure()))


if __name__ == "__main__":
    main()
