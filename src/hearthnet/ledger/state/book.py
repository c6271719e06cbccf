"""The ledger's state machine: what a block of transactions does.

Invariants:
- `plan` changes nothing, and depends only on the state and its arguments. Two books with equal dumps
  make equal plans, however they got there.
- No transaction makes a block invalid. One that is malformed, forged, replayed or pointless is skipped.
- A plan's cost follows its transactions, not the roster, but for a decree and an epoch's `Survey`.
"""

from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from enum import IntEnum
from typing import Any

from msgspec.structs import astuple, replace

from hearthnet.ledger.records import Genesis, Node, Standing
from hearthnet.ledger.roster import IMAGE, Change, Judged, Listed, Rekeyed, RosterImage
from hearthnet.ledger.state import (
    ageing,
    calls,
    committee,
    court,
    epochs,
    gates,
    invitations,
    long_halts,
    membership,
    pools,
    rerun,
    slots,
    stalls,
    switch,
    upgrade,
    usual,
    votes,
)
from hearthnet.ledger.state import transactions as tx
from hearthnet.ledger.state.draft import Draft, Index, Registers, Tables, Writes, in_order
from hearthnet.ledger.state.founding import blank_roster, first_state
from hearthnet.net.runtime import PeerError
from hearthnet.net.wire import Codec, Record


class _Dump(Record, tag=1):
    """The tag is the format's version."""

    tables: Tables
    registers: Registers


_DUMP: Codec[_Dump] = Codec(_Dump)
_HANDLERS: dict[type, Callable[[Draft, bytes, Any], None]] = {
    tx.Join: membership.join,
    tx.Renew: membership.renew,
    tx.Leave: membership.leave,
    tx.Invite: membership.invite,
    tx.Offer: membership.invite,
    tx.Redeem: invitations.redeem,
    tx.Revoke: membership.revoke,
    tx.Decree: votes.cast,
    tx.Retract: votes.retract,
    tx.Finding: court.hear,
    tx.Dispute: court.hear_dispute,
    tx.Call: calls.call,
    tx.Abstain: pools.abstain,
    tx.OnlyJudge: pools.abstain,
    tx.Vouch: ageing.vouch,
    tx.Wishes: slots.hear,
    tx.AddKey: gates.add_key,
    tx.Prepared: switch.hear,
}


class Priority(IntEnum):
    """A block takes transactions in this order, so that no flood of joins holds up a verdict."""

    URGENT = 0
    """Findings, calls and decrees. Only jurors, relays and founders can make one that has an effect."""
    ROUTINE = 1
    RATIONED = 2
    """The join of an uninvited newcomer."""


@dataclass(frozen=True)
class Plan:
    """Valid only for the state that it was made on."""

    changes: tuple[Change, ...]
    writes: Writes
    used: tuple[bytes, ...] = ()
    """The transactions that had an effect. A plan of these alone is the same plan."""
    gone: tuple[bytes, ...] = ()
    """The hosts that it withdraws for not answering, the relays that it expires, and any for which
    it puts off a switch of release."""


class Book:
    def __init__(self, genesis: Genesis, blank: bool = False) -> None:
        """A `blank` one awaits `begin` or `restore`. With 3,300 founders, `begin` takes 0.5 s."""
        self._genesis = genesis
        self.roster = blank_roster(genesis)
        if not blank:
            self.begin()

    def begin(self) -> None:
        """Take the state that the genesis gives."""
        image, tables, registers = first_state(self._genesis)
        self.roster.restore(image)
        self._tables, self._registers = Tables(*map(dict, astuple(tables))), registers
        self._built: Index | None = None

    def priority(self, transaction: bytes) -> Priority | None:
        """None if it would have no effect now. A join that only waits for its ration would have one."""
        draft = self._draft(self._registers.time)
        draft.register(uninvited_joins=0)
        if (body := self._execute(draft, transaction)) is None:
            return None
        if isinstance(body, tx.Finding | tx.Dispute | tx.Call | tx.Decree | tx.Retract):
            return Priority.URGENT
        return Priority.RATIONED if draft.registers.uninvited_joins else Priority.ROUTINE

    def ration(self, time: int) -> int:
        """How many uninvited newcomers a block of this time can let in."""
        return max(0, membership.ration(self._draft(time)) - self._registers.uninvited_joins)

    def overdue(self, time: int) -> tuple[bytes, ...]:
        """The hosts that a block of this time may withdraw, and the relays that it may expire."""
        draft = self._draft(time)
        return tuple(node.id for node in calls.overdue(draft) + membership.overdue_relays(draft))

    def on_trial(self) -> tuple[bytes, ...]:
        """The new relays that a block may expire too, so that no quorum comes to need one that stopped."""
        return tuple(relay.id for relay in membership.relays_on_trial(self._draft(self._registers.time)))

    def record(self, node: bytes) -> Node | None:
        """Listed or away."""
        return next(iter(self._known([node])), None)

    @property
    def after_long_halt(self) -> int:
        return self._registers.after_long_halt

    def member_hosts(self) -> int:
        """How many are not dropped, listed or away. It walks every account."""
        return sum(map(long_halts.can_testify, self._known(self._tables.accounts)))

    def has_member(self, node: bytes) -> bool:
        record = self.record(node)
        return record is not None and record.member

    def may_invite(self, node: bytes) -> bool:
        account = self._tables.accounts.get(node)
        return account is not None and account.quota > 0

    def lapse(self, node: bytes, invitation: bytes) -> invitations.Lapse:
        found = invitations.invitation_for(node, self.roster.network, invitation)
        return (
            invitations.lapse(self._draft(self._registers.time), found) if found else invitations.Lapse.NONE
        )

    def bars(self, node: bytes, operator: bytes | None) -> bool:
        """Whether this node has been dropped, or is new and would be turned away for its operator."""
        if record := self.record(node):
            return record.standing is Standing.DROPPED
        return operator is not None and operator in self._tables.barred

    def open_calls(self) -> dict[bytes, int]:
        """When each called host was called."""
        return {self.roster.numbered[number].id: call.time for number, call in self._tables.calls.items()}

    def answers(self, transaction: bytes) -> bool:
        """Whether it would end a call."""
        self._execute(draft := self._draft(self._registers.time), transaction)
        return None in draft.calls.written().values()

    def wants_reveal(self, leader: bytes) -> bool:
        """Only a leader's first reveal of an epoch counts. `plan` ignores later ones."""
        return leader not in self._tables.reveals

    def plan(
        self,
        transactions: Iterable[bytes],
        time: int,
        leader: bytes,
        reveal: bytes,
        gone: Collection[bytes] = (),
        halted: bool = False,
    ) -> Plan:
        """`reveal` is the leader's signature on `epochs.reveal_statement`, which the caller has verified.

        A node goes only if it is due to and `gone` names it, so voters can object for those they hear.
        `halted` says that over a lease has passed since the last block.
        """
        draft = self._draft(time)
        upgrade.start(draft, self._genesis)
        if self._genesis.time < self._registers.time <= time - 1000 * votes.AWAY_SECONDS:
            draft.register(after_long_halt=draft.epoch + 1)
        if self.wants_reveal(leader):
            draft.reveals[leader] = reveal
        used = tuple(each for each in transactions if self._execute(draft, each))
        silent = calls.end_block(draft, set(gone))
        silent += membership.expire_relays(draft, set(gone)) if gone else []
        turns = time >= draft.roster.epoch.start + draft.epoch_ms
        long_halts.review(draft, all_counted=turns and not (halted or draft.roster.closed))
        if turns:
            silent += switch.if_ready(draft, set(gone))
            epochs.turn(draft)
        else:
            slots.deal(draft)
            membership.sweep(draft, min(draft.roster.epochs))
            if draft.registers.relays is not self._registers.relays:
                epochs.vacate_seats(draft)
        usual.raise_peaks(draft)
        return self._finish(draft, used, tuple(node.id for node in silent), halted)

    def plan_recovery(self, gone: Collection[bytes], time: int) -> Plan:
        """Unlist the relays that the founders declare gone, accept the rest as all, and begin an epoch."""
        draft = self._draft(time)
        upgrade.start(draft, self._genesis)
        membership.unlist_relays(draft, [relay for relay in draft.relays() if relay.id in gone])
        usual.shrink(draft, relays=len(draft.registers.relays))
        committee.count_colluders(draft)
        membership.excuse(draft)
        epochs.turn(draft, recovered=True)
        return self._finish(draft, (), tuple(gone), halted=True)

    def refit(self, plan: Plan, changes: tuple[Change, ...], time: int) -> Plan:
        """Today's plan of a stored block, with the changes that an earlier release made of it."""
        draft = self._draft(time)
        for change in changes:
            draft.emit(change)
        draft.redo(plan.writes)
        rerun.fit(draft, self.roster)
        return Plan(changes, draft.writes())

    def apply(self, plan: Plan) -> None:
        if (index := self._built) is None:
            self._write(plan)
            return
        names = set(plan.writes.accounts)
        for change in plan.changes:
            if isinstance(change, Listed):
                names.add(change.node.id)
            elif isinstance(change, Judged):
                names.add(change.verdict.host)
            elif isinstance(change, Rekeyed) and change.number in self.roster.numbered:
                names.add(self.roster.numbered[change.number].id)
        for node in self._known(names):
            index.remove(node)
            index.fleets[node.operator].discard(node.id)
            if not index.fleets[node.operator]:
                del index.fleets[node.operator]
        self._write(plan)
        index.juries.clear()
        self._add_to_index(index, names)

    def dump(self) -> tuple[bytes, bytes]:
        """The roster, and the rest."""
        tables = Tables(*map(in_order, astuple(self._tables)))
        return IMAGE.encode(self.roster.image()), _DUMP.encode(_Dump(tables, self._registers))

    def restore(self, roster: bytes, rest: bytes) -> None:
        """Take over a dump whose digests the caller has checked. Raises PeerError if it is none."""
        image, dump = IMAGE.decode(roster), _DUMP.decode(rest)
        if not image.epochs:
            raise PeerError("a dump without an epoch")
        self.roster.restore(image)
        self._tables, self._registers = replace(dump.tables, reports={}, peaks={}), dump.registers
        self._built = None

    @property
    def _index(self) -> Index:
        """Built when it is first needed, since keeping it up would be most of a restart's replay."""
        if self._built is None:
            self._built = Index()
            self._add_to_index(self._built, self._tables.accounts)
        return self._built

    def _write(self, plan: Plan) -> None:
        self.roster.apply(plan.changes)
        self._registers = plan.writes.apply(self._tables, self._registers)

    def _add_to_index(self, index: Index, names: Iterable[bytes]) -> None:
        for node in self._known(names):
            index.add(node, self._tables.accounts[node.id])
            index.fleets[node.operator].add(node.id)

    def _known(self, names: Iterable[bytes]) -> list[Node]:
        accounts = self._tables.accounts
        return [accounts[name].absent or self.roster.nodes[name] for name in names if name in accounts]

    def _draft(self, time: int) -> Draft:
        return Draft(self.roster, self._tables, self._registers, time, self._index)

    def _finish(self, draft: Draft, used: tuple[bytes, ...], gone: tuple[bytes, ...], halted: bool) -> Plan:
        if halted:
            stalls.call_sample(draft)
        stalls.assess(draft)
        pools.seat_newcomers(draft)
        draft.register(time=draft.time)
        roster = draft.roster
        assert 0 <= roster.present <= min(len(roster.pooled), roster.members), "only members judge"
        assert all(count <= roster.present for count in roster.abstaining.values())
        assert len(draft.registers.relays) == len(roster.relay_numbers)
        assert roster.epoch.committee and roster.models.keys() <= roster.epoch.jurors.keys()
        return Plan(tuple(draft.changes), draft.writes(), used, gone)

    def _execute(self, draft: Draft, data: bytes) -> tx.Body | None:
        """The transaction's body, if it had an effect."""
        transaction = tx.well_formed(data)
        if not (transaction and type(transaction.body) in _HANDLERS):
            return None
        if not transaction.authentic(self.roster.network):
            return None
        before, registers, body = draft.edits(), draft.registers, transaction.body
        _HANDLERS[type(body)](draft, transaction.signer, body)
        if draft.edits() > before:
            return body
        assert draft.registers is registers, "a transaction that the block leaves out has changed nothing"
        return None


def genesis_image(genesis: Genesis) -> RosterImage:
    return first_state(genesis)[0]
