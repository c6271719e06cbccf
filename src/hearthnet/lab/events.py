"""What a run writes down: one JSON event a line. Events say what was seen, and the checks what that means.

Times are Unix seconds, and ids are cut to ID_DIGITS.
"""

import gzip
import zlib
from collections import deque
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, Literal, dataclass_transform

import msgspec

from hearthnet.lab.bench.records import KEY_BYTES, Record
from hearthnet.lab.faults import Fault
from hearthnet.lab.launch.plan import ROLES, Plan
from hearthnet.lab.listing import has_joined
from hearthnet.lab.usage import Sending, Usage
from hearthnet.lab.witness import Read
from hearthnet.node.errors import SetupError

ID_DIGITS = 2 * KEY_BYTES
GZIP_MAGIC = b"\x1f\x8b"


@dataclass_transform(frozen_default=True)
class _Tagged(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True, tag=str.lower):
    pass


class Planned(_Tagged):
    """A file's first event. The plan names every node, even those of a machine whose file was lost."""

    version: Literal[1]
    plan: Plan
    machine: int


# Begins the history of a run whose nodes no plan made.
UNPLANNED = Planned(1, Plan(seed="", sizes=dict.fromkeys(ROLES, 0)), 0)


class Named(_Tagged):
    """The node of this name has an id that the plan doesn't give it. Its operator is the same as before."""

    name: str
    id: str


class Opened(_Tagged):
    """A recorder began to load these nodes and to watch them closely."""

    at: float
    nodes: tuple[str, ...]
    tolerance: float
    """How much later than the gateway it may see a query end."""


class Closed(_Tagged):
    """The recorder ended in good order, and searched the nodes' folders for users' text and addresses."""

    at: float
    leaks: tuple[str, ...] = ()


class Searched(_Tagged):
    """What a search of nodes' views found. The views themselves are too large for a history."""

    name: str
    cases: int
    leaks: tuple[str, ...] = ()


class Refereed(_Tagged):
    """What a story's referee found. It looks at single messages and blocks, too many for a history."""

    cases: int = 0
    figures: dict[str, Any] = msgspec.field(default_factory=dict)
    violations: tuple[str, ...] = ()


class Asked(_Tagged):
    """A query, which was due at a Unix time."""

    record: Record


class Status(_Tagged):
    """A node's /status, which it gave at some moment between `asked` and `at`."""

    node: str
    asked: float
    at: float
    ready: bool
    """Whether it serves, under a lease. A closed network is not counted against it."""
    height: int
    committee: tuple[str, ...] | None = None
    """The relay in each seat. None if it is the one that this node gave last."""
    queries: int = 0
    """How many have reached a host, or how many attempts a gateway has sent, since its process began."""
    verdicts: int = 0
    chain: str = ""
    """A hash of all the node's `verdicts`, in their order."""
    alike: int = 0
    """How many more nodes gave the same height, committee and verdicts, and have no event of their own."""

    @classmethod
    def of(cls, page: dict[str, Any], asked: float, at: float) -> "Status":
        repeats = page["repeated_seats"]
        committee = tuple(each[:ID_DIGITS] for each in page["committee"] for _ in range(repeats.get(each, 1)))
        state = has_joined(page) and page["leased"], page["height"], committee, page.get("queries", 0)
        return cls(
            page["id"][:ID_DIGITS], asked, at, *state, page["verdicts"], page["verdict_chain"][:ID_DIGITS]
        )


class Verdict(msgspec.Struct, frozen=True):
    seq: int
    host: str
    standing: str
    reputation: float
    time: float
    reason: str = ""


class Listing(_Tagged):
    """All of a node's /verdicts: the first `kept` of its last listing in this file, and then `added`."""

    node: str
    asked: float
    at: float
    kept: int
    added: tuple[Verdict, ...] = ()


_Seen = Fault | Asked | Status | Listing | Usage | Sending | Read
Event = Planned | Named | Opened | Closed | Searched | Refereed | _Seen


class Writer:
    """Appends each event in one write. A thread does it, or a stalled disk would make queries look late."""

    def __init__(self, path: Path) -> None:
        try:
            self._file = path.open("xb", buffering=0)
        except OSError as error:
            raise SetupError(f"can't create {path}: {error.strerror}; give each record a new file") from error
        self._thread = ThreadPoolExecutor(1, "record")
        self._writes: deque[Future[int]] = deque()

    def write(self, event: Event) -> None:
        """Raises the error of an earlier write that failed, as `close` does."""
        self._writes.append(self._thread.submit(self._file.write, msgspec.json.encode(event) + b"\n"))
        while self._writes and self._writes[0].done():
            self._writes.popleft().result()

    def close(self) -> None:
        with self._file, self._thread:
            while self._writes:
                self._writes.popleft().result()


def read(path: Path) -> Iterator[Event]:
    """The events of one file, plain or gzipped. An end that was torn is left out."""
    decoder = msgspec.json.Decoder(Event)
    try:
        with path.open("rb") as file:
            packed = file.peek().startswith(GZIP_MAGIC)
            for number, line in enumerate(gzip.open(file) if packed else file, 1):  # noqa: SIM115
                try:
                    yield decoder.decode(line)
                except msgspec.DecodeError as error:
                    if line.endswith(b"\n") or isinstance(error, msgspec.ValidationError):
                        raise SetupError(f"{path}, line {number}, is not an event: {error}") from error
                    return
    except EOFError:
        return
    except (OSError, zlib.error) as error:
        raise SetupError(f"can't read the record {path}: {error}") from error
