"""All that one run wrote, on whichever backend and machines, joined and indexed."""

import math
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from functools import cached_property
from http import HTTPStatus
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from hearthnet.lab import events
from hearthnet.lab.bench import records
from hearthnet.lab.bench.records import COMPLETE, WRONG, Record, Run
from hearthnet.lab.events import ID_DIGITS, Event, Status, Verdict
from hearthnet.lab.faults import SURGE, Fault, Kind
from hearthnet.lab.usage import Sending, Usage
from hearthnet.lab.witness import NAME_DIGITS, Read
from hearthnet.node.errors import SetupError
from hearthnet.node.files import reading

# How far an observed time may trail the event: polling, and scheduling on a busy machine.
SLACK = 1.0
# More than Unix times are rounded by, so that no query seems to end before the fault that ended it.
_ROUNDING = 1e-5
# How much later than a gateway's process the load's may see a query end.
HTTP_TOLERANCE = 0.25


@dataclass(frozen=True, slots=True)
class Member:
    name: str
    """Nodes of one name have one operator, and follow each other."""
    role: str
    cheat: str | None
    machine: str


class Query:
    """A record in Unix time. Its gateway is a name, and its hosts are ids."""

    __slots__ = ("ended", "finished", "first_text", "gateway", "hosts", "record", "sent")

    def __init__(self, record: Record, began: float) -> None:
        due = began + record.due
        self.record = record
        self.gateway = record.gateway
        self.sent, self.ended = due + record.lag, due + record.seconds + _ROUNDING
        self.first_text = due + record.first_token if record.shown else None
        self.finished = record.outcome in (COMPLETE, WRONG)
        """Whether it was shown as complete, rightly or not."""
        self.hosts = [host.hex() for host in record.hosts]

    def __str__(self) -> str:
        record, gateway = self.record, self.gateway or "a gateway"
        return f"{record.group or 'query'} to {gateway} at {record.due:.2f} s ({record.outcome})"


@dataclass(frozen=True)
class Listed:
    asked: float
    at: float
    verdicts: tuple[Verdict, ...]


E = TypeVar("E", bound=Event)
T = TypeVar("T", Status, Listed)


class History:
    """Statuses, listings and faults go by nodes' names, and verdicts and answers by their ids."""

    def __init__(self, files: Iterable[Iterable[Event]], runs: Sequence[Run] = ()) -> None:
        self._events: dict[type, list[Any]] = defaultdict(list)
        """By their kind, but for those below."""
        self.statuses: dict[str, list[Status]] = defaultdict(list)
        self.listings: dict[str, list[Listed]] = defaultdict(list)
        self.usage: dict[int, list[Usage]] = defaultdict(list)
        """By machine."""
        self.shards = len(runs)
        for file in files:
            self._take(file)
        if not (planned := self.all(events.Planned)):
            raise SetupError("these files hold no recording; name those of `hearthnet lab run` or --watch")
        self.plan = planned[0].plan
        if any(each.plan != self.plan for each in planned) or len({round(r.began) for r in runs}) > 1:
            raise SetupError("these files are of several runs; give each run its own folder")
        self.openings, self.closings = self.all(events.Opened), self.all(events.Closed)
        self.searches = self.all(events.Searched)
        self.parameters = self.plan.parameters
        self.lease = self.parameters.lease_seconds
        self.tolerance = max((each.tolerance for each in self.openings), default=HTTP_TOLERANCE)
        self.run = self._merge(runs)
        self.queries = sorted((Query(r, self.run.began) for r in self.run.records), key=lambda q: q.sent)
        self.nodes = self._members()
        """By id."""
        self.names = {member.name: member for member in self.nodes.values()}
        faults = (self._with_true_end(self._name_nodes(fault)) for fault in self.all(Fault))
        self.faults = sorted(faults, key=lambda fault: fault.start)
        self.statuses = self._by_name(self.statuses)
        self.listings = self._by_name(self.listings)

    @classmethod
    def read(cls, *paths: Path) -> "History":
        """In a folder, files are told by their first bytes. Others are left alone."""
        files, runs = [], []
        for top in paths:
            for path in sorted(filter(Path.is_file, top.rglob("[!.]*"))) if top.is_dir() else [top]:
                with reading(path), path.open("rb") as file:
                    start = file.read(16)
                if start.startswith(records.MAGIC):
                    runs.append(Run.read(path))
                elif path == top or start.startswith((events.GZIP_MAGIC, b'{"type"')):
                    files.append(events.read(path))
        return cls(files, runs)

    def _take(self, file: Iterable[Event]) -> None:
        committees: dict[str, tuple[str, ...] | None] = {}
        verdicts: dict[str, tuple[Verdict, ...]] = {}
        for event in file:
            match event:
                case Status(node):
                    if event.committee is not None:
                        committees[node] = event.committee
                    self.statuses[node].append(replace(event, committee=committees.get(node)))
                case events.Listing(node, asked, at, kept, added):
                    verdicts[node] = verdicts.get(node, ())[:kept] + added
                    self.listings[node].append(Listed(asked, at, verdicts[node]))
                case Usage():
                    earlier = self.usage[self.all(events.Planned)[-1].machine]
                    if event in earlier[:4]:
                        raise SetupError("a machine's file is given twice; give each run its own folder")
                    earlier.append(event)
                case _:
                    self._events[type(event)].append(event)

    def all(self, kind: type[E]) -> list[E]:
        return self._events[kind]

    def _merge(self, runs: Sequence[Run]) -> Run:
        starts = [each.began for each in runs] or [each.at for each in self.openings]
        began = min(starts or [each.at for machine in self.usage.values() for each in machine] or [0.0])
        own = [replace(each.record, due=each.record.due - began) for each in self.all(events.Asked)]
        run = Run.merged([*runs, Run(warmup=0, records=own, began=began, sending=self.all(Sending))])
        # A recording has what a benchmark read of the same notes, and may have those of earlier loads.
        run.reads = [read for read in self.all(Read) if read.at >= began] or run.reads
        return run

    def _members(self) -> dict[str, Member]:
        """The founders, and those of their successors that were seen or that a fault names."""
        seen = {host for query in self.queries for host in query.hosts}
        seen.update(
            v.host for each in self.listings.values() for listed in each[-1:] for v in listed.verdicts
        )
        seen.update(
            form for each in self.all(Fault) for word in each.nodes for form in (word, word[:ID_DIGITS])
        )
        nodes = {}
        for place in self.plan.places():
            for each in [place] if place.role == "gateway" else self.plan.holders(place):
                node = each.key.id.hex()[:ID_DIGITS]
                if node in seen or each.name in seen or not each.generation:
                    nodes[node] = Member(each.name, each.role, each.cheat, self.plan.machines[each.machine])
        names = {member.name: member for member in nodes.values()}
        return nodes | {event.id: names[event.name] for event in self.all(events.Named)}

    def _by_name(self, by_node: dict[str, list[T]]) -> dict[str, list[T]]:
        found: dict[str, list[T]] = defaultdict(list)
        for node, seen in by_node.items():
            found[self.name_of(node)] += seen
        for seen in found.values():
            seen.sort(key=lambda each: each.asked)
        return found

    def _name_nodes(self, fault: Fault) -> Fault:
        named: list[str] = []
        for word in fault.nodes:
            name = self.name_of(word[:ID_DIGITS]) if word[:ID_DIGITS] in self.nodes else word
            there = [name] if name in self.names else [n for n, m in self.names.items() if m.machine == name]
            if not there:
                raise SetupError(f"a fault names {word!r}, which is no node or machine of these records")
            named += there
        return replace(fault, nodes=tuple(dict.fromkeys(named)))

    def _with_true_end(self, fault: Fault) -> Fault:
        """A plan can only guess for how long a surge's queries will wait and stream."""
        sent = self.sent_between(fault.start, fault.end) if fault.kind == "overload" else []
        ends = [query.ended for query in sent if query.record.group == SURGE and query.gateway in fault.nodes]
        return replace(fault, end=max([fault.end, *ends]))

    def name_of(self, node: str) -> str:
        return self.nodes[node].name if node in self.nodes else node

    def with_role(self, role: str) -> list[str]:
        return [name for name, member in self.names.items() if member.role == role]

    def cheats(self, node: str) -> bool:
        """`node` is a name or an id."""
        member = self.names.get(self.name_of(node))
        return bool(member and member.cheat)

    def time(self, at: float) -> str:
        return f"{at - self.run.began:.2f} s"

    def hits(self, node: str, kinds: Sequence[Kind], start: float, end: float) -> list[Fault]:
        """The faults of these kinds that `node` suffered at any time from `start` to `end`."""
        return [
            fault
            for fault in self.faults
            if fault.start <= end and start <= fault.end and fault.kind in kinds and node in fault.nodes
        ]

    def next_status(self, node: str, after: float) -> Status | None:
        """The first status of `node` that was asked for after that time."""
        statuses = self.statuses[node]
        place = bisect_left(statuses, after, key=lambda status: status.asked)
        return statuses[place] if place < len(statuses) else None

    def statuses_around(self, node: str, start: float, end: float) -> list[Status]:
        """Those between two times, with the one before and the one after."""
        statuses = self.statuses[node]
        first, last = (bisect_left(statuses, at, key=lambda status: status.asked) for at in (start, end))
        return statuses[max(0, first - 1) : last + 1]

    def next_answer(self, node: str, after: float) -> float:
        status = self.next_status(node, after)
        return status.at if status else math.inf

    def asks_for_founding_model(self, query: Query) -> bool:
        """That is the one which a `retire_model` retires."""
        return query.record.model in (model.name for model in self.plan.models)

    def rightly_not_found(self, query: Query) -> bool:
        """Whether it ended as `model_not_found`, and its model may have been retired or not yet added."""
        if (query.record.status, query.record.outcome) != (HTTPStatus.NOT_FOUND, "model_not_found"):
            return False
        if self.asks_for_founding_model(query):
            return any(each.kind == "retire_model" and each.start <= query.ended for each in self.faults)
        return any(each.kind == "add_model" and query.sent <= each.end for each in self.faults)

    def taken_by(self, cheat: str) -> list[Query]:
        """The queries that reached the cheat with this id as their host, by its own notes."""
        seeds = (seed for read in self.run.reads for seed in read.taken.get(cheat[:NAME_DIGITS], ()))
        return [query for seed in dict.fromkeys(seeds) if (query := self._by_seed.get(seed))]

    @cached_property
    def _by_seed(self) -> dict[int, Query | None]:
        """A seed that several queries happen to have names none."""
        found: dict[int, Query | None] = {}
        for query in self.queries:
            found[query.record.seed] = None if query.record.seed in found else query
        return found

    def sent_between(self, start: float, end: float) -> list[Query]:
        first, last = (bisect_left(self.queries, at, key=lambda query: query.sent) for at in (start, end))
        return self.queries[first:last]
