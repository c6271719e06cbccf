"""Each of the ledger's safety rules, broken from outside, to show that the simulator notices."""

import dataclasses
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, ExitStack
from typing import Any
from unittest.mock import patch

from msgspec.structs import replace

from hearthnet.ledger import jury
from hearthnet.ledger.consensus import branches, pieces, replica, witnesses
from hearthnet.ledger.consensus.answers import Answers
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.floor import Floor
from hearthnet.ledger.consensus.journal import Journal
from hearthnet.ledger.consensus.member import Member
from hearthnet.ledger.consensus.outcasts import Outcasts
from hearthnet.ledger.consensus.pulse import Pulse
from hearthnet.ledger.consensus.restart import Roll
from hearthnet.ledger.consensus.seat import SeatState
from hearthnet.ledger.consensus.simplex import Simplex
from hearthnet.ledger.follow import checkpoints, committee, disk, follower, history
from hearthnet.ledger.follow.blocks import Certificate, Commit, Head, Kind, Recovery
from hearthnet.ledger.follow.committee import Committee
from hearthnet.ledger.follow.lease import Lease
from hearthnet.ledger.follow.messages import Present, Proposal, Verdicts
from hearthnet.ledger.follow.witness import Witness
from hearthnet.ledger.records import Genesis
from hearthnet.ledger.roster import Roster, judging
from hearthnet.ledger.state import calls, membership, pools, usual, votes
from hearthnet.ledger.state.book import Book, Plan, Priority
from hearthnet.ledger.state.draft import Draft
from hearthnet.net.store import Store
from hearthnet.relay.reporter import Reporter

Mutation = Callable[[], AbstractContextManager[Any]]


@dataclasses.dataclass(frozen=True)
class Mutant:
    story: str
    """The one that can show it."""
    apply: Mutation


def _wrap(owner: object, name: str, wrapper: Callable[..., object]) -> AbstractContextManager[Any]:
    """Patch a method with `wrapper`, which gets the original as its first argument."""
    original = getattr(owner, name)
    return patch.object(owner, name, lambda *args, **named: wrapper(original, *args, **named))


def _together(*patches: AbstractContextManager[Any]) -> ExitStack:
    stack = ExitStack()
    for each in patches:
        stack.enter_context(each)
    return stack


def _simple_majority(original: Callable[..., None], voters: Committee, *args: object) -> None:
    original(voters, *args)
    voters.quorum = len(voters.keys) // 2 + 1


def _hear_again(original: Callable[..., None], member: Member, seat: int, proposal: Proposal) -> None:
    member._heard.clear()
    member._assemblies.pop(proposal.view, None)
    if proposal.parcel:
        member.core._proposed.pop(proposal.view, None)
        member.core._cast.pop((proposal.view, Kind.NOTARIZE), None)
    original(member, seat, proposal)


def _vote_at_once(original: Callable[..., None], member: Member, seat: int, proposal: Proposal) -> None:
    if proposal.parcel:
        member.core.on_proposal(proposal.view, proposal.grounds, proposal.parcel.head.digest())
    original(member, seat, proposal)


def _finalize_anyway(core: Simplex, notarization: Certificate) -> None:
    """It hides the earlier vote from the core's own assertion, so that the referee must notice."""
    with patch.object(core, "has_voted", lambda *_: False):
        core._vote(notarization.view, Kind.FINALIZE, notarization.head)


def _always_fresh(member: Member) -> None:
    member._disperse(member._code.parcels(member._fresh_block(), member.core.seat))


def _any_grounds(
    core: Simplex, view: int, grounds: Sequence[Certificate], fresh: bytes | None
) -> tuple[bytes | None, int]:
    return fresh, view


def _send_first(member: Member, batch: dict[bytes, bytes | None], durable: Callable[[], object]) -> None:
    member._unsynced += 1
    member._store.write(batch)
    member._runtime.call_later(0, durable)


def _ignore_certificates(original: Callable[..., None], member: Member, seat: int, answer: Present) -> None:
    original(member, seat, replace(answer, certificates=(), height=0))


def _count_any_answer(original: Callable[..., None], relay: replica.Replica, *args: Any) -> None:
    sender, message, link = args
    original(relay, sender, replace(message, height=0) if isinstance(message, Present) else message, link)


def _trust_page(original: Callable[..., None], log: history.History, page: Verdicts) -> None:
    with patch.object(history, "extend_verdict_chain", lambda *_: log._gap_chain):
        original(log, page)


def _forget_votes(original: Callable[..., bool], chain: Chain, *args: object) -> bool:
    if taken := original(chain, *args):
        chain._store.write(disk.JOURNAL.erasure(chain._store, chain.head.height + 2))
    return taken


def _empty_journal(original: Callable[..., None], journal: Journal, *args: object) -> None:
    original(journal, *args)
    journal.entries = []


def _forfeit_all(
    original: Callable[..., None], floor: Floor, recovery: Recovery | None, *rest: object
) -> None:
    original(floor, recovery and replace(recovery, forfeits=2**32), *rest)


def _if_waived(original: Callable[..., bool], asker: witnesses.Witnesses) -> bool:
    return original(asker) or bool(asker._in_force() and not asker._overtaken())


def _trust_higher(original: Callable[..., bool], chain: Chain, head: Head) -> bool:
    return head.height > chain.head.height or original(chain, head)


def _trust_if_higher(genesis: Genesis, store: Store, data: bytes) -> None:
    if checkpoints.read(genesis, data)[0].height > checkpoints.load(genesis, store)[0].height:
        store.write({disk.CHECKPOINT: data})


def _expire_unrenewed(original: Callable[..., Plan], book: Book, gone: Sequence[bytes], time: int) -> Plan:
    accounts, epoch = book._tables.accounts, book.roster.epoch.number
    late = [relay.id for relay in book.roster.relays() if accounts[relay.id].seen < epoch]
    return original(book, sorted({*gone, *late}), time)


def _one_priority(
    original: Callable[..., Priority | None], book: Book, transaction: bytes
) -> Priority | None:
    return None if original(book, transaction) is None else Priority.ROUTINE


def _trust_disk(original: Callable[..., object], log: history.History, after: int, last: int) -> object:
    with patch.object(log, "_gap", 0):
        return original(log, after, last)


def _after_parent(original: Callable[..., bool], member: Member, head: Head) -> bool:
    return not head.ahead and original(member, head)


def _keep_anchor(original: Callable[..., None], lease: Lease, head: Head, arrival: float) -> None:
    lease._head_time = max(lease._head_time, head.date / 1000)
    original(lease, head, arrival)


def _seat_while_closed(original: Callable[..., object], *arguments: object) -> object:
    with patch.object(Roster, "closed", False):
        return original(*arguments)


def _drops_at_a_quorum(original: Callable[..., jury.Jury], *arguments: Any) -> jury.Jury:
    drawn = original(*arguments)
    return dataclasses.replace(drawn, bar=drawn.quorum)


IN_OUTAGES: dict[str, Mutation] = {
    "never close": lambda: patch.object(Roster, "needed", 0),
    "ignore calls": lambda: patch.object(calls, "open_call", lambda *_, **__: None),
    "ignore answers": lambda: patch.object(membership, "_answers", lambda *_: False),
    "usual is the last epoch's": lambda: patch.object(usual, "SPANS", (1, 1, 1)),
    "the missing don't count against a drop": lambda: _wrap(Draft, "jury", _drops_at_a_quorum),
    "no silent seats": lambda: patch.object(jury, "seated", judging),
}

_IN_STORMS: dict[str, Mutation] = {
    "simple-majority": lambda: _wrap(Committee, "__init__", _simple_majority),
    "notarize-twice": lambda: _wrap(Member, "_on_proposal", _hear_again),
    "finalize-after-nullify": lambda: patch.object(Simplex, "_finalize", _finalize_anyway),
    "skip-notarized-view": lambda: _together(
        patch.object(Member, "_propose", _always_fresh), patch.object(Simplex, "_proposable", _any_grounds)
    ),
    "any-block-time": lambda: patch.object(Member, "_timely", lambda member, head: True),
    "send-before-sync": lambda: patch.object(Member, "_persist_then", _send_first),
    "forget-journal": lambda: patch.object(Simplex, "restore", lambda core, journal: None),
    "vote-while-rejoining": lambda: patch.object(SeatState, "may_vote", lambda *_: True),
    "roll-of-bare-quorum": lambda: patch.object(Roll, "_needed", lambda roll, *_: roll._quorum),
    "roll-without-catching-up": lambda: _together(
        _wrap(Member, "on_present", _ignore_certificates),
        _wrap(replica.Replica, "_from_relay", _count_any_answer),
    ),
    "relay-skips-proofs": lambda: patch.object(replica, "check_proof", lambda *_: None),
    "unchecked-effects": lambda: patch.object(Commit, "intact", True),
    "follower-skips-proofs": lambda: patch.object(follower, "check_proof", lambda *_: None),
    "unchained-verdicts": lambda: _wrap(history.History, "on_verdicts", _trust_page),
    "lease-from-arrival": lambda: patch.object(
        Lease, "age", lambda lease: lease._runtime.now() - lease._arrival
    ),
    "lease-by-wall-clock": lambda: patch.object(
        Lease, "age", lambda lease: lease._runtime.wall() - lease._head_time
    ),
    "trust-stored-verdicts": lambda: _wrap(history.History, "_page", _trust_disk),
}

MUTANTS = {name: Mutant("storm", mutation) for name, mutation in _IN_STORMS.items()} | {
    "expire-the-heard": Mutant(
        "absence", lambda: patch.object(Member, "_silent", lambda _, relays: list(relays))
    ),
    "leave-below-the-floor": Mutant(
        "absence", lambda: patch.object(membership, "_expirable_relays", lambda _: 99)
    ),
    "vote-on-a-full-disk": Mutant("absence", lambda: patch.object(Pulse, "disk_stuck", False)),
    "unchecked-pieces": Mutant("sabotage", lambda: patch.object(pieces, "climb", lambda *_: b"")),
    "pieces-name-no-place": Mutant("sabotage", lambda: patch.object(pieces, "u64", lambda _: b"")),
    "pieces-of-any-size": Mutant(
        "sabotage", lambda: patch.object(pieces.Assembly, "_has_size", lambda *_: True)
    ),
    "vote-on-the-head-alone": Mutant("sabotage", lambda: _wrap(Member, "_on_proposal", _vote_at_once)),
    "no-floor": Mutant("growth", lambda: patch.object(Floor, "rise", lambda *_, **__: None)),
    "lost-disks-vouch": Mutant("restores", lambda: patch.object(Roll, "_remembers", lambda _: True)),
    "upgrade-voids-votes": Mutant("restores", lambda: _wrap(Journal, "__init__", _empty_journal)),
    "votes-lie-only-in-the-store": Mutant("ruins", lambda: patch.object(Floor, "bind", lambda *_: {})),
    "resume-unwitnessed": Mutant(
        "rollbacks", lambda: patch.object(witnesses.Witnesses, "allow_resuming", lambda _: True)
    ),
    "two-fifths-are-enough": Mutant(
        "rollbacks", lambda: _wrap(witnesses.Witnesses, "_lacking", lambda original, *a: original(*a) > 1)
    ),
    "waivers-need-no-witness": Mutant(
        "replays", lambda: _wrap(witnesses.Witnesses, "allow_resuming", _if_waived)
    ),
    "empty-stores-count": Mutant("replays", lambda: patch.object(Witness, "is_blank", False)),
    "branches-go-on": Mutant("partings", lambda: patch.object(branches, "contradicts", lambda *_: False)),
    "higher-blocks-may-be-ours": Mutant("partings", lambda: _wrap(branches, "_may_be_ours", _trust_higher)),
    "outcasts-are-not-told": Mutant("partings", lambda: patch.object(Outcasts, "next", lambda _: None)),
    "recovery-loses-verdicts": Mutant("stragglers", lambda: _wrap(Floor, "give_way", _forfeit_all)),
    "higher-chain-wins": Mutant("growth", lambda: patch.object(checkpoints, "trust", _trust_if_higher)),
    "recovery-expires-the-living": Mutant(
        "recovery", lambda: _wrap(Book, "plan_recovery", _expire_unrenewed)
    ),
    "recovery-forgets-votes": Mutant("recovery", lambda: _wrap(Chain, "take_up", _forget_votes)),
    "recovery-never-lapses": Mutant("recovery", lambda: patch.object(Recovery, "covers", lambda *_: True)),
    "time-is-the-date": Mutant("clocks", lambda: _wrap(Member, "_timely", _after_parent)),
    "anchor-outlives-a-jump": Mutant("clocks", lambda: _wrap(Lease, "on_head", _keep_anchor)),
    "one-queue": Mutant("flood", lambda: _wrap(Book, "priority", _one_priority)),
    "doors-never-call": Mutant("calls", lambda: patch.object(Reporter, "_call", lambda *_: None)),
    "withdraw-the-heard": Mutant("calls", lambda: patch.object(Answers, "is_silent", lambda *_: True)),
    "one-door-is-enough": Mutant("life", lambda: patch.object(calls, "LONG_MS", calls.SHORT_MS)),
    "newcomers-reopen": Mutant("life", lambda: _wrap(pools, "candidates", _seat_while_closed)),
    "any-guest-keeps-a-seat": Mutant("life", lambda: patch.object(usual, "attendance", lambda *_: 1)),
    "founders-never-go": Mutant("life", lambda: patch.object(votes, "review", lambda _: None)),
    "founders-go-in-a-day": Mutant("life", lambda: patch.object(votes, "AWAY_SECONDS", 86_400)),
    "first-founders-recover": Mutant(
        "succession", lambda: patch.object(committee, "founders_digest", lambda _: b"")
    ),
}
MUTANTS |= {name: Mutant("hosts", mutation) for name, mutation in IN_OUTAGES.items()}
