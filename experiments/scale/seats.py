"""Real seats on capped uplinks, against the scripted crowd, through a power cut. Linux.

    python experiments/scale/seats.py FOLDER --machines a,b,c --index 0 --at UNIX_TIME

Run it on each machine, with that one's `--index` and otherwise the same words. `--at` is when the network
begins: allow a minute for 30,000 hosts' keys. A seat needs a core and 0.5 GB, and so does the crowd, which
the first machine also runs. Each machine prints a summary of its own seats, and FOLDER has their logs.

A seat is a relay's ledger process: real links, BLS and SQLite. The seats are the only relays. So each uplink
is also charged for the four relays and the followers that it would feed, and for TCP's headers.
The crowd is that of `stage.py`, and has listed its texts by block 100, from which the figures count.
At `--cut` every seat is killed, and restarts 30 s later. The disks' caches survive that. Witnesses'
testimony is signed and checked in the seat's own process, so its trips are not measured.
"""

import argparse
import asyncio
import gc
import json
import math
import multiprocessing
import time
from collections import deque
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory
from types import SimpleNamespace
from unittest.mock import patch

import stage
import uvloop
from spread import FOLLOWING, PACKET, ROOTS, SEGMENT

from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.consensus.feeders import FAN_OUT
from hearthnet.ledger.consensus.replica import Replica
from hearthnet.ledger.follow.messages import MESSAGES, Inquiry, Nonce, Submit, Testimony
from hearthnet.ledger.follow.witness import testimony_subject, vouch
from hearthnet.ledger.records import Role
from hearthnet.ledger.roster import EpochSet
from hearthnet.net.sockets import SocketRuntime
from hearthnet.net.sqlite_store import SqliteStore
from hearthnet.net.store import MemoryStore
from hearthnet.net.wire import encode
from hearthnet.relay.lane import Lane

INQUIRY = MESSAGES.encode(Inquiry(bytes(32), bytes(32)))[:3]


class Crowd(stage.Crowd):
    def __init__(self, args):
        self.seats = []
        with patch.object(stage, "time", SimpleNamespace(time=lambda: args.at)):
            super().__init__(args)
        self.real, self.founders = dict(enumerate(self.seats)), list(self.keys)
        self.due.clear()
        for place, node in enumerate(self.founders):
            self.due[2 + place // 1000].append((self.renew, node))

    def make(self, role, inviter=None):
        if role is Role.HOST:
            return super().make(role, inviter)
        if len(self.seats) < self.args.seats:
            self.args.ip = self.args.machines[len(self.seats) % len(self.args.machines)]
            self.seats.append(super().make(role))
        return self.seats[-1]


class Uplink:
    """One queue for all of a seat's links, and then the trip."""

    def __init__(self, runtime, args):
        self.runtime, self.delay, self.free, self.sent, self.queue = runtime, args.delay, 0.0, 0, deque()
        self.rate = args.mbit * 125_000 - FOLLOWING * args.hosts

    def charge(self, size):
        """With its headers, and as many acknowledgements as it brings about."""
        size += 2 * PACKET * math.ceil(size / SEGMENT)
        self.free, self.sent = max(self.free, self.runtime.now()) + size / self.rate, self.sent + size

    def wrap(self, inner):
        def write(data):
            self.charge(len(data))
            self.queue.append((self.free + self.delay, inner, data))
            if len(self.queue) == 1:
                self.runtime.call_later(self.free + self.delay - self.runtime.now(), self.release)

        names = ("get_write_buffer_size", "close", "abort")
        return SimpleNamespace(write=write, **{name: getattr(inner, name) for name in names})

    def release(self):
        while self.queue and self.queue[0][0] <= self.runtime.now():
            _, inner, data = self.queue.popleft()
            inner.write(data)
        if self.queue:
            self.runtime.call_later(max(0.001, self.queue[0][0] - self.runtime.now()), self.release)


class Seat(Lane):
    def __init__(self, args, crowd, number):
        runtime, key = SocketRuntime(asyncio.get_running_loop()), crowd.keys[crowd.seats[number]]
        self.crowd, self.uplink, self.nonce, self.ran = crowd, Uplink(runtime, args), b"", 0.0
        self.log, self.leased = (args.folder / f"{number}.jsonl").open("a", 1), False
        store = SqliteStore(runtime, args.folder / f"{number}.sqlite")
        address = crowd.stated[key.id].address
        super().__init__(Replica, runtime, crowd.genesis, store, key, address, lambda *_: None)
        ledger = self.ledger
        handler = SimpleNamespace(on_open=id, on_message=ledger.on_message, on_close=ledger.link_down)
        runtime.listen(
            f"0.0.0.0:{address.rpartition(':')[2]}" if args.machines[1:] else address, key, handler
        )
        ledger.chain.build = partial(self.timed, ledger.chain.build)
        ledger.watch(self.on_block)
        self.look()

    def note(self, **fields):
        print(json.dumps({"at": time.time(), "height": self.ledger.height, **fields}), file=self.log)

    def timed(self, build, *arguments):
        began = time.perf_counter()
        candidate = build(*arguments)
        self.ran = max(self.ran, time.perf_counter() - began)
        return candidate

    def on_block(self, changes):
        page = self.ledger.chain.archive.blocks(self.ledger.height - 1)
        self.uplink.charge(FAN_OUT * len(encode(page)))
        self.note(age=time.time() - self.ledger.head.date / 1000, ran=self.ran, sent=self.uplink.sent)
        self.ran = self.uplink.sent = 0

    def look(self):
        self._runtime.call_later(0.1, self.look)
        if self.leased != self.ledger.leased():
            self.leased = not self.leased
            self.note(leased=self.leased)

    def on_open(self, link):
        link.send_through(self.uplink.wrap)
        super().on_open(link)

    def send(self, relay, message):
        super().send(relay, message)
        if message.startswith(INQUIRY) and (inquiry := MESSAGES.decode(message)).nonce != self.nonce:
            self.nonce = inquiry.nonce
            hosts = [key for name, key in self.crowd.keys.items() if name not in self.crowd.seats]
            self._runtime.call_later(0, partial(self.testify, inquiry, hosts[: len(hosts) // 2]))

    def testify(self, inquiry, hosts):
        network, subject = self.crowd.genesis.network(), testimony_subject(inquiry.nonce, 0)
        for key in hosts[:200]:
            self.ledger._witnesses.on_testimony(
                None, Testimony(inquiry.seat, 0, vouch(key, network, subject))
            )
        if hosts[200:]:
            self._runtime.call_later(0.001, partial(self.testify, inquiry, hosts[200:]))


class Mob:
    """The crowd. It follows as an unlisted relay does, and hands each deed to a seat, as a host would."""

    def __init__(self, args, crowd):
        self.runtime = runtime = SocketRuntime(asyncio.get_running_loop())
        self.args, self.crowd, self.links = args, crowd, {}
        key, store = SigningKey(bytes(32)), MemoryStore(runtime)
        self.ledger = Lane(Replica, runtime, crowd.genesis, store, key, "", lambda *_: None).ledger
        self.ledger.watch(self.on_block)

    def on_block(self, changes):
        crowd, head, roster = self.crowd, self.ledger.head, self.ledger.roster
        crowd.on_block(head, roster, changes or (), any(isinstance(each, EpochSet) for each in changes or ()))
        nonces = [Nonce(self.runtime.random(32)) for _ in range(round(ROOTS * self.args.hosts))]
        for deed in [*map(Submit, crowd.transactions(head, roster)), *nonces]:
            self.runtime.call_later(2 * crowd.random.random(), partial(self.hand_in, deed))

    def hand_in(self, deed):
        seat = self.crowd.random.choice(self.crowd.seats)
        if seat not in self.links:
            self.links[seat] = self.runtime.dial(self.crowd.stated[seat].address, seat, None, self)
        self.links[seat].send(MESSAGES.encode(deed))

    def on_open(self, link):
        pass

    def on_message(self, link, message):
        pass

    def on_close(self, link):
        self.links.pop(link.peer, None)


def start(node, *arguments):
    async def live():
        running = node(*arguments)
        await asyncio.Event().wait()
        return running

    process = multiprocessing.get_context("fork").Process(target=lambda: uvloop.run(live()), daemon=True)
    process.start()
    return process


def summary(args, numbers, cut, back):
    logs = [
        list(map(json.loads, (args.folder / f"{each}.jsonl").read_text().splitlines())) for each in numbers
    ]
    steady = [[row for row in log if row["height"] >= args.first and row["at"] < cut] for log in logs]
    blocks = [[row for row in log if "age" in row] for log in steady]

    def ranks(name):
        values = sorted(row[name] for log in blocks for row in log) or [math.inf]
        return [round(values[len(values) * rank // 100], 3) for rank in (50, 90, 99)]

    def returned(log):
        return next((row["at"] - back for row in log if row["at"] > back and row.get("leased")), math.inf)

    paces = [
        60 * (log[-1]["height"] - log[0]["height"]) / (cut - log[0]["at"]) if log else 0 for log in blocks
    ]
    return {
        "seats": len(logs),
        "blocks_a_minute": round(min(paces), 1),
        "lapses": sum(row.get("leased") is False for log in steady for row in log),
        **{f"{name}_p50_p90_p99": ranks(name) for name in ("age", "ran", "sent")},
        "last_lease_after_restart_s": round(max(map(returned, logs)), 1),
    }


def run(args):
    args.folder.mkdir(parents=True)
    crowd, numbers = Crowd(args), range(args.index, args.seats, len(args.machines))
    stage.founding.first_state(crowd.genesis)
    gc.freeze()
    if (spare := args.at - time.time()) < 0:
        raise SystemExit(f"--at passed {-spare:.0f} s before this machine was ready")
    time.sleep(spare)
    mob = [start(Mob, args, crowd)] if args.index == 0 else []
    cut, back = args.at + args.cut, args.at + args.cut + args.outage
    for began, until in (args.at, cut), (back, back + args.after):
        time.sleep(max(0, began - time.time()))
        seats = [start(Seat, args, crowd, number) for number in numbers]
        time.sleep(max(0, until - time.time()))
        for process in seats + mob * (until > cut):
            process.kill()
    print(json.dumps(summary(args, numbers, cut, back)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, nargs="?")
    parser.add_argument("--quick", action="store_true")
    parser.add_argument("--machines", type=lambda names: names.split(","), default=["127.77.0.250"])
    parser.add_argument("--index", type=int, default=0)
    parser.add_argument("--at", type=int, default=int(time.time()) + 10)
    parser.add_argument("--seats", type=int, default=151)
    parser.add_argument("--hosts", type=int, default=30_000)
    parser.add_argument("--mbit", type=float, default=10)
    parser.add_argument("--delay", type=float, default=0.05, help="seconds added to each trip")
    parser.add_argument("--first", type=int, default=100, help="the first block that counts")
    parser.add_argument("--cut", type=int, default=780, help="seconds from the start; an epoch has 600")
    parser.add_argument("--outage", type=int, default=30)
    parser.add_argument("--after", type=int, default=60, help="seconds from the restart to the end")
    args = parser.parse_args()
    args.running, args.warm = set(), 0
    with TemporaryDirectory() as scratch:
        if args.quick:
            args.folder, args.seats, args.hosts, args.first = Path(scratch) / "seats", 4, 100, 3
            args.cut, args.outage, args.after = 15, 1, 12
        run(args)


if __name__ == "__main__":
    main()
