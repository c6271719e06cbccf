"""Counting the founders' votes, and keeping track of who may cast one.

Invariants:
- A decree carries with over half of the founders seen in the last four weeks. A founder is seen when it
  votes, and when a node that it runs renews its presence.
- Only a vote carries a decree. One that has a majority because others have gone waits for a repeated vote.
- Open votes are on the roster, and all of them are those of founders who count.
- A vote can be withdrawn, and lapses in four weeks. So no one completes what the rest no longer want.
"""

from collections.abc import Callable

from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.ledger.founders import Aye
from hearthnet.ledger.roster import Carried, Voted
from hearthnet.ledger.state import decrees, membership
from hearthnet.ledger.state.draft import Ballot, Draft
from hearthnet.ledger.state.transactions import (
    Decree,
    Expel,
    Order,
    Restrict,
    RetireModel,
    Retract,
    UpgradeTo,
)
from hearthnet.net.wire import encode

AWAY_SECONDS = decrees.VOTE_SECONDS
# A founder's oldest vote lapses when it casts one more than this.
MAX_OPEN_VOTES = 8
# Every vote reaches every gateway, so a founder gets a burst of them and then one at this interval.
VOTE_BURST = 32
VOTE_INTERVAL_MS = 5000


def order_digest(order: Order) -> bytes:
    return digest(b"order", encode(order))


def cast(draft: Draft, signer: bytes, decree: Decree) -> None:
    if (voter := draft.roster.founders.operator_of(signer)) is None:
        return
    ballot = draft.ballots.get(voter, Ballot())
    in_credit = ballot.busy_until - draft.time < VOTE_BURST * VOTE_INTERVAL_MS
    if not in_credit or not membership.timely(draft, decree.time, ballot.stamp):
        return
    if not decrees.applies(draft, order := decrees.canonical(draft, decree.order)):
        return
    busy_until = max(ballot.busy_until, draft.time) + VOTE_INTERVAL_MS
    draft.ballots[voter] = Ballot(decree.time, seen=draft.epoch, busy_until=busy_until)
    draft.restate_founders(away=set(draft.roster.founders.amendments.away) - {voter})
    _drop_lapsed(draft)
    aye = _aye(draft, order)
    others = tuple(each for each in draft.roster.ayes.get(voter, ()) if each.order != aye.order)
    draft.emit(Voted(voter, (*others, aye)[-MAX_OPEN_VOTES:], order_digest(decree.order)))
    if len(draft.roster.voters_for(aye.order)) >= draft.roster.founders.threshold:
        draft.emit(Carried(aye.order))
        decrees.enact(draft, order)
        if isinstance(order, UpgradeTo):
            drop_upgrades(draft)


def drop_upgrades(draft: Draft) -> None:
    """Call this when the release that is waiting changes. Open votes were to replace or cancel that one."""
    _keep(draft, lambda aye: not aye.words.startswith(decrees.UPGRADE_WORDS))


def retract(draft: Draft, signer: bytes, body: Retract) -> None:
    """It needs no ration of its own, since it has an effect only after a vote."""
    voter = draft.roster.founders.operator_of(signer)
    if voter is None or not draft.roster.ayes.get(voter):
        return
    if membership.timely(draft, body.time, (ballot := draft.ballots[voter]).stamp):
        draft.ballots[voter] = replace(ballot, stamp=body.time)
        draft.emit(Voted(voter, ()))


def review(draft: Draft) -> None:
    """At an epoch's end, drop old votes and find who is away. That goes by epochs, which no halt spends."""
    _drop_lapsed(draft, epoch_ends=True)
    last_stale = draft.epoch - draft.epochs_in(AWAY_SECONDS)
    if last_stale < 0:
        return
    seen = {voter for voter, ballot in draft.ballots.flattened().items() if ballot.seen > last_stale}
    everyone = draft.roster.founders.everyone
    nodes = (node for founder in everyone - seen for node in draft.run_by(founder))
    seen.update(node.operator for node in nodes if draft.accounts[node.id].seen > last_stale)
    # If none has been seen, the last who were keep their say, so that a halted ledger can still be recovered.
    if not everyone.isdisjoint(seen):
        draft.restate_founders(away=everyone - seen)


def _drop_lapsed(draft: Draft, epoch_ends: bool = False) -> None:
    """A halt counts too, since no one can withdraw a vote during it."""
    last_stale = draft.epoch - draft.epochs_in(decrees.VOTE_SECONDS)
    oldest = draft.time - 1000 * decrees.VOTE_SECONDS - draft.epoch_ms

    def is_open(aye: Aye) -> bool:
        return not ((epoch_ends and aye.epoch <= last_stale) or 0 < aye.time < oldest)

    _keep(draft, is_open)


def _keep(draft: Draft, is_open: Callable[[Aye], bool]) -> None:
    for voter, ayes in sorted(draft.roster.ayes.items()):
        fresh = tuple(filter(is_open, ayes))
        if fresh != ayes:
            draft.emit(Voted(voter, fresh))


def publish_earlier(draft: Draft) -> None:
    """Move to the roster the open votes of releases that kept only their digests."""
    ballots = {voter: ballot for voter, ballot in sorted(draft.ballots.items()) if ballot.orders}
    if not ballots:
        return
    guesses: list[Order] = [Restrict(True), Restrict(False), *map(RetireModel, draft.roster.models)]
    guesses += [Expel(node.id) for node, _ in draft.census()]
    known = {order_digest(order): _aye(draft, decrees.canonical(draft, order)) for order in guesses}
    for voter, ballot in ballots.items():
        ayes = (known.get(name) or Aye(name, "", draft.epoch, draft.time) for name in ballot.orders)
        draft.emit(Voted(voter, tuple(dict.fromkeys(ayes))))
        draft.ballots[voter] = replace(ballot, orders=(), seen=draft.epoch)


def _aye(draft: Draft, order: Order) -> Aye:
    return Aye(order_digest(order), decrees.words(order), draft.epoch, draft.time)
