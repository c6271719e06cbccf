"""The one look at every host that an epoch's turn takes. The rest of its work follows what has changed."""

from hearthnet.ledger.records import UNSEATED_REPUTATION, Age, Role, Standing
from hearthnet.ledger.state.draft import Account, Draft, Hosts


class Survey:
    """Sets apart the steady hosts, on which no rule of the turn acts. A new such rule must be added here."""

    def __init__(self, draft: Draft, last_stale: int = -1) -> None:
        """A host that was last seen in `last_stale`, or before, is not steady."""
        self._draft = draft
        self.steady: dict[int, Account] = {}
        """The members among them, by number."""
        self._others: list[bytes] = []
        listed = draft.nodes.flattened()
        for name, account in draft.accounts.flattened().items():
            node = account.absent or listed[name]
            if node.role is Role.RELAY:
                continue
            here = node.sealing_key and account.withdrawn is None and account.seen > last_stale
            trusted = node.standing is Standing.VERIFIED and node.reputation > UNSEATED_REPUTATION
            grown = account.placed and (account.lot if node.member else node.age is Age.OLD)
            if not (here and trusted and grown) or node.suspect or node.moving or account.vouched:
                self._others.append(name)
            elif node.member:
                self.steady[node.number] = account

    def others(self) -> Hosts:
        """The hosts that were not steady, as they are now, by number."""
        draft = self._draft
        found = ((draft.known(name), each) for name in self._others if (each := draft.accounts.get(name)))
        return sorted(found, key=lambda host: host[0].number)
