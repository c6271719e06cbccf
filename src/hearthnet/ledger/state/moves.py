"""A host's change of model.

It keeps its standing, and a member its seat. It takes no queries until its old answers can't be judged any
more, and it has passed the new model's challenge.
"""

from msgspec.structs import replace

from hearthnet.ledger.records import Node
from hearthnet.ledger.roster import Listed
from hearthnet.ledger.state import court
from hearthnet.ledger.state.draft import Draft, Hosts
from hearthnet.ledger.state.transactions import Application


def has_use(draft: Draft, known: Node | None, model: str) -> bool:
    """Whether a host of this model may be present. A member whose model is retired is still a juror."""
    judges = known is not None and known.member and model in (known.model, known.moving or known.model)
    return judges or model in draft.roster.models


def restated(draft: Draft, known: Node, application: Application) -> Node:
    """A node's record after it has joined again, which may begin, end or call off a move."""
    node = replace(known, address=application.address, speed=application.speed, moving="")
    if application.model == known.model:
        return node
    if not known.moving:
        withdrawn = draft.accounts[known.id].withdrawn
        draft.amend(known.id, moved=draft.epoch if withdrawn is None else withdrawn)
    if known.id in draft.roster.nodes and _is_bound(draft, known, min(draft.roster.epochs)):
        return replace(node, moving=application.model)
    return _with_model(draft, node, application.model)


def finish(draft: Draft, hosts: Hosts, oldest: int) -> None:
    """Give their new models to the hosts whose old answers no epoch from `oldest` on can judge."""
    for listed, _ in hosts:
        if (host := draft.roster.nodes.get(listed.id)) and host.moving and not _is_bound(draft, host, oldest):
            draft.emit(Listed(_with_model(draft, host, host.moving)))


def is_past(last_epoch: int, oldest: int) -> bool:
    """Whether no open epoch can judge a host's answers. Those under way may end an epoch later."""
    return last_epoch + 1 < oldest


def _is_bound(draft: Draft, mover: Node, oldest: int) -> bool:
    """A listed host's model decides the jury of the answers that it has already given."""
    return mover.model in draft.roster.models and not is_past(draft.accounts[mover.id].moved, oldest)


def _with_model(draft: Draft, host: Node, model: str) -> Node:
    draft.amend(host.id, since=draft.epoch)
    court.forget_admission(draft, host)
    return replace(host, model=model, moving="", untried=True)
