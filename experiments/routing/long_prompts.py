"""Write a workload of long prompts whose text is mostly private, for `hearthnet bench` or `lab routesim`.

    python experiments/routing/long_prompts.py agents FILE --hosts 80 --seconds 200 --age 7200 --seed 1
    hearthnet lab routesim --workload FILE --hosts 80 --age 7200 --warmup 100 --profile peak-ram

Give both the same `--hosts` and `--age`. `--seconds` includes the warm-up. Users follow Zipf's law, so a few
are heavy. `mooncake` replays a stretch of that trace, from `--trace`, which has no past.
"""

import argparse
import dataclasses
import json
import tempfile
from itertools import accumulate, count
from math import log
from pathlib import Path
from random import Random

from msgspec.structs import replace

from hearthnet.lab.bench.workload import TRACE_BLOCK_TOKENS, Said, Turn, prose, write_workload
from hearthnet.lab.peak import USERS_PER_HOST
from hearthnet.models.profiles import MID

# The stand-in's context has room for this much and an answer.
LONGEST = 30_000
# So many hosts read the whole trace in about a fifth of their time.
TRACE_HOSTS = 45


@dataclasses.dataclass(frozen=True)
class Kind:
    """Lengths are mean tokens, and pauses mean seconds. All have long tails."""

    rate: float
    """Queries a second for each host."""
    turns: float
    system: int
    """An application's system prompt. Three are popular, and the rest rare."""
    opening: int
    """The text that begins the first message."""
    public: float
    """The share of those that come from a library which all users draw on, by Zipf's law."""
    again: float
    """The share that their user has sent in the conversation before."""
    step: int
    spread: float
    answer: int
    pause: float
    away: float
    """The share of pauses that are ten times as long."""


KINDS = {
    "agents": Kind(0.35, 12, 2500, 3000, 0.0, 0.1, 700, 1.2, 120, 2.5, 0.1),
    "documents": Kind(0.22, 3.5, 300, 7000, 0.15, 0.1, 60, 0.8, 250, 15, 0.08),
    # Each turn brings passages that a search has found.
    "retrieval": Kind(0.22, 3, 800, 2500, 0.0, 0.0, 2000, 0.6, 200, 15, 0.05),
}


def spread(random, mean, sigma):
    return max(10, round(random.lognormvariate(log(mean) - sigma**2 / 2, sigma)))


def zipf(size, skew):
    weights = list(accumulate(rank**-skew for rank in range(1, size + 1)))
    return lambda random: random.choices(range(size), cum_weights=weights)[0]


def text(name, mean, sigma, most):
    return prose(name, min(most, spread(Random(name), mean, sigma)))


def conversations(kind, hosts, seconds, seed, load=1.0, tools=False, past=False):
    """Turns, in no order."""
    random, start, latest = Random(f"{kind} {seed} {past}"), 0.0, {}
    any_user, any_text = zipf(round(hosts * USERS_PER_HOST), 0.8), zipf(4 * hosts, 1.0)
    for number in count():
        if (start := start + random.expovariate(hosts * kind.rate * load / kind.turns)) >= seconds:
            return
        user, name, at = any_user(random), f"{'p' if past else 'c'}{seed}.{number}", start
        habit = Random(f"app {seed} {user}")
        app = (
            habit.choice((0, 0, 0, 1, 1, 2)) if habit.random() < 0.95 else 3 + habit.randrange(hosts // 4 + 1)
        )
        system = text(f"app{seed}.{app}", kind.system, 0.4, 8000)
        if (lot := random.random()) < kind.public:
            lead = text(f"library{seed}.{any_text(random)}", kind.opening / 2, 0.6, 12_000)
        elif lot < kind.public + kind.again and user in latest:
            lead = latest[user]
        else:
            lead = latest[user] = text(name, kind.opening, 0.8, 21_000)
        messages = Said("system", system), Said("user", lead + prose(f"{name} asks", spread(random, 60, 0.8)))
        # Ageing need not send what no one else has.
        shared = len(system), 0 if past and lot >= kind.public else len(lead)
        size = (len(system) + len(lead)) // 4
        for step in count(1):
            answer = min(600, spread(random, kind.answer, 0.5))
            yield Turn(
                at=round(at, 3),
                user=f"u{user}",
                conversation=name,
                messages=messages,
                max_tokens=answer,
                shared=shared,
                tools=tools,
                group="later" if step > 1 else "first",
            )
            pause = spread(random, 1000 * kind.pause, 0.9) / 1000 * (10 if random.random() < kind.away else 1)
            at += MID.stream_seconds(answer) + 1 + pause
            size += answer + (tokens := min(10_000, spread(random, kind.step, kind.spread))) + 50
            if random.random() < 1 / kind.turns or size > LONGEST - 1000 or at >= seconds:
                break
            messages, shared = (Said("tool" if tools else "user", prose(f"{name}.{step}", tokens)),), ()


def mooncake(lines, hosts, seconds, seed, load=1.0):
    """A share of the trace's users, as suits the hosts. Prompts are cut to what the stand-in can hold."""
    skip, share = seed % 5 * 600, load * hosts / TRACE_HOSTS
    for copy in range(int(share) + 1):
        for number, line in enumerate(lines):
            user, at = line["hash_ids"][:2][-1], (line["timestamp"] / 1000 - skip - 900 * copy) % 3600
            if at < seconds and Random(f"{seed} {copy} {user}").random() < share - copy:
                # Its first block is one system prompt for all. Arrivals are stamped in batches, 3 s apart.
                blocks = [
                    prose(f"b{block and copy}.{block}", TRACE_BLOCK_TOKENS) for block in line["hash_ids"]
                ]
                body = "".join(blocks[1:])[
                    : 4 * max(1, min(line["input_length"], LONGEST) - TRACE_BLOCK_TOKENS)
                ]
                yield Turn(
                    at=round(at + 3 * Random(number).random(), 3),
                    user=f"u{copy}.{user}",
                    conversation=f"c{copy}.{number}",
                    messages=(Said("system", blocks[0]), Said("user", body or "Hello")),
                    max_tokens=max(1, min(line["output_length"], 1000)),
                )


def in_order(turns):
    return sorted(turns, key=lambda turn: turn.at)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("kind", choices=[*KINDS, "mooncake"], nargs="?", default="agents")
    parser.add_argument("file", type=Path, nargs="?")
    parser.add_argument("--hosts", type=int, default=80)
    parser.add_argument("--seconds", type=float, default=200)
    parser.add_argument("--age", type=float, default=0)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--load", type=float, default=1)
    parser.add_argument("--tools", action="store_true", help="every answer is a tool call")
    parser.add_argument("--public", type=float, help="the share of openings that come from the library")
    parser.add_argument("--trace", type=Path, help="Mooncake's conversation trace")
    parser.add_argument("--quick", action="store_true", help="write a small one, and discard it")
    args = parser.parse_args()
    if args.quick:
        args.hosts, args.age = 2, 60
    if args.kind == "mooncake":
        lines = [json.loads(line) for line in args.trace.read_text().splitlines()]
        past, now = (), mooncake(lines, args.hosts, args.seconds, args.seed, args.load)
    else:
        kind, rest = KINDS[args.kind], (args.seed, args.load, args.tools)
        kind = kind if args.public is None else dataclasses.replace(kind, public=args.public)
        past = in_order(conversations(kind, args.hosts, args.age, *rest, past=True))
        now = conversations(kind, args.hosts, args.seconds, *rest)
    turns = [*past, *(replace(turn, at=turn.at + args.age) for turn in in_order(now))]
    with tempfile.TemporaryDirectory() as scratch:
        write_workload(args.file or Path(scratch, "turns.jsonl"), turns)
    print(len(turns), "turns")


if __name__ == "__main__":
    main()
