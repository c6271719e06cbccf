"""Keeps a host or relay on the roster, with a sealing key that changes.

Invariants:
1. A presence with a new key is signed again, on a later head, until the roster shows that key. So is the
   answer to a call, until the roster shows the host as no longer called.
2. A key is erased only when no leased roster can still show it.
3. A new call ends any back-off, since nothing that was signed before it can answer it.

A renewal that keeps its key changes no roster, so its signer never learns whether it got in. It need not:
a presence outlasts one lost renewal, and a node that finds itself expired joins again.
"""

from collections.abc import Sequence
from functools import partial
from math import ceil

from hearthnet.crypto.sealing import SealingKeys
from hearthnet.crypto.signing import SigningKey
from hearthnet.ledger.records import Node, Role, Standing
from hearthnet.ledger.roster import Called, Change
from hearthnet.ledger.state.transactions import Application, Body, Join, Leave, Renew, encode_transaction
from hearthnet.ledger.view import Ledger
from hearthnet.net.runtime import Runtime

# Beyond the lease: for clocks that differ, and for shares that are on their way.
GRACE_SECONDS = 10.0
# A newcomer may wait several epochs for its turn, and relays hold each of its tries for two minutes.
MAX_RETRY_SECONDS = 60.0
# Every gateway fetches every new key. So a key lasts one epoch for each so many listed nodes: the first
# figure up to an hour, and then the second, up to a limit on its record of replays and what its theft opens.
FRESH_KEYS_AN_EPOCH = 500
FRESH_KEY_SECONDS = 3600
KEYS_AN_EPOCH = 4000
MAX_KEY_EPOCHS = 12
# With fewer doors, as after a recovery, all of them may be a gateway's entries, which it won't use as doors.
ENOUGH_DOORS = 4


class Presence:
    def __init__(
        self, runtime: Runtime, ledger: Ledger, key: SigningKey, keys: SealingKeys, application: Application
    ) -> None:
        self._runtime = runtime
        self._ledger = ledger
        self._key = key
        self._keys = keys
        self._application = application
        self._leaving = self._joined = False
        self._rotations = 0
        self._shown_epoch: int | None = None
        """The epoch of the newest key's last presence, once the roster has shown that key."""
        self._key_epoch = 0
        """The epoch of its first."""
        self._signed_time = -1
        self._signed_epoch = 0
        self._retry_at = 0.0
        self._tries = self._doors_sought = 0
        ledger.watch(self._on_advance)
        runtime.call_later(0, partial(self._on_advance, ()))

    def leave(self) -> None:
        self._turn(leaving=True)

    def stay(self) -> None:
        """Take back `leave`."""
        self._turn(leaving=False)

    def _turn(self, leaving: bool) -> None:
        self._leaving = leaving
        self._retry_at, self._tries = 0.0, 0
        self._ledger.hurry()
        self._on_advance(())

    def _on_advance(self, changes: Sequence[Change] | None) -> None:
        node = self._ledger.roster.nodes.get(self._key.id)
        if node and node.called and (changes is None or Called(node.number, True) in changes):
            self._retry_at, self._tries = 0.0, 0
        if self._leaving:
            if node and node.sealing_key:
                self._insist(Leave(self._ledger.time))
        elif node and node.standing is Standing.DROPPED:
            return
        elif node and (node.sealing_key, node.address) == (self._keys.public, self._application.address):
            self._on_shown(node)
        else:
            if self._shown_epoch is not None:
                self._rotate()
            if node and not (
                self._keys.holds(node.sealing_key) and node.address == self._application.address
            ):
                self._joined = False  # A copy of this node may have restated its application.
            self._announce(node)

    def _on_shown(self, node: Node) -> None:
        roster = self._ledger.roster
        if self._shown_epoch is None:
            self._shown_epoch = self._key_epoch = self._signed_epoch
            self._joined = True
            grace = roster.parameters.lease_seconds + GRACE_SECONDS
            self._runtime.call_later(grace, partial(self._erase_before, self._rotations))
        if not node.called:
            self._retry_at, self._tries = 0.0, 0
        due = self._renewal_due(self._shown_epoch)
        if self._keys.wearing_out or (due and self._key_due(node)) or self._seek_doors(node):
            self._rotate()
            self._announce(node)
        elif node.called:
            self._insist(Renew(self._ledger.time, self._keys.public))
        elif due and self._ledger.leased():
            self._shown_epoch = roster.epoch.number
            self._submit(Renew(self._ledger.time, self._keys.public))

    def _seek_doors(self, node: Node) -> bool:
        """Note how many doors a host could have, and return whether that is more than it has or last sought.

        Doors are topped up at a presence, and within an epoch only a new key makes one count. Each gain is
        sought once, so a ledger that gives no more doors costs no more keys.
        """
        if node.role is not Role.HOST or len(node.doors) >= ENOUGH_DOORS:
            self._doors_sought = 0
            return False
        roster = self._ledger.roster
        operators = {relay.operator for relay in roster.relays()} - {node.operator}
        sought = max(self._doors_sought, len(node.doors))
        self._doors_sought = min(len(operators), roster.parameters.doors, ENOUGH_DOORS)
        return self._doors_sought > sought

    def _key_due(self, node: Node) -> bool:
        """Nodes take turns by number, so that those which started together don't change keys together."""
        roster = self._ledger.roster
        size, hour = len(roster.nodes), int(FRESH_KEY_SECONDS / roster.parameters.epoch_seconds)
        fresh = min(ceil(size / FRESH_KEYS_AN_EPOCH), hour)
        life = min(max(fresh, ceil(size / KEYS_AN_EPOCH)), MAX_KEY_EPOCHS)
        return (
            roster.epoch.number + node.number
        ) % life == 0 or roster.epoch.number - self._key_epoch >= life

    def _renewal_due(self, shown_epoch: int) -> bool:
        """Each node has its own moment in the first half of an epoch, so that blocks stay small."""
        roster = self._ledger.roster
        moment = roster.epoch.start + roster.parameters.epoch_seconds * 1000 * self._key.id[0] / 512
        behind = roster.epoch.number - shown_epoch
        return behind > 1 or (behind == 1 and self._ledger.time >= moment)

    def _rotate(self) -> None:
        self._keys.rotate()
        self._rotations += 1
        self._shown_epoch, self._retry_at, self._tries = None, 0.0, 0

    def _erase_before(self, rotation: int) -> None:
        self._keys.erase_old(keep=self._rotations - rotation + 1)

    def _announce(self, node: Node | None) -> None:
        """A relay can restate only its address. After a power cut, renewals take a third as many blocks."""
        time, key, stated = self._ledger.time, self._keys.public, self._application
        listed_as = node and (node.role, node.operator, node.address)
        known = (node and self._joined) or listed_as == (Role.RELAY, stated.operator, stated.address)
        self._insist(Renew(time, key) if known else Join(time, key, stated))

    def _insist(self, body: Body) -> None:
        ledger, now = self._ledger, self._runtime.now()
        if ledger.time <= self._signed_time or now < self._retry_at:
            return
        block_seconds = ledger.roster.parameters.block_seconds
        if ledger.leased():
            self._retry_at = now + min(1.5 * block_seconds * 2**self._tries, MAX_RETRY_SECONDS)
            self._tries = min(self._tries + 1, 16)
        else:
            # The head may be too old for the ledger to accept its time.
            self._retry_at = now + block_seconds / 8
        self._submit(body)
        ledger.hurry()

    def _submit(self, body: Body) -> None:
        ledger = self._ledger
        self._signed_time, self._signed_epoch = ledger.time, ledger.roster.epoch.number
        ledger.submit(encode_transaction(ledger.roster.network, self._key, body))
