"""The actions of `hearthnet network` that cast and list the founders' votes."""

import argparse
import asyncio
import re
import sys
import textwrap
from collections.abc import Callable, Iterable, Sequence, Set
from functools import partial
from itertools import islice, permutations

from msgspec.structs import replace

from hearthnet import RELEASE
from hearthnet.cli import options, texts
from hearthnet.cli.departures import harm_without
from hearthnet.cli.terminal import printable
from hearthnet.ledger import overrides, readiness
from hearthnet.ledger.follow.messages import WantMembership
from hearthnet.ledger.gate import GRACE_MS
from hearthnet.ledger.records import Model, Standing
from hearthnet.ledger.refusals import least_present
from hearthnet.ledger.roster import Carried, Change, Roster, Voted
from hearthnet.ledger.state.decrees import NAMING_BLOCKS, model_fault, objection
from hearthnet.ledger.state.transactions import (
    AddFounder,
    AddModel,
    BlockTags,
    Decree,
    Exempt,
    Expel,
    GrantQuota,
    Order,
    Privacy,
    Restrict,
    RetireModel,
    Retract,
    SetParameter,
    Shrink,
    UpgradeTo,
)
from hearthnet.ledger.state.votes import order_digest
from hearthnet.models import vocabulary
from hearthnet.node.condition import moment
from hearthnet.node.errors import SetupError
from hearthnet.node.listed import is_barred
from hearthnet.node.members import ask_membership
from hearthnet.node.visit import Visit, visit
from hearthnet.overlay.keyring import NO_SECRET_YET
from hearthnet.releases import is_later

_MAX_GRANT = 1 << 20
_EXPELLED = "that operator is expelled, or its hosts are dropped, already"
# Why the ledger may refuse a vote that the roster has nothing against.
_UNSEEN_REFUSALS = {
    GrantQuota: "none for a grant of the same size as a recent one, and ",
    Expel: "none against an operator that it doesn't know, or whose nodes are all dropped, and ",
    AddFounder: "none for an operator who was expelled or had a host dropped, and ",
}
# How often a vote is sent. One is lost if the same founder casts another on the same block.
_TRIES = 2
# Every order of up to seven keys.
_MAX_SPELLINGS = 5040

_Motion = Callable[[argparse.Namespace], Order | Callable[[Roster], Order]]
"""Checks the arguments, and gives the order. One that names an operator needs the roster to find it."""


def register(add_parser: Callable[..., argparse.ArgumentParser]) -> None:
    def action(name: str, aim: str, order: _Motion) -> argparse.ArgumentParser:
        parser = add_parser(name, help=f"vote to {aim}", description=f"vote to {aim}")
        parser.set_defaults(act=lambda args: _vote(order(args), args), force=False)
        options.add_any_dir(parser)
        return parser

    action("add-model", "add a model", _add_model).add_argument("model", metavar="NAME|FILE")
    retire = action("retire-model", "retire a model", lambda args: RetireModel(args.model))
    retire.add_argument("model", metavar="NAME")
    grant = action("grant-quota", "give a member more invitations", _grant_quota)
    grant.add_argument("node", metavar="ID|CARD")
    grant.add_argument("quota", type=options.count, metavar="N")
    shrink = action("shrink", "accept a smaller size, which reopens a closed network", _shrink)
    for option, members in (("--hosts", "member hosts"), ("--relays", "relays")):
        shrink.add_argument(option, type=options.count, default=0, metavar="N", help=f"{members} that remain")
    setting = action("set", "change a parameter, from the next epoch", _set)
    setting.add_argument("setting", metavar="KEY=VALUE", help=f"one of {', '.join(overrides.BOUNDS)}")
    action("restrict", "take only invited hosts", lambda args: Restrict(True))
    action("unrestrict", "take uninvited hosts again", lambda args: Restrict(False))
    action("private", "serve only users whose link a member shares after this vote", lambda args: _private)
    action("public", "serve users with any link again", lambda args: Privacy(False))
    upgrade = action("upgrade", "switch to a release, once enough nodes have it", _upgrade)
    upgrade.add_argument("release", metavar="RELEASE", help="such as 0.8.0; it replaces one that is waiting")
    action("cancel-upgrade", "call off an upgrade before the switch", lambda args: UpgradeTo(""))
    expel = action("expel", "take an operator's hosts, relays, vote and quota for good", _expel)
    expel.add_argument(
        "party", metavar="ID|CARD", help="the operator or any of its nodes; a short id will do"
    )
    expel.add_argument("--force", action="store_true", help="vote even if that could halt the ledger")
    founder = action("add-founder", "give an operator a founder's vote", _add_founder)
    founder.add_argument("party", metavar="ID|CARD", help="the operator or any of its nodes")
    for name, aim, exempt in (("exempt", "let", True), ("unexempt", "no longer let", False)):
        aim = f"{aim} a founder and its guests have a third of the committee"
        tree = action(name, aim, partial(_exempt, exempt))
        tree.add_argument("party", metavar="ID|CARD", help="the founder, or any node that it runs")
    for name, aim in texts.ACTIONS.items():
        text = action(name, aim, partial(texts.order, name))
        text.add_argument(
            "text", metavar="FILE|NAME", help="a chat request that has it, or its name in a vote"
        )
    summary = "withdraw all of your open votes"
    withdrawal = add_parser("withdraw-votes", help=summary, description=summary)
    withdrawal.set_defaults(act=lambda args: visit(options.operator_folder(args.dir), _withdraw))
    options.add_any_dir(withdrawal)
    summary = "list the founders and their open votes"
    listing = add_parser("votes", help=summary, description=summary)
    listing.set_defaults(act=lambda args: visit(options.joined(args.dir)[0], _list))
    options.add_any_dir(listing)


def _add_model(args: argparse.Namespace) -> Callable[[Roster], Order]:
    model = options.model(args.model)
    if fault := model_fault(model):
        raise SetupError(f"{args.model}: {fault}")
    return partial(_in_one_spelling, model)


def _in_one_spelling(model: Model, roster: Roster) -> Order:
    """A vote names an order by its bytes, which show the order of a file's keys.

    An open vote on the same model is joined, even if it names no vocabulary. Otherwise keys are sorted.
    """
    spellings = islice(permutations(sorted(model.tolerances.items())), _MAX_SPELLINGS)
    orders = [AddModel(replace(model, tolerances=dict(each))) for each in spellings]
    orders += [AddModel(model), AddModel(vocabulary.unpublished(model))]
    return max(orders, key=lambda order: len(roster.voters_for(order_digest(order))))


def _grant_quota(args: argparse.Namespace) -> Order:
    if not 0 < args.quota <= _MAX_GRANT:
        raise SetupError(f"a grant is of 1 to {_MAX_GRANT} invitations")
    return GrantQuota(options.node_id(args.node), args.quota)


def _set(args: argparse.Namespace) -> Order:
    name, _, text = args.setting.partition("=")
    try:
        value = float(text) + 0.0  # -0.0 would be another vote.
    except ValueError:
        raise SetupError("give a parameter and a number, such as entry_rate=200") from None
    if fault := overrides.fault(name, value):
        raise SetupError(fault)
    return SetParameter(name, value)


def _private(roster: Roster) -> Order:
    """A founder who comes late to one vote would begin the next, so a person is asked first."""
    order = Privacy(True, since := roster.gate.since)
    if since and not roster.voters_for(order_digest(order)):
        carried = f"The network was last made private at {moment(since / 1000)}."
        print(f"{carried} You begin a new vote, to shut out the links shared since.", file=sys.stderr)
        if sys.stdin.isatty() and sys.stdout.isatty() and not input("Go on? [y/N] ").lower().startswith("y"):
            raise SetupError("no vote was cast")
    return order


def _upgrade(args: argparse.Namespace) -> Order:
    if not is_later(args.release, RELEASE):
        raise SetupError(f"give a release after this one, {RELEASE}, as three numbers with dots between them")
    return UpgradeTo(args.release)


def _shrink(args: argparse.Namespace) -> Order:
    if not (args.hosts or args.relays):
        raise SetupError("give the number that remain with --hosts or --relays; hearthnet status shows it")
    warning = "Vote only if you know that the others are gone for good. Those who remain may all collude."
    print(warning, file=sys.stderr)
    return Shrink(args.relays, args.hosts)


def _expel(args: argparse.Namespace) -> Callable[[Roster], Order]:
    """A short id can be imitated, which gets the imitator expelled at worst. So only this takes one."""
    if not re.fullmatch("[0-9a-fA-F]{8,63}", args.party):
        party = _party(args.party)
        return lambda roster: Expel(operator_named(roster, party))

    def find(roster: Roster) -> Order:
        ids = {*roster.nodes, *_operators(roster)}
        found = sorted(each for each in ids if each.hex().startswith(args.party.lower()))
        if len(found) != 1:
            names = f": {', '.join(each.hex() for each in found)}" if found else ""
            raise SetupError(f"{len(found)} listed ids begin with {args.party}{names}; give the whole id")
        return Expel(operator_named(roster, found[0]))

    return find


def _add_founder(args: argparse.Namespace) -> Callable[[Roster], Order]:
    """Any id can be made a founder, and one that is no operator's would only raise the votes needed."""
    party, on_card = _party(args.party), options.path(args.party).is_file()

    def find(roster: Roster) -> Order:
        order = AddFounder(operator := party if on_card else operator_named(roster, party))
        if not (on_card or operator in _operators(roster) or roster.voters_for(order_digest(order))):
            raise SetupError(
                "no listed node has that id or operator; give the node's card, or wait until it is listed"
            )
        return order

    return find


def _exempt(exempt: bool, args: argparse.Namespace) -> Callable[[Roster], Order]:
    party = _party(args.party)
    return lambda roster: Exempt(roster.founders.owner_of(party) or operator_named(roster, party), exempt)


def _party(text: str) -> bytes:
    """An id as it is, or a card's operator."""
    if not options.path(text).is_file():
        return options.node_id(text)
    card = options.card(options.path(text))
    if not card.application("").endorses(card.id):
        raise SetupError(f"{text} names an operator who has not signed it; ask for a new card")
    return card.operator


def operator_named(roster: Roster, party: bytes) -> bytes:
    """An operator's id names that operator, even if it is a node's too."""
    is_node = party in roster.nodes and party not in _operators(roster)
    return roster.nodes[party].operator if is_node else party


def _operators(roster: Roster) -> Set[bytes]:
    return roster.founders.everyone.union(node.operator for node in roster.nodes.values())


def _vote(motion: Order | Callable[[Roster], Order], args: argparse.Namespace) -> None:
    async def vote(visitor: Visit) -> None:
        if isinstance(motion, BlockTags):
            await visitor.catch_up()
            for part in (parts := texts.open_parts(motion, visitor.ledger.roster)):
                print(printable(f"A vote was open on one form of that text. {await _cast(part, visitor)}"))
            if parts and _needless(motion, visitor.ledger.roster):
                return
            if parts:
                print("Another vote covers all of its forms.")
        print(printable(await _cast(motion, visitor, args.force)))

    visit(options.operator_folder(args.dir), vote)


async def _cast(motion: Order | Callable[[Roster], Order], visitor: Visit, force: bool = False) -> str:
    await visitor.catch_up()
    ledger, roster, key = visitor.ledger, visitor.ledger.roster, visitor.folder.operator
    voter = _voter(visitor)
    order = motion(roster) if callable(motion) else motion
    if reason := _needless(order, roster):
        raise SetupError(reason)
    if isinstance(order, Expel) and not force:
        await _check_expulsion(order, visitor)
    if isinstance(order, AddModel):
        print(_need_of_holders(roster, order.model.name), file=sys.stderr)
    if isinstance(order, GrantQuota) and order.member not in roster.nodes:
        found = await ask_membership(visitor.runtime, visitor.some_relays(), WantMembership(order.member))
        if found and (found.barred or not found.member):
            raise SetupError(
                f"that node {'has been dropped for good' if found.barred else 'is not a member'}"
            )
    signed, counted, carried = order_digest(order), [], set()

    def note(changes: Sequence[Change] | None) -> None:
        for change in changes or ():
            if isinstance(change, Voted) and (change.voter, change.cast) == (voter, signed):
                counted.append(change.ayes[-1])
            elif isinstance(change, Carried):
                carried.add(change.order)

    ledger.watch(note)
    for _ in range(_TRIES):
        visitor.submit(Decree(ledger.time, order), key)
        if await visitor.commits(lambda roster: counted or signed in carried):
            break
    else:
        raise SetupError(_why_untaken(order, roster))
    if not counted or {signed, counted[0].order} & carried:
        if isinstance(order, AddModel):
            await asyncio.sleep(NAMING_BLOCKS * roster.parameters.block_seconds)
        if isinstance(order, Expel) and roster.gate.since:
            return "That carried. To shut out that operator's links too, vote for: hearthnet network private"
        if isinstance(order, Privacy):
            return await _after_privacy(order, visitor)
        if isinstance(order, UpgradeTo) and roster.upgrade.voted:
            return f"That carried, and every node now tells its owner. {readiness.tally(roster)}"
        return f"That carried, and is in effect{' from the next epoch' * isinstance(order, SetParameter)}."
    tally = _tally(roster, counted[0].order)
    return f"Your vote is counted: {tally}. The others run:\n  hearthnet network {counted[0].words}"


def _why_untaken(order: Order, roster: Roster) -> str:
    if isinstance(order, UpgradeTo) and is_later(roster.upgrade.running, RELEASE):
        return f"it is too late, since the network has switched to release {roster.upgrade.running}"
    if reason := _EXPELLED if _seems_done(order, roster) else _needless(order, roster):
        return reason
    return (
        f"the ledger did not take the vote. It takes {_UNSEEN_REFUSALS.get(type(order), '')}only one of a "
        "founder's at a time; check its arguments, or try again in a minute"
    )


async def _after_privacy(order: Privacy, visitor: Visit) -> str:
    if not order.private:
        return "That carried, and is in effect. To take uninvited hosts too, vote for unrestrict."
    made = await visitor.wait(lambda: bool(visitor.ledger.roster.gate.keys), GRACE_MS / 1000)
    then = "Members make new ones with: hearthnet network share" if made else f"{NO_SECRET_YET} Start one."
    return f"That carried. Within a minute, no earlier link gets answers.\n{then}"


def _need_of_holders(roster: Roster, model: str) -> str:
    full = max((roster.abstaining[name] for name in roster.models), default=0)
    return (
        f"Every member host will fetch and load {model}, to judge it. It is refused whenever fewer than "
        f"{least_present(roster)} who are present hold it. {roster.present} are present now"
        + (f", and at least {full} of those already lack a model." if full else ".")
    )


async def _check_expulsion(order: Expel, visitor: Visit) -> None:
    """Any vote may be the last that it takes. Only a halt stops it, since no later vote could mend that."""
    roster = visitor.ledger.roster
    operator = await _expelled_by(order, visitor)
    nodes = {node.id for node in roster.nodes.values() if node.operator == operator}
    halt, lack = await harm_without(visitor, nodes, expelled=True)
    if halt:
        raise SetupError(
            f"without that operator, {halt}. Have those started first, or vote anyway with --force"
        )
    if lack:
        print(f"Without that operator, {lack}.", file=sys.stderr)


async def _expelled_by(order: Expel, visitor: Visit) -> bytes:
    """Only relays know the operator of a node that is no longer listed."""
    roster, party = visitor.ledger.roster, order.party
    if party in roster.founders.everyone or any(node.operator == party for node in roster.nodes.values()):
        return party
    if not (found := await ask_membership(visitor.runtime, visitor.some_relays(), WantMembership(party))):
        raise SetupError("no relay said whose id that is; try again, or vote anyway with --force")
    return found.operator or party


async def _withdraw(visitor: Visit) -> None:
    await visitor.catch_up()
    voter = _voter(visitor)
    if not (ayes := visitor.ledger.roster.ayes.get(voter)):
        raise SetupError("you have no open vote; one that has carried can't be withdrawn")
    carried: set[bytes] = set()
    visitor.ledger.watch(
        lambda changes: carried.update(c.order for c in changes or () if isinstance(c, Carried))
    )
    visitor.submit(Retract(visitor.ledger.time), visitor.folder.operator)
    if not await visitor.commits(lambda roster: not roster.ayes.get(voter)):
        raise SetupError("the ledger did not take that, so your votes are still open; try again")
    for aye in ayes:
        fate = "This carried first" if aye.order in carried else "Your vote is withdrawn"
        print(printable(f"{fate}: {aye.words or 'a vote from before the upgrade'}"))


def _voter(visitor: Visit) -> bytes:
    if (voter := visitor.ledger.roster.founders.operator_of(visitor.folder.operator.id)) is None:
        raise SetupError(f"only founders may do this, and the operator of {visitor.folder.path} is not one")
    return voter


def _tally(roster: Roster, order: bytes) -> str:
    return f"{len(roster.voters_for(order))} of the {roster.founders.threshold} votes that it takes"


async def _list(visitor: Visit) -> None:
    await visitor.catch_up()
    roster, founders = visitor.ledger.roster, visitor.ledger.roster.founders
    lines = [f"{len(founders.active)} founders count, and a decree takes {founders.threshold} of them."]
    lines += _ids("Founders", founders.active)
    lines += _ids("Not seen for four weeks", founders.amendments.away)
    lines += _ids("Expelled", founders.amendments.expelled)
    lines += _ids("May have a third of the committee", roster.exemptions)
    lines += _ids("Made the private network's secret", roster.gate.makers)
    now = roster.epoch.number
    for each in roster.overrides:
        lines.append(f"  {each.name} is {each.value:g} from epoch {each.epoch}, and this is epoch {now}.")
    lines += [f"  {readiness.tally(roster)}"] if roster.upgrade.voted else []
    # Sorting puts a vote's words after the empty ones that an earlier release left.
    motions = dict(sorted((aye.order, aye.words) for ayes in roster.ayes.values() for aye in ayes))
    for order, words in sorted(motions.items(), key=lambda motion: motion[1]):
        voters = roster.voters_for(order)
        lines += ["", f"hearthnet network {words}" if words else "A vote from before the upgrade"]
        again = " One of its voters must run it again." * (len(voters) >= founders.threshold)
        lines += [f"  It has {_tally(roster, order)}.{again}", *_ids("For", voters)]
    if not motions:
        lines += ["", "No vote is open."]
    print(printable("\n".join(lines)))


def _ids(title: str, operators: Iterable[bytes]) -> list[str]:
    ids = " ".join(sorted(operator.hex()[:8] for operator in operators))
    return textwrap.wrap(f"{title}: {ids}", 100, initial_indent="  ", subsequent_indent="    ") if ids else []


def _needless(order: Order, roster: Roster) -> str | None:
    """Why the order would change nothing, as far as the roster shows."""
    if isinstance(order, Expel) and roster.is_expelled(order.party):
        return _EXPELLED
    if isinstance(order, AddFounder) and is_barred(roster, order.operator):
        return "that operator was expelled, or had a host dropped"
    if isinstance(order, GrantQuota) and order.member not in roster.nodes:
        return None  # It may be a member that is away.
    return objection(roster, order, roster.nodes.get)


def _seems_done(order: Order, roster: Roster) -> bool:
    """Whether it expels an operator whose listed nodes are dropped. Only the ledger knows of any others."""
    if not isinstance(order, Expel) or order.party in roster.founders.everyone:
        return False
    return {node.standing for node in roster.nodes.values() if node.operator == order.party} == {
        Standing.DROPPED
    }
