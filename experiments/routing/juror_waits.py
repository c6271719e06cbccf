"""A sketch of circles in the routing simulator: how long a tool call waits for its jurors, and for what.

    python experiments/routing/juror_waits.py --traffic peak:tools=0.2 --hosts 50 --warmup 250 --seeds 1 2 3

It has the real schedulers and caches, and takes long_tail.py's options. Only slow jurors are played,
and none is replaced. experiments/audits/held.py runs whole nodes, ten times as slowly.
"""

from collections import Counter, defaultdict
from functools import partial
from random import Random
from statistics import fmean

import long_tail
from msgspec.structs import replace

from hearthnet.gateway.outcome import AuditState, Completion
from hearthnet.lab.bench.report import percentiles
from hearthnet.lab.routesim import gateway
from hearthnet.lab.routesim.network import WORD
from hearthnet.ledger.thresholds import HELD_LEAD, drawn_evenly
from hearthnet.models.engine import Answer, Finish
from hearthnet.models.outline import Outline
from hearthnet.models.placement import Placement
from hearthnet.models.profiles import MID, SLOW
from hearthnet.routing.core import SLOW_SECONDS, UNLISTED_SLOW_SECONDS
from hearthnet.routing.slots import find

CALL_TOKENS = 20
# A link each way.
TRIP_SECONDS = 0.17


class Call:
    def __init__(self, network, request, listener, borrowed, waits):
        self.network, self.listener, self.borrowed, self.waits = network, listener, borrowed, waits
        self.request = request = replace(request, max_tokens=CALL_TOKENS)
        self.first = all(message.role != "assistant" for message in request.messages)
        salt = str(listener._record.follows or listener._record.seed).encode()
        self.found = find(network.ledger, request.model, Outline.of(request).families)
        self.placement = Placement(salt, texts=self.found.texts)
        lots = Random(salt)
        hosts = sorted(network.hosts, key=lambda host: (-host.engine.speed, lots.random()))
        self.jurors = lots.sample(hosts[: drawn_evenly(len(hosts))], HELD_LEAD + 1)
        slower = SLOW_SECONDS if self.found.texts else UNLISTED_SLOW_SECONDS
        fits = len(request.messages[0].content) / 4 * (1 / SLOW.speed - 1 / MID.speed) < slower
        self.writer = next(
            (each for each in self.jurors if fits or each.engine.speed > SLOW.speed), self.jurors[0]
        )
        self.jurors.remove(self.writer)
        self.jurors = [each for each in self.jurors if each.engine.speed == SLOW.speed]
        self.writing = self.writer.engine.generate(request, (), 1e6, self.on_wake, self.placement)
        self.tokens, self.notes, self.began = [], {}, network.runtime.now()
        for juror in self.jurors:
            self.notes[juror] = self.left(juror)
            preview = partial(juror.engine.read_ahead, request, self.placement)
            network.runtime.call_later(TRIP_SECONDS * self.first, preview)

    def left(self, juror):
        engine = juror.engine
        entry = engine.cache.entry(engine.backend.tokenize(self.request), self.placement)
        return (self.writing.prompt_tokens - engine.cache.quote(entry)[0]) / engine.speed

    def on_wake(self):
        self.tokens += self.writing.take()
        if self.writing.finish:
            self.pin(self.writer)
            self.network.runtime.call_later(TRIP_SECONDS, self.summon)

    def summon(self):
        self.summoned = self.network.runtime.now()
        answer = Answer(tuple(self.tokens), 0, self.writing.prompt_tokens, Finish.LENGTH)
        lane = self.writer.node.id
        for juror in list(self.jurors):
            done = partial(self.on_finding, juror)
            juror.engine.score(self.request, answer, done, self.placement, True, lane)
        if not self.jurors:
            self.release(0.0, "")

    def on_finding(self, juror, grade):
        self.pin(juror)
        self.jurors.remove(juror)
        if not self.jurors:
            floor = max(self.notes.values()) - (self.summoned - self.began) + TRIP_SECONDS
            self.release(floor, f"{self.notes[juror]:.1f} s to read, floor {floor:.1f}")

    def release(self, floor, story):
        wait, tokens = self.network.runtime.now() - self.summoned + TRIP_SECONDS, self.writing.prompt_tokens
        story = f"{'first' if self.first else 'later'}, {tokens} tokens, {story}"
        self.waits.append((self.listener._record.due, wait, floor, story))
        self.listener.on_text(WORD.text.decode() * CALL_TOKENS)
        self.listener.on_complete(Completion(Finish.LENGTH, (), tokens, 0, CALL_TOKENS, AuditState.NOT_DRAWN))

    def pin(self, host):
        """As `Borrowed.pin`."""
        head, counts = b"", self.borrowed[host]
        for key, match in zip(self.found.texts, reversed(self.found.matches), strict=False):
            if self.first and not host.texts.is_slot(match.listing.tag):
                counts[key] += 1
                text = match.end.cut(self.request)
                host.engine.pin(key, text, -1 / counts[key], head, self.placement.salt)
            head = key


def simulate(args, traffic, rule, seed):
    ask, borrowed, waits = gateway.SimulatedGateway.ask, defaultdict(Counter), []

    def ask_circle(self, request, options, listener):
        if request.tools:
            Call(self.network, request, listener, borrowed, waits)
        else:
            ask(self, request, options, listener)

    gateway.SimulatedGateway.ask = ask_circle
    rows, figures = long_tail.simulate(args, traffic, rule, seed)
    return [row for row in rows if row[2]], figures, [row[1:] for row in waits if row[0] >= args.warmup]


def line(runs, detail):
    waits = sorted(row for *_, rows in runs for row in rows)
    text = f"{len(waits)} calls: {percentiles(row[0] for row in waits)}"
    text += f" worst 3% {fmean(row[0] for row in waits[-len(waits) // 33 :]):.2f}"
    text += f" floor {percentiles(row[1] for row in waits)['p99']}"
    for wait, _, story in waits[-len(waits) // 50 :: max(1, len(waits) // 50 // detail)] if detail else ():
        text += f"\n    {wait:.2f} {story}"
    return f"{text}\n others: {long_tail.line([run[:2] for run in runs], 0)}"


if __name__ == "__main__":
    long_tail.main(simulate, line, __doc__, "peak:tools=0.2")
