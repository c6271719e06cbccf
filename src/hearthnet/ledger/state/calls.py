"""Doors call the hosts that they have lost, and a host that doesn't answer is withdrawn.

One honest door is enough to find a dead host. Lying ones can't silence a live one, since a block must name
whom it withdraws, and voters who hold the answer refuse it. Invariants:
- A call counts only if it was made after the host's last presence, and an answer only if it was made after
  the call. So neither can be kept in stock.
- A door that has opened a call of a host opens no other until the next epoch, until the host joins again, or
  until half of the host's doors have opened one since. So a majority can always call it.
- Those who are barred may be its only honest doors. So while they are as many as can be, they may call a host
  that has not been heard for a minute. A minority of its doors can have a host answer no more often.
- Any relay counts as a door here for a host that has fewer than usual.
- All of any host's doors may be down. So each epoch's sentinels count as doors for a few calls each.
- A door counts once in a call that is still open.
- A dead host may have only dead and lying doors. So for each member that stays silent, the ledger calls a
  few others in turn, and after an outage it has called them all.
- The time to answer runs with the blocks, so a halted ledger withdraws no one.
"""

from collections.abc import Iterable, Iterator, Set
from itertools import islice

from cachetools import LRUCache, cached
from msgspec.structs import replace

from hearthnet.crypto.hashing import digest, shuffled
from hearthnet.ledger.records import Epoch, Node, Role
from hearthnet.ledger.roster import Called, Roster
from hearthnet.ledger.state import membership
from hearthnet.ledger.state.draft import Draft, OpenCall
from hearthnet.ledger.state.transactions import Call

# Three blocks, and ten. One liar is a door of 56% of hosts, and a slow link must not cost those their place.
SHORT_MS = 5000
LONG_MS = 19_000
LONGEST_BLOCK_MS = 2000
# Five blocks. The other doors may be down, so a host that leaves any call open for longer isn't counted on.
DOUBTED_MS = 9000
# Silent doors can hide a death for this long. One host in six has two lying ones, who can call it this often.
RECALL_MS = 60_000
# So many doors' calls are believed, or half of a host's doors' where that is fewer.
CREDIBLE_DOORS = 2
# The ledger's own calls for each silent member, and the most in one block.
TURNS_A_SILENCE = 4
TURNS_A_BLOCK = 64
# With a third of the seats down and 15% colluding, so many include an honest one in 997 epochs of 1,000.
SENTINELS = 8
# Each may call this share of the jurors, and four more. A third of the relays are all the doors of 1 in 243.
SENTINELS_ONE_IN = 100

assert 2 * LONGEST_BLOCK_MS < SHORT_MS < DOUBTED_MS < LONG_MS < RECALL_MS


def call(draft: Draft, signer: bytes, body: Call) -> None:
    if (door := draft.roster.nodes.get(signer)) is None or body.time > draft.registers.time:
        return
    for host in _reachable(draft, body.hosts):
        account, pending = draft.accounts[host.id], draft.calls.get(host.number)
        callers = account.callers if account.called_in == draft.epoch else ()
        doors = pending.doors if pending else ()
        needless = body.time <= account.stamp or len(doors) >= CREDIBLE_DOORS or door.number in doors
        most = len(host.doors) // 2
        again = len(callers) >= most and body.time >= account.stamp + RECALL_MS
        # An answer that is older than this door's call may end the open one, so joining that is free.
        if (
            may_call(draft.roster, door, host)
            and (pending or again or door.number not in callers)
            and not needless
        ):
            if not pending:
                spent = (door.number, *(each for each in callers if each != door.number))[:most]
                draft.amend(host.id, called_in=draft.epoch, callers=spent)
            open_call(draft, host, doors=(door.number,))
        elif not (needless or may_call(draft.roster, door, host)):
            _call_as_sentinel(draft, door, host)


def _call_as_sentinel(draft: Draft, relay: Node, host: Node) -> None:
    account = draft.accounts[relay.id]
    called = account.callers if account.called_in == draft.epoch else ()
    # Guard: test_only_its_doors_call_a_host_but_for_a_few_calls_by_each_sentinel
    # Without it: if True:
    if len(called) < sentinels_calls(draft.roster) and relay.id in sentinels(draft.roster.epoch):
        draft.amend(relay.id, called_in=draft.epoch, callers=(*called, host.number))
        open_call(draft, host, doors=(relay.number,))


@cached(LRUCache(2), key=lambda epoch: (epoch.seed, epoch.committee))
def sentinels(epoch: Epoch) -> frozenset[bytes]:
    """The seats that watch all other relays, and call the jurors whose doors are all down."""
    return frozenset(islice(shuffled(digest(b"sentinels", epoch.seed), list(epoch.votes())), SENTINELS))


def sentinels_calls(roster: Roster) -> int:
    """How many each may make in an epoch."""
    return 4 + roster.usual // SENTINELS_ONE_IN


def may_call(roster: Roster, relay: Node, host: Node) -> bool:
    """Where few people run relays, all of a host's doors may be down while the ledger runs."""
    stands_in = relay.role is Role.RELAY and 0 < len(host.doors) < roster.parameters.doors
    return stands_in or relay.number in host.doors


def overdue(draft: Draft) -> list[Node]:
    """The hosts whose time to answer was up when the block began."""
    return [
        draft.roster.numbered[number] for number in sorted(draft.calls.flattened()) if _is_up(draft, number)
    ]


def end_block(draft: Draft, gone: Set[bytes]) -> list[Node]:
    """Withdraw and return the overdue hosts among `gone`, call others in turn, and run the clock."""
    registers = draft.registers
    if not draft.calls and not registers.turns_due:
        return []
    step = min(draft.time - registers.time, LONGEST_BLOCK_MS)
    silent = [host for host in overdue(draft) if host.id in gone]
    membership.withdraw(draft, silent)
    members, first = registers.frozen_members, registers.turns_taken
    due = min(len(members), registers.turns_due + TURNS_A_SILENCE * sum(host.member for host in silent))
    turns = min(due, TURNS_A_BLOCK)
    for host in _reachable(draft, (members[turn % len(members)] for turn in range(first, first + turns))):
        open_call(draft, host, doors=())
    draft.register(call_clock=registers.call_clock + step, turns_due=due - turns, turns_taken=first + turns)
    return silent


def open_call(draft: Draft, host: Node, doors: tuple[int, ...]) -> None:
    pending = draft.calls.get(host.number) or OpenCall(draft.registers.time + 1, draft.registers.call_clock)
    draft.calls[host.number] = replace(pending, doors=pending.doors + doors)
    if not host.called:
        draft.emit(Called(host.number, True))


def is_credible(draft: Draft, number: int, missing: int = 0) -> bool:
    """With half of usual gone an outage is likely, and colluders could close the network by leaving."""
    roster, callers = draft.roster, len(draft.calls[number].doors)
    by_doors = callers >= CREDIBLE_DOORS or 2 * callers >= len(roster.numbered[number].doors) > 0
    return by_doors or 2 * (roster.present - missing) <= roster.usual


def has_waited(draft: Draft, number: int, milliseconds: int) -> bool:
    return draft.registers.call_clock - draft.calls[number].clock >= milliseconds


def _reachable(draft: Draft, numbers: Iterable[int]) -> Iterator[Node]:
    return (host for host in map(draft.roster.numbered.get, numbers) if host and host.sealing_key)


def _is_up(draft: Draft, number: int) -> bool:
    return has_waited(draft, number, SHORT_MS if is_credible(draft, number) else LONG_MS)
