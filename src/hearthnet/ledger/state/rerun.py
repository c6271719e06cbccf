"""Running a stored block again under rules that have changed since it was committed.

A store keeps a large block's changes to the roster, but not its writes to the book. Releases before 0.7.0
took no snapshot after it, so only its transactions can give those. Today's rules may make other changes of
them, as when they draw other juries. The certified changes then stand, and the book is fitted to them.

Invariant: the result depends only on the store, so relays that were stopped together agree on it.
"""

from collections import defaultdict

from msgspec.structs import replace

from hearthnet.ledger.records import Node, Standing
from hearthnet.ledger.roster import Judged, Roster
from hearthnet.ledger.state.draft import Account, Draft, OpenCall


def fit(draft: Draft, before: Roster) -> None:
    """The draft has the certified changes, and the writes that today's rules made."""
    for node_id in sorted({*before.nodes, *draft.roster.nodes, *draft.accounts.written()}):
        _fit_account(draft, node_id, before.nodes.get(node_id))
    for change in draft.changes:
        if isinstance(change, Judged) and change.verdict.host in draft.accounts:
            _note_verdict(draft, draft.known(change.verdict.host))
    numbered = draft.roster.numbered
    for number in {*draft.calls, *numbered}:
        if not (number in numbered and numbered[number].called):
            draft.calls.pop(number, None)
        elif number not in draft.calls:
            draft.calls[number] = OpenCall(draft.time, draft.registers.call_clock)
    _fit_doors(draft)
    draft.register(next_number=max(draft.registers.next_number, 1 + max(numbered)))


def _fit_account(draft: Draft, node_id: bytes, was: Node | None) -> None:
    account = draft.accounts.get(node_id) or Account(draft.epoch, draft.epoch, attendance=0)
    withdrawn = draft.epoch if account.withdrawn is None else account.withdrawn
    if node := draft.roster.nodes.get(node_id):
        fitted = replace(account, absent=None, quota=account.quota if node.quota is None else node.quota)
        if node.sealing_key or (was and was.sealing_key):
            fitted = replace(fitted, withdrawn=None if node.sealing_key else withdrawn)
    elif was and not account.absent:
        absent = replace(was, sealing_key=b"", doors=(), called=False)
        fitted = replace(account, absent=absent, withdrawn=withdrawn)
    else:
        if not account.absent:  # Only today's rules let it in.
            draft.accounts.pop(node_id, None)
        return
    if fitted != draft.accounts.get(node_id):
        draft.accounts[node_id] = fitted


def _note_verdict(draft: Draft, host: Node) -> None:
    """A suspension that today's rules missed gets the shortest term."""
    if host.standing is Standing.DROPPED:
        draft.barred.setdefault(host.operator, draft.epoch)
    elif host.standing is Standing.SUSPENDED:
        draft.amend(host.id, release=max(draft.accounts[host.id].release, draft.epoch + 2))
    elif host.standing is Standing.VERIFIED:
        draft.amend(host.id, proven=True)


def _fit_doors(draft: Draft) -> None:
    guests, relays = defaultdict[int, set[int]](set), set(draft.roster.relay_numbers)
    for host in draft.roster.hosts():
        for door in host.doors:
            guests[door].add(host.number)
    for door in {*draft.guests, *relays}:
        if door not in relays:
            del draft.guests[door]
        elif door not in draft.guests or set(draft.guests[door]) != guests[door]:
            draft.guests[door] = tuple(sorted(guests[door]))
    if set(draft.registers.relays) != relays:
        draft.register(relays=tuple(sorted(relays)))
