"""The hosts that an epoch's turn must look at, set apart from the steady ones."""

from hearthnet.ledger.state.draft import Draft, Hosts


class Survey:
    def __init__(self, draft: Draft, last_stale: int = -1) -> None:
        """A host that was last seen in `last_stale`, or before, is not steady."""
        self._draft = draft
        index = draft.sorted_hosts()
        lapsed = [
            number for number, each in (index.members | index.uninvited).items() if each.seen <= last_stale
        ]
        for number in lapsed:
            index.members.pop(number, None)
        self.steady = index.members
        """The steady members, by number."""
        self._others = index.unsteady.union(draft.roster.numbered[number].id for number in lapsed)

    def others(self) -> Hosts:
        """The hosts that were not steady, as they are now, by number."""
        draft = self._draft
        found = ((draft.known(name), each) for name in self._others if (each := draft.accounts.get(name)))
        return sorted(found, key=lambda host: host[0].number)
