"""The hosts that an epoch's turn must look at, set apart from the steady ones."""

from itertools import chain

from hearthnet.ledger.state.draft import Draft, Hosts


class Survey:
    def __init__(self, draft: Draft, last_stale: int = -1) -> None:
        """A host that was last seen in `last_stale`, or before, is not steady."""
        self._draft = draft
        index = draft.sorted_hosts()
        steady = chain(index.members.items(), index.uninvited.items())
        lapsed = [number for number, each in steady if each.seen <= last_stale]
        for number in lapsed:
            index.members.pop(number, None)
        self.steady = index.members
        """The steady members, by number."""
        self._others = index.unsteady.union(draft.roster.numbered[number].id for number in lapsed)

    def others(self) -> Hosts:
        """The hosts that were not steady, as they are now, by number."""
        account, nodes = self._draft.accounts.get, self._draft.nodes
        found = ((each.absent or nodes[name], each) for name in self._others if (each := account(name)))
        return sorted(found, key=lambda host: host[0].number)
