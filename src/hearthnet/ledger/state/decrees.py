"""The founders' few powers: models, quota, the network's size, whom it takes, seats, texts and so on."""

import math
import re
from collections.abc import Callable

from msgspec.structs import replace

from hearthnet.crypto.hashing import digest
from hearthnet.ledger import overrides
from hearthnet.ledger.founders import Exemption
from hearthnet.ledger.gate import PUBLIC
from hearthnet.ledger.records import Model, Node, Role, Standing, was_granted
from hearthnet.ledger.roster import Expelled, ModelAdded, ModelRetired, Restricted, Roster
from hearthnet.ledger.state import committee, court, gates, membership, moves, pools, slots, trees, usual
from hearthnet.ledger.state.draft import Ballot, Draft
from hearthnet.ledger.state.transactions import (
    MAX_MODELS,
    MAX_TRANSACTION_BYTES,
    AddFounder,
    AddModel,
    BlockTags,
    Exempt,
    Expel,
    GrantQuota,
    Order,
    Privacy,
    Reserve,
    Restrict,
    RetireModel,
    SetParameter,
    Shrink,
    UpgradeTo,
)
from hearthnet.net.wire import encode
from hearthnet.releases import is_later

# How long a vote stays open, and how many of a member's grants are remembered for that long.
VOTE_SECONDS = 28 * 86_400
MAX_GRANTS = 8
# A gateway that has taken a name for an alias may go on doing so for so many blocks after a model gets it.
NAMING_BLOCKS = 3

_LONGEST_NAME = 128
_MODEL_NAME = re.compile(rf"[A-Za-z0-9][A-Za-z0-9._:/+-]{{0,{_LONGEST_NAME - 1}}}")

assert (MAX_MODELS + 2) * (_LONGEST_NAME + 2) <= MAX_TRANSACTION_BYTES, "a member can name all that it lacks"

UPGRADE_WORDS = _UPGRADE, _CANCEL = "upgrade ", "cancel-upgrade"


def model_fault(model: Model) -> str | None:
    """What is wrong with a model's description, if anything."""
    if not _MODEL_NAME.fullmatch(model.name):
        return f"its name must be 1 to {_LONGEST_NAME} letters, digits and . _ : / + -"
    if model.context < 1 or (model.default_max_tokens is not None and model.default_max_tokens < 1):
        return "its context and default answer length must be positive"
    if model.fingerprint_bytes < 0 or not all(map(math.isfinite, model.tolerances.values())):
        return "its fingerprint size must not be negative, and its tolerances must be finite"
    return None


def canonical(draft: Draft, order: Order) -> Order:
    """An expulsion may name any node of the operator, and it is one and the same vote."""
    if not isinstance(order, Expel) or not (node := draft.record(order.party)):
        return order
    # Guard: test_an_operator_cannot_hide_by_listing_its_key_as_a_node_of_another
    if order.party in draft.roster.founders.everyone or draft.run_by(order.party):
        return order
    return Expel(node.operator)


def words(order: Order) -> str:
    """The order as `hearthnet network` takes it."""
    match order:
        case AddModel(model):
            return f"add-model {model.name}  # description {digest(b'model', encode(model))[:8].hex()}"
        case RetireModel(name):
            return f"retire-model {name}"
        case GrantQuota(member, quota):
            return f"grant-quota {member.hex()} {quota}"
        case Shrink(relays, hosts):
            return "shrink" + f" --hosts {hosts}" * bool(hosts) + f" --relays {relays}" * bool(relays)
        case Restrict(invited_only):
            return "restrict" if invited_only else "unrestrict"
        case Privacy(private):
            return "private" if private else "public"
        case Expel(operator):
            return f"expel {operator.hex()}"
        case AddFounder(operator):
            return f"add-founder {operator.hex()}"
        case Exempt(founder, exempt):
            return f"{'exempt' if exempt else 'unexempt'} {founder.hex()}"
        case SetParameter(name, value):
            return f"set {name}={value}".removesuffix(".0")
        case UpgradeTo(release):
            return _UPGRADE + release if release else _CANCEL
        case Reserve(name, tag, text):
            verb = "release" if text is None else "reserve" if text else "block"
            return f"{verb}-text {(tag + (text or b'')).hex()}@{name}"
        case BlockTags(name, tags, blocked):
            return f"{'block' if blocked else 'release'}-text {'+'.join(tag.hex() for tag in tags)}@{name}"


def objection(roster: Roster, order: Order, record: Callable[[bytes], Node | None]) -> str | None:
    """Why an order would change nothing, as far as a roster shows. Only relays have absent nodes' records."""
    models, founders = roster.models, roster.founders
    match order:
        case AddModel(model) if models.get(model.name) == model:
            return f"{model.name} has been added already"
        # A retired name stays taken while its answers can be judged, or new weights would convict them.
        case AddModel(model) if any(model.name in epoch.jurors for epoch in roster.epochs.values()):
            return f"the name {model.name} is in use, or was in the last few epochs"
        case AddModel(model):
            return (
                model_fault(model) if len(models) < MAX_MODELS else f"there are {MAX_MODELS} models already"
            )
        case RetireModel(name) if name not in models:
            return f"the network has no model {name}; the models are {', '.join(models) or 'none'}"
        case GrantQuota(member, quota):
            if (node := record(member)) and node.standing is Standing.DROPPED:
                return "that node has been dropped for good"
            if not (node and node.member):
                return "that node is not a listed member"
            if was_granted(node, quota, roster.epoch.number):
                return (
                    f"a grant of {quota} to that node has carried already; to give more, use another number"
                )
        case Restrict(invited_only) if invited_only == roster.invited_only:
            return "that is so already"
        case Restrict(False) if roster.gate.since:
            return "a private network takes only invited hosts; first vote for: hearthnet network public"
        case Privacy(False) if not roster.gate.since:
            return "that is so already"
        case Privacy(True, replaces) if replaces != roster.gate.since:
            return "the network has just been made private, or public; see whether you still want this vote"
        case Expel(operator) if all(relay.operator == operator for relay in roster.relays()):
            return "that operator runs every relay; invite another first"
        case Expel(operator) if founders.active == {operator}:
            return "that is the last founder; add another first"
        case AddFounder(operator) if not founders.may_add(operator):
            return "that operator is a founder already, or was expelled"
        case Exempt(founder, True) if founder not in founders.everyone:
            return "that is no founder, nor a node that one runs; hearthnet network votes lists the founders"
        case Exempt(founder, True) if roster.exemptions.get(founder) == Exemption(founder):
            return "that founder is exempt already"
        case Exempt(founder, False) if founder not in roster.exemptions:
            return "that founder is not exempt"
        case Reserve(name) | BlockTags(name) if not (
            _MODEL_NAME.fullmatch(name) and slots.changes_reservation(roster, order)
        ):
            return "that is so already" if name in models else f"the network has no model {name}"
        case SetParameter(name, value):
            if fault := overrides.fault(name, value):
                return fault
            return "that is so already" if value == roster.parameter(name, epochs_ahead=1) else None
        case UpgradeTo(release) if release == roster.upgrade.voted:
            return "that has carried already" if release else "no upgrade is waiting"
        case UpgradeTo(release) if release and not is_later(release, roster.upgrade.running):
            return "that is no later release than the network's"
        case Shrink(relays, hosts) if not roster.shrinks_to(hosts, relays):
            return "the network remembers no larger size than that"
    return None


def applies(draft: Draft, order: Order) -> bool:
    """Whether a canonical order could change anything."""
    if objection(draft.roster, order, draft.record):
        return False
    if isinstance(order, Expel) and order.party not in draft.roster.founders.everyone:
        return any(node.standing is not Standing.DROPPED for node in draft.run_by(order.party))
    return not (isinstance(order, AddFounder) and order.operator in draft.barred)


def enact(draft: Draft, order: Order) -> None:
    match order:
        case AddModel(model):
            draft.emit(ModelAdded(model))
            pools.take_on(draft, model.name)
        case RetireModel(name):
            draft.emit(ModelRetired(name))
            moves.finish(draft, draft.hosts(), min(draft.roster.epochs))
        case GrantQuota(member, quota):
            _grant(draft, member, quota)
        case Shrink(relays, hosts):
            usual.shrink(draft, hosts, relays)
            committee.count_colluders(draft, may_rise=False)
        case Restrict(invited_only):
            draft.emit(Restricted(invited_only))
            if invited_only:
                membership.withdraw(draft, [n for n, _ in draft.hosts() if n.sealing_key and not n.member])
        case Privacy(True):
            gates.shut(draft)
            enact(draft, Restrict(True))
        case Privacy(False):
            draft.emit(PUBLIC)
        case Expel(operator):
            _expel(draft, operator)
        case AddFounder(operator):
            draft.restate_founders(added=(*draft.roster.founders.amendments.added, operator))
            draft.ballots[operator] = Ballot(seen=draft.epoch)
            trees.publish(draft)
        case Exempt(founder, exempt):
            trees.set_exempt(draft, founder, exempt)
        case SetParameter(name, value):
            draft.emit(overrides.Override(name, value, draft.epoch + 1))
        case UpgradeTo(release):
            draft.emit(replace(draft.roster.upgrade, voted=release))
        case Reserve() | BlockTags():
            slots.reserve(draft, order)


def _grant(draft: Draft, member: bytes, quota: int) -> None:
    """It is remembered for as long as a vote stays open, or late voters would begin a second grant."""
    recent = [grant for grant in draft.known(member).grants if grant[1] > draft.epoch]
    grants = (*recent, (quota, draft.epoch + draft.epochs_in(VOTE_SECONDS)))[-MAX_GRANTS:]
    draft.amend(member, quota=draft.accounts[member].quota + quota)
    draft.relist(member, grants=grants)


def _expel(draft: Draft, operator: bytes) -> None:
    """Take an operator's hosts, relays, seats, quota and vote, for good."""
    nodes = [node for node in draft.run_by(operator) if node.standing is not Standing.DROPPED]
    draft.barred[operator] = draft.epoch
    if hosts := [node for node in nodes if node.role is Role.HOST]:
        court.ban(draft, hosts[0], "Dropped by a decree of the founders.")
    relays = [node for node in nodes if node.role is Role.RELAY]
    membership.unlist_relays(draft, [relay for relay in relays if relay.id in draft.roster.nodes])
    for relay in relays:
        absent = replace(relay, standing=Standing.DROPPED, reputation=0, sealing_key=b"")
        draft.amend(relay.id, quota=0, absent=absent)
    trees.set_exempt(draft, operator, False)
    if not {relay.id for relay in relays}.isdisjoint(seat.id for seat in draft.roster.epoch.committee):
        committee.reseat(draft)
    if operator in draft.roster.founders.everyone:
        before = draft.roster.founders.amendments
        draft.restate_founders(expelled=(*before.expelled, operator), away=set(before.away) - {operator})
    elif not draft.roster.is_expelled(operator):
        draft.emit(Expelled(operator))
