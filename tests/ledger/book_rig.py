"""A book driven by hand, with a follower's roster kept in step beside it."""

from collections.abc import Iterable
from functools import cache

from hearthnet.crypto.hashing import digest, u64
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.deltas import DELTAS, expand, shorten
from hearthnet.ledger.jury import Jury, admission_case, jury
from hearthnet.ledger.records import Genesis, Model, Node, Parameters, Standing, Verdict
from hearthnet.ledger.roster import Judged, Roster
from hearthnet.ledger.state.book import Book, Plan, genesis_image
from hearthnet.ledger.state.founding import found
from hearthnet.ledger.state.transactions import (
    Abstain,
    Application,
    Body,
    Call,
    Decree,
    Finding,
    Invite,
    Join,
    Leave,
    Opinion,
    Order,
    Renew,
    encode_transaction,
)

MODEL = Model(name="small", engine="standin", digest="00", context=1024)
OTHER_MODEL = Model(name="large", engine="standin", digest="11", context=1024)
CASE = b"c" * 32
START = 1_700_000_000_000


@cache
def key(name: str) -> SigningKey:
    return SigningKey(digest(b"test key", name.encode()))


@cache
def application(
    name: str, operator: str = "", model: str = MODEL.name, invitation: bytes = b""
) -> Application:
    """Names that start with "r" are relays."""
    own = key(operator or f"operator of {name}")
    if name.startswith("r"):
        return Application.for_relay(key(name), own, name.replace(" ", "-") + ".example:7000", invitation)
    return Application.for_host(key(name), own, model, 2500, invitation)


def names(prefix: str, count: int) -> list[str]:
    return [f"{prefix}{index}" for index in range(count)]


def founding_operators(nodes: list[str], shared: bool, owners: tuple[tuple[str, str], ...]) -> dict[str, str]:
    """If operators are shared, whoever runs "r2" runs "h2". `owners` pairs other hosts with their relays."""
    usual = {name: f"r{name[1:]}" if shared else name for name in nodes}
    return {name: f"operator of {owner}" for name, owner in (usual | dict(owners)).items()}


@cache
def genesis_of(
    relays: int,
    hosts: int,
    parameters: Parameters,
    both_models: bool = False,
    shared_operators: bool = False,
    owners: tuple[tuple[str, str], ...] = (),
) -> Genesis:
    operators = founding_operators(names("r", relays) + names("h", hosts), shared_operators, owners)
    founders = {key(name).id: application(name, operator) for name, operator in operators.items()}
    return found("test", START, parameters, [MODEL, OTHER_MODEL] if both_models else [MODEL], founders)


class Rig:
    def __init__(
        self,
        relays: int = 6,
        hosts: int = 8,
        both_models: bool = False,
        started: Iterable[str] = (),
        shared_operators: bool = False,
        owners: tuple[tuple[str, str], ...] = (),
        **parameters,
    ) -> None:
        self.genesis = genesis_of(
            relays, hosts, Parameters(**parameters), both_models, shared_operators, owners
        )
        self.operators = founding_operators(names("h", hosts), shared_operators, owners)
        self.book = Book(self.genesis)
        self.roster = self.book.roster
        self.follower = Roster(self.genesis, genesis_image(self.genesis))
        self.time = START
        self.verdicts: list[Verdict] = []
        self.present = names("r", relays) + names("h", hosts)
        """The nodes that renew in `next_epoch`."""
        self.name_of = {key(name).id: name for name in self.present}
        self.present = list(started) or self.present
        self.block(*map(self.renewal, self.present))

    def signed(self, name: str, body: Body) -> bytes:
        return encode_transaction(self.roster.network, key(name), body)

    def renewal(self, name: str) -> bytes:
        return self.signed(name, Renew(self.time, digest(b"sealing", name.encode(), u64(self.time))))

    def joining(self, name: str, **stated) -> bytes:
        self.name_of[key(name).id] = name
        return self.signed(name, Join(self.time, b"k" * 32, application(name, **stated)))

    def invitation(self, inviter: str, invitee: str, quota: int = 0) -> bytes:
        return self.signed(inviter, Invite(key(invitee).id, quota))

    def doors(self, host: str) -> list[str]:
        return [self.name_of[door.id] for door in self.roster.doors(self.node(host))]

    def calling(self, host: str, door: str = "") -> bytes:
        """A call, by the host's first door unless another is named."""
        return self.signed(door or self.doors(host)[0], Call(self.time, (self.node(host).number,)))

    def calls(self, *hosts: str) -> list[bytes]:
        """A call by two doors of each."""
        return [self.calling(host, door) for host in hosts for door in self.doors(host)[:2]]

    def answer(self, host: str) -> bytes:
        return self.signed(host, Renew(self.time, self.node(host).sealing_key))

    def lose(self, *hosts: str) -> None:
        """They die, are called, and don't answer."""
        self.present = [name for name in self.present if name not in hosts]
        self.block(*self.calls(*hosts))
        for _ in range(5):
            self.block()
        self.answer_calls()

    def answer_calls(self) -> None:
        """Blocks follow until no call is open."""
        while called := [self.name_of[host.id] for host in self.roster.hosts() if host.called]:
            self.block(*(self.answer(name) for name in called if name in self.present))

    def leave(self, *leavers: str) -> Plan:
        self.present = [name for name in self.present if name not in leavers]
        return self.block(*(self.signed(name, Leave(self.time)) for name in leavers))

    def lack(self, hosts: Iterable[str], *models: str) -> Plan:
        """These hosts say that they lack just these models."""
        self.block(seconds=15)
        return self.block(*(self.signed(name, Abstain(self.time, models)) for name in hosts))

    def decree(self, order: Order, voters: Iterable[str] | None = None) -> Plan:
        founders = voters or [self.name_of[founder.id] for founder in self.genesis.founders]
        return self.block(*(self.signed(name, Decree(self.time, order)) for name in founders))

    def block(self, *transactions: bytes, seconds: float = 2, reveal: bytes = b"reveal") -> Plan:
        """The leader names every overdue node, and each relay on trial that is not present."""
        self.time += round(seconds * 1000)
        stopped = (relay for relay in self.book.on_trial() if self.name_of[relay] not in self.present)
        gone = (*self.book.overdue(self.time), *stopped)
        return self.apply(self.book.plan(transactions, self.time, key("r0").id, reveal, gone))

    def apply(self, plan: Plan) -> Plan:
        sent = DELTAS.encode(shorten(plan.changes, self.roster))
        assert expand(DELTAS.decode(sent), self.roster) == plan.changes
        self.book.apply(plan)
        self.follower.apply(plan.changes)
        self.verdicts += [change.verdict for change in plan.changes if isinstance(change, Judged)]
        return plan

    def next_epoch(self, count: int = 1) -> None:
        for _ in range(count):
            before = self.roster.epoch.number
            self.block(seconds=self.roster.parameters.epoch_seconds)
            assert self.roster.epoch.number == before + 1
            self.block(*map(self.renewal, self.present), seconds=0.001)

    def node(self, name: str) -> Node:
        return self.roster.nodes[key(name).id]

    def listed(self, name: str) -> bool:
        return key(name).id in self.roster.nodes

    def standing(self, name: str) -> Standing:
        return self.node(name).standing

    def jury(self, host: str) -> Jury:
        return jury(self.roster, self.roster.epoch.number, self.node(host))

    def jurors(self, host: str) -> list[str]:
        return [self.name_of[juror.id] for juror in self.jury(host).jurors]

    def findings(self, host: str, opinion: Opinion, jurors: Iterable[str], case: bytes = CASE) -> list[bytes]:
        if opinion is Opinion.ADMIT and self.listed(host):
            case = admission_case(self.node(host).model)
        finding = Finding(self.roster.epoch.number, key(host).id, case, opinion)
        return [self.signed(juror, finding) for juror in jurors]

    def rule(self, host: str, opinion: Opinion) -> Plan:
        """A bare quorum of the host's jury gives one opinion."""
        return self.block(*self.findings(host, opinion, self.jurors(host)[: self.jury(host).quorum]))
