"""What following the ledger costs a gateway, and what a block costs a relay.

    python experiments/following.py --hosts 30000

One real chain runs the signed transactions of a scripted crowd, with a relay for ten hosts. A tenth of them
leave or die each hour, and as many are invited. One real follower polls the real feed, in virtual time.
Certificates have their true size, but are not signed. journal/following.md has the results.
"""

import argparse
import gc
import time
from collections import Counter, defaultdict
from dataclasses import replace
from random import Random
from statistics import median
from types import SimpleNamespace

import msgspec

from hearthnet.crypto.signing import SigningKey
from hearthnet.lab.world import START_OF_TIME, World
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.feed import Feed
from hearthnet.ledger.consensus.stamps import NonceDesk
from hearthnet.ledger.follow import disk
from hearthnet.ledger.follow.blocks import Body, Certificate, Commit, Kind
from hearthnet.ledger.follow.committee import BLS
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.follow.messages import MESSAGES, Follow, Nonce
from hearthnet.ledger.follow.presence import Presence
from hearthnet.ledger.jury import admission_case, jury
from hearthnet.ledger.records import Parameters, Role, Standing
from hearthnet.ledger.roster import Called
from hearthnet.ledger.state import transactions as tx
from hearthnet.ledger.state.founding import found
from hearthnet.models.standin import STANDIN
from hearthnet.net.store import MemoryStore
from hearthnet.net.wire import encode

PARAMETERS = Parameters()
BLOCKS = round(PARAMETERS.epoch_seconds / PARAMETERS.block_seconds)
CHURN_A_BLOCK = 0.1 * PARAMETERS.block_seconds / 3600
# A link's length and tag on each message.
FRAMING_BYTES = 19
UNSIGNED = replace(BLS, verify=lambda *_: True)


class Idle(Follower):
    scheme = UNSIGNED


class Crowd:
    def __init__(self, hosts):
        self.random, self.keys, self.stated = Random(1), {}, {}
        self.founders = [self.make(Role.RELAY) for _ in range(hosts // 10)]
        self.founders += [self.make(Role.HOST) for _ in range(hosts)]
        self.genesis = found("meter", int(START_OF_TIME * 1000) - 1, PARAMETERS, (STANDIN,), self.stated)
        self.due = defaultdict(list)
        for place, node in enumerate(self.founders):
            self.due[1 + place // 400].append((self.renew, node))

    def make(self, role, inviter=None):
        key, operator = (SigningKey(self.random.randbytes(32)) for _ in range(2))
        invitation = self.sign(inviter, tx.Invite(key.id)) if inviter else b""
        self.keys[key.id] = key
        self.stated[key.id] = (
            tx.Application.for_host(key, operator, STANDIN.name, 2500, invitation)
            if role is Role.HOST
            else tx.Application.for_relay(key, operator, f"r{len(self.stated)}.example:7000", invitation)
        )
        return key.id

    def sign(self, node, body):
        return tx.encode_transaction(self.genesis.network(), self.keys[node], body)

    def new_key(self, node):
        return self.random.randbytes(32)

    def transactions(self, head, roster):
        for _ in range(int(CHURN_A_BLOCK * len(self.keys) + self.random.random()) * (head.height > 100)):
            if node := roster.nodes.get(self.random.choice(list(self.keys))):
                yield from self.succeed(head, roster, node)
        for deed, name in self.due.pop(head.height + 1, ()):
            if name in self.keys and name in roster.nodes:
                yield from deed(head, roster, roster.nodes[name])

    def succeed(self, head, roster, node):
        if self.random.random() < 0.5:
            yield self.sign(node.id, tx.Leave(head.time))
        else:
            doors = [door.id for door in roster.doors(node) if door.id in self.keys]
            yield from (self.sign(door, tx.Call(head.time, (node.number,))) for door in doors[:2])
        del self.keys[node.id]
        new = self.make(node.role, next(filter(self.keys.get, self.random.sample(self.founders, 40))))
        yield self.sign(new, tx.Join(head.time, self.new_key(new), self.stated[new]))
        self.due[head.height + 5].append((self.admit, new))

    def admit(self, head, roster, host):
        if host.standing is Standing.PENDING:
            finding = tx.Finding(roster.epoch.number, host.id, admission_case(host.model), tx.Opinion.ADMIT)
            jurors = jury(roster, roster.epoch.number, host).jurors
            yield from (self.sign(juror.id, finding) for juror in jurors if juror.id in self.keys)

    def renew(self, head, roster, node):
        presence = SimpleNamespace(_ledger=SimpleNamespace(roster=roster), _key_epoch=roster.epoch.number)
        kept = b"" if Presence._key_due(presence, node) and not node.called else node.sealing_key
        yield self.sign(node.id, tx.Renew(head.time, kept or self.new_key(node.id)))

    def on_block(self, head, roster, changes, turned):
        for change in changes:
            if isinstance(change, Called) and change.called and change.number in roster.numbered:
                self.due[head.height + 1].append((self.renew, roster.numbered[change.number].id))
        for node in self.keys if turned else ():
            self.due[head.height + 1 + BLOCKS * node[0] // 512].append((self.renew, node))


class End:
    """One end of a link with no delay."""

    backlog, peer = 0, bytes(32)

    def __init__(self, runtime, deliver):
        self.send = lambda message: runtime.call_later(0, lambda: deliver(message))

    def expect(self):
        pass


class Meter:
    def __init__(self, hosts):
        self.world, self.crowd, self.desk = World(1), Crowd(hosts), NonceDesk()
        relay, self.machine = self.world.machine("10.0.0.1"), self.world.machine("10.0.0.2")
        self.seat, self.seatless = (Chain(self.crowd.genesis, MemoryStore(relay), UNSIGNED) for _ in range(2))
        self.feed = Feed(relay, self.seat, None, lambda: 40, lambda: False)
        self.follower = Idle(self.machine, self.crowd.genesis, self.machine.store, rests=True)
        self.up, self.down = End(relay, self.on_request), End(self.machine, self.on_reply)
        self.bytes, self.times = Counter(), defaultdict(list)
        self.follower.link_up(self.up)

    def on_request(self, message):
        match request := MESSAGES.decode(message):
            case Follow():
                self.feed.on_request(self.down, request)
            case Nonce(nonce):
                self.desk.add(self.down, nonce)

    def on_reply(self, message):
        self.bytes.update(dict.fromkeys(("all", "heads"), len(message) + FRAMING_BYTES))
        self.follower.on_message(self.up, message)

    def block(self):
        self.world.run(PARAMETERS.block_seconds)
        chain, roster, random = self.seat, self.seat.roster, self.crowd.random
        date, epoch = int((START_OF_TIME + self.world.time) * 1000), roster.epoch.number
        # Among so many gateways, every block has someone's nonce.
        roots = (self.desk.take_root(1) or random.randbytes(32),)
        gone = tuple(node for node in chain.book.overdue(date) if node not in self.crowd.keys)
        transactions = tuple(self.crowd.transactions(chain.head, roster))
        body = Body(chain.seats[next(chain.leaders())].id, random.randbytes(96), transactions, roots, gone)
        signers = chain.committee.bitmap(range(len(chain.seats)))
        began = time.thread_time()
        candidate = chain.build(date, body)
        head, outcome = candidate.block.head, candidate.outcome
        proof = Certificate(0, Kind.FINALIZE, head.digest(), signers, bytes(96))
        chain.commit(Commit(head, body, proof), outcome)
        voted = time.thread_time()
        commit = next(chain.archive.commits(head.height - 1))
        self.seatless.commit(commit, self.seatless.outcome(commit))
        turned, saved = roster.epoch.number > epoch, any(m.head == head for m in chain.archive.manifests)
        kind = "turn" if turned else "snapshot" if saved else "other"
        self.times[kind, "seat"].append(voted - began)
        self.times[kind, "no seat"].append(time.thread_time() - voted)
        for change in msgspec.msgpack.decode(outcome.effects.changes):
            self.bytes.update({f"tag {change[0]}": len(encode(change)), "heads": -len(encode(change))})
        for link, stamp in self.desk.on_block(head, outcome.effects):
            link.send(MESSAGES.encode(stamp))
        self.feed.on_advance()
        self.crowd.on_block(head, roster, outcome.plan.changes, turned)

    def run(self, blocks):
        """Returns the bytes that the follower then stores, by table."""
        self.bytes.clear()
        self.times.clear()
        for _ in range(blocks):
            self.block()
        assert self.follower.leased()
        tables = {"verdicts": disk.VERDICTS, "receipts": disk.RECEIPTS}
        rows = {name: table.scan(self.machine.store) for name, table in tables.items()}
        return Counter({name: sum(len(key + value) for key, value in rows[name]) for name in rows})


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=3000)
    parser.add_argument("--warm", type=int, default=6, help="epochs before the measured ones")
    parser.add_argument("--epochs", type=int, default=3)
    parser.add_argument("--quick", action="store_true")
    args = parser.parse_args()
    hosts, warm, epochs = (60, 1, 1) if args.quick else (args.hosts, args.warm, args.epochs)
    meter = Meter(hosts)
    gc.disable()
    before, after = meter.run(warm * BLOCKS), meter.run(epochs * BLOCKS)
    days = epochs * PARAMETERS.epoch_seconds / 86_400
    for title, sizes in ("Downloaded", meter.bytes), ("Stored", after - before):
        print(
            f"{title}, MB a day:", {name: round(size / days / 1e6, 2) for name, size in sizes.most_common()}
        )
    for (kind, role), times in sorted(meter.times.items()):
        print(f"{kind}, {role}: median {1000 * median(times):.0f} ms, longest {1000 * max(times):.0f}")


if __name__ == "__main__":
    main()
