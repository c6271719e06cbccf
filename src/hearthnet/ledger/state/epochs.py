"""The turn of an epoch: a new seed, committee and pool of jurors.

Invariants:
- The candidates for epoch e + 1 are frozen when e begins. Its seed comes from the signatures that e's
  leaders reveal afterwards, so no one can join, or choose a key, to suit it.
- A reveal is the one valid signature of its key on the epoch number. All a leader can do is withhold it.
- Where every candidate gets a seat anyway there is no lot to protect, so newcomers need not wait. Nor do they
  where they outnumber the candidates, who would be too few to serve.
- The committee is never empty.
"""

from hearthnet.crypto.hashing import digest, u64
from hearthnet.ledger.records import Epoch
from hearthnet.ledger.roster import EpochSet, judging, serving
from hearthnet.ledger.seating import seat_holders
from hearthnet.ledger.state import ageing, committee, court, membership, moves, pools, trees, usual, votes
from hearthnet.ledger.state.draft import Draft, Hosts
from hearthnet.ledger.state.survey import Survey

# An answer can be judged for two more epochs, and long enough for its retries when epochs are short.
OPEN_SECONDS = 180


def reveal_statement(network: bytes, epoch: int) -> bytes:
    """What a leader of epoch number `epoch` signs with its voting key."""
    return digest(b"reveal", network, u64(epoch))


def vacate_seats(draft: Draft) -> None:
    """Once over a sixth of the committee has left the roster, give up those seats.

    Otherwise a third leaving in good order would halt the ledger. Ending the epoch early would do too, but
    would let those who leave pick its seed.
    """
    if 0 < 6 * len(seat_holders(draft.roster)) < 5 * len(draft.roster.epoch.committee):
        committee.reseat(draft)


def turn(draft: Draft, recovered: bool = False) -> None:
    survey = Survey(draft, membership.last_stale(draft))
    hosts = [(host, account) for host, account in survey.others() if not account.absent]
    overdue = [n for n, each in hosts if each.withdrawn is None and membership.is_overdue(draft, each)]
    membership.withdraw(draft, overdue)
    members = {host.id for host, _ in hosts if host.member and serving(host)}
    usual.note_crowd(draft, survey.steady | {host.number: each for host, each in hosts if judging(host)})
    usual.follow(draft, len(survey.steady) + len(members.difference(host.id for host in overdue)))
    before, leaders = draft.roster.epoch, sorted(draft.reveals)
    seed = digest(b"seed", before.seed, *(draft.reveals.pop(leader) for leader in leaders))
    number = draft.epoch + 1
    oldest = max(0, number - draft.epochs_in(OPEN_SECONDS, at_least=2))
    votes.review(draft)
    trees.end_grace(draft, number)
    ageing.close_epoch(draft, hosts)
    court.close_epoch(draft, hosts, oldest)
    draw_lots(draft, hosts, seed)
    draft.register(unswept=draft.registers.unswept or draft.registers.next_number)
    membership.sweep(draft, oldest)
    membership.forget(draft, survey.others())
    begin(draft, survey, number, seed, oldest, recovered)
    committee.count_colluders(draft)
    moves.finish(draft, hosts, oldest)


def draw_lots(draft: Draft, hosts: Hosts, seed: bytes) -> None:
    """Give newcomers their positions, and new members their lots, from a seed that they could not know."""
    for host, account in hosts:
        if not account.placed:
            draft.amend(host.id, placed=True)
            draft.relist(host.id, position=membership.position(seed, host.number))
        if host.member and account.proven and not account.lot:
            draft.amend(host.id, lot=digest(b"lot", seed, u64(host.number)))
    # A relay that joined late in the epoch may have known the seed, so only frozen ones get lots.
    for relay in filter(None, map(draft.roster.numbered.get, draft.registers.frozen_relays)):
        if (account := draft.accounts[relay.id]).inviter and not account.lot:
            draft.amend(relay.id, lot=digest(b"lot", seed, u64(relay.number)))


def begin(
    draft: Draft, survey: Survey, number: int, seed: bytes, oldest: int, recovered: bool = False
) -> None:
    """Draw an epoch's seats, and freeze the candidates for the one after it."""
    frozen, members = draft.registers, pools.candidates(draft, survey)
    by_lot = min(len(members), len(frozen.frozen_members)) > draft.parameters.jury_size + 1
    stands = by_lot and not draft.roster.closed and not pools.is_outgrown(draft, frozen.frozen_members)
    jurors = dict.fromkeys(sorted(draft.roster.models), frozen.frozen_members if stands else members)
    relays = tuple(sorted(frozen.relays))
    seats = committee.draw(draft, seed, recovered) if number else committee.first(draft, seed)
    epoch = Epoch(number, draft.time, seed, seats or draft.roster.epoch.committee, jurors)
    draft.emit(EpochSet(epoch, oldest))
    draft.register(uninvited_joins=0, frozen_relays=relays, frozen_members=members)
