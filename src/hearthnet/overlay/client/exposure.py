"""Who may see what of one prompt. Every choice of a host, juror, entry or door for it is put to this.

An entry sees the user's address, and a reader (a host or juror) sees the text. A door sees neither, but
knows the entry and the host. Operators, and not nodes, are kept apart:

|                  | Usually                                   | In a small network            |
|------------------|-------------------------------------------|-------------------------------|
| Entry and reader | Never, for any of the user's six entries  | Never, for this prompt's      |
| Entry and door   | Never                                     | Not in one round of shares    |
| Door and reader  | Only for want of another door             | Allowed                       |
"""

from collections.abc import Callable, Iterable, Set

from hearthnet.ledger.records import Node
from hearthnet.overlay.client.entries import Entries
from hearthnet.overlay.wire.shares import THRESHOLD


class Exposure:
    def __init__(self, entries: Entries) -> None:
        self.readers: set[bytes] = set()
        """The operators that have been sent the prompt."""
        self.begun = False
        """Whether any host has been heard about it."""
        self.needs_readers: Callable[[Set[bytes]], bool] | None = None
        """Whether the prompt's answer would be lost if these operators could not read it."""
        self._entries = entries
        self._carriers: set[bytes] = set()
        self._doors: set[bytes] = set()
        self._reserved: set[bytes] = set()

    def may_read(self, node: Node) -> bool:
        operator = node.operator
        # Guard: test_no_operator_is_both_an_entry_and_a_reader
        if operator in self._carriers:
            return False
        if self._entries.small_network or operator in self.readers:
            return True
        door_only = operator in self._doors and operator not in self._reserved
        return not (door_only or operator in self._entries.operators)

    @property
    def awaits_carrier(self) -> bool:
        """Whether other entries are linked than those that have carried it, and it affords none."""
        linked = [entry for entry, _ in self._entries.usable() if self.may_enter(entry)]
        return bool(linked) and not any(self.affords([entry]) for entry in linked)

    @property
    def hangs_on_one_entry(self) -> bool:
        """Whether, in a small network, it may take only one linked entry of several, and no other refuses.

        Entries that the user named are believed. They are so few that a true limit would look the same.
        """
        entries = self._entries
        if entries.named:
            return False
        linked = [entry for entry, _ in entries.usable()]
        ours = {entry.id for entry in linked if self.may_take(entry)}
        return entries.small_network and len(linked) > len(ours) == 1 and entries.refusals.keys() <= ours

    def may_take(self, entry: Node) -> bool:
        return self.may_enter(entry) and self.affords([entry])

    def may_enter(self, relay: Node) -> bool:
        # Guard: test_no_operator_is_both_an_entry_and_a_reader
        if relay.operator in self.readers:
            return False
        return self._entries.small_network or relay.operator not in self._doors

    def affords(self, entries: Iterable[Node]) -> bool:
        """Whether enough jurors would be left in a small network, if these relays carried the prompt.

        One working path is enough, and a juror that is barred is lost for good. But the first entries are
        always afforded, so that shares begin on disjoint paths.
        """
        new = {entry.operator for entry in entries} - self._carriers
        free = not (new and self._entries.small_network) or len(new) + len(self._carriers) <= THRESHOLD
        return free or not (self.needs_readers and self.needs_readers(new))

    def may_be_door(self, relay: Node) -> bool:
        entries = self._entries
        # While no host is heard, the entries that aren't in use may yet be needed to carry this prompt.
        # One silent host changes the doors of no prompt but its own.
        unheard = entries.in_doubt or not entries.unheard.isdisjoint(self.readers)
        needed = unheard and relay.operator in entries.operators
        return entries.small_network or not (needed or relay.operator in self._carriers)

    def entry_cost(self, relay: Node) -> float:
        """How much a small network would miss a reader, if this relay became an entry."""
        if relay.operator in self._carriers or not self._entries.small_network:
            return 0.0
        return self._entries.worth_as_reader(relay.operator) * (2 if relay.operator in self._reserved else 1)

    def door_cost(self, relay: Node) -> bool:
        wanted = relay.operator in self.readers or relay.operator in self._reserved
        return wanted and not self._entries.small_network

    def reserve(self, nodes: Iterable[Node]) -> None:
        """These may yet be needed as readers, so their operators are the last choice for a path."""
        self._reserved.update(node.operator for node in nodes if self.may_read(node))

    def record_reader(self, node: Node) -> None:
        self.readers.add(node.operator)

    def record_path(self, entry: Node, door: Node) -> None:
        self._carriers.add(entry.operator)
        self._doors.add(door.operator)


class Aside(Exposure):
    """For a message about a prompt that has none of its text, such as a complaint of its host.

    Its timing ties it to the prompt, so its entries count as the prompt's. Its recipient is no reader.
    """

    def __init__(self, prompt: Exposure) -> None:
        super().__init__(prompt._entries)
        self._prompt = prompt
        self._carriers, self._reserved = prompt._carriers, prompt._reserved

    def may_enter(self, relay: Node) -> bool:
        return super().may_enter(relay) and self._prompt.may_enter(relay)

    def affords(self, entries: Iterable[Node]) -> bool:
        return self._prompt.affords(entries)
