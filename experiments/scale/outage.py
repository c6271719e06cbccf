"""A power cut, as one real seat and one real gateway meet it among a scripted crowd. Linux.

    python experiments/scale/outage.py FOLDER --hosts 30000 --ip 127.77.0.3

Both are killed and started again, three times. The other seats say that they have restarted too, so the real
one must ask witnesses. Relays answer for their hosts 0.1 s later. The last time, only half of the hosts are
up. Blocks go on at the seat's first vote. That comes late, since it first waits for a leader that is not
played. No other node's key changes.
"""

import asyncio
import json
import os
import signal
import sys
import time
from collections import Counter, defaultdict
from urllib.request import urlopen

import uvloop
from stage import Stage, main

from hearthnet.ledger.consensus.witnesses import HOSTS_ASKED
from hearthnet.ledger.follow.messages import MESSAGES, Inquiry, Present, Proposal, RollCall, Testimony, Vote
from hearthnet.ledger.follow.witness import testimony_subject, vouch

SHARES_UP = (1, 1, 0.5)


class Outage(Stage):
    def __init__(self, args):
        super().__init__(args)
        self.quick, args.quick = args.quick, False
        self.running, self.nodes, self.guests, self.marks = asyncio.Event(), [], None, {}
        self.running.set()

    def cast(self):
        self.crowd.real["relay"] = min(self.chain.seat_of.keys() & self.crowd.keys.keys())
        self.player = asyncio.create_task(self.play())

    async def before_block(self):
        await self.running.wait()

    def on_ledger(self, link, message):
        if isinstance(message, Vote | Proposal):
            self.marks.setdefault("first_vote", time.monotonic())
        if self.running.is_set() or not isinstance(message, RollCall | Inquiry):
            super().on_ledger(link, message)
            return
        relay = self.crowd.ports[link._socket.get_extra_info("sockname")[1]].id
        self.marks.setdefault("roll_call", time.monotonic())
        if isinstance(message, RollCall):
            answer = Present(message.nonce, message.height, True, (), more=relay not in self.chain.seat_of)
            link.send(MESSAGES.encode(answer))
        else:
            self.marks["last_inquiry"] = time.monotonic()
            self.loop.call_later(0.1, self.testify, link, relay, message)

    def testify(self, link, relay, inquiry):
        roster, newest = self.chain.roster, self.chain.head.time
        guests, subject = self.guests[roster.nodes[relay].number], testimony_subject(inquiry.nonce, newest)
        self.counts["inquiries"] += 1
        for host in self.crowd.random.sample(guests, min(len(guests), HOSTS_ASKED)):
            if host.number not in inquiry.heard:
                voucher = vouch(self.crowd.keys[host.id], roster.network, subject)
                link.send(message := MESSAGES.encode(Testimony(inquiry.seat, newest, voucher)))
                self.counts.update(testimonies=1, bytes=len(message))

    async def start(self):
        for role in "relay", "gateway":
            with (self.args.folder / role / "log").open("a") as log:
                words = sys.executable, "-m", "hearthnet", role, "--dir", self.args.folder / role
                node = await asyncio.create_subprocess_exec(
                    *words, stdout=log, stderr=log, start_new_session=True
                )
            self.nodes.append(node)

    async def kill(self):
        while self.nodes:
            os.killpg((node := self.nodes.pop()).pid, signal.SIGKILL)
            await node.wait()

    async def ready(self, offset):
        while True:
            try:
                return await asyncio.to_thread(urlopen, f"http://127.0.0.1:{self.args.http + offset}/health")
            except OSError:
                await asyncio.sleep(0.2)

    async def cut(self, share):
        self.running.clear()
        await asyncio.sleep(5)  # The seat has the last block.
        await self.kill()
        self.guests, self.counts = defaultdict(list), Counter()
        for host in self.chain.roster.hosts():
            for door in host.doors if host.id in self.crowd.keys and host.id[0] < 256 * share else ():
                self.guests[door].append(host)
        await asyncio.sleep(0 if self.quick else 20)  # Longer than a lease.
        began, self.marks = time.monotonic(), {}
        await self.start()
        while "first_vote" not in self.marks:
            await asyncio.sleep(0.05)
        self.running.set()
        await self.ready(0)
        times = {name: round(at - began, 1) for name, at in self.marks.items()}
        times["gateway_ready"] = round(time.monotonic() - began, 1)
        print(json.dumps({"up": share, "seconds": times} | self.counts), flush=True)

    async def play(self):
        try:
            await self.start()
            await asyncio.wait_for(self.ready(2), 120)
            for share in SHARES_UP[: 1 if self.quick else None]:
                await asyncio.wait_for(self.cut(share), 120)
                await asyncio.sleep(0 if self.quick else 6)
        finally:
            await self.kill()
            self.args.quick = True
            self.running.set()

    async def run(self):
        await super().run()
        await self.player


if __name__ == "__main__":
    sys.exit(uvloop.run(main(Outage)))
