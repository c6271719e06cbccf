"""`hearthnet network`: creating a network and letting people in. `votes` has the other actions."""

import argparse
import sys
import time
from collections import Counter
from collections.abc import Callable
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from hearthnet.cli import options, votes
from hearthnet.cli.links import short_link
from hearthnet.ledger.follow import checkpoints
from hearthnet.ledger.follow.messages import Membership, WantMembership
from hearthnet.ledger.founders import Founders
from hearthnet.ledger.gate import GRACE_MS
from hearthnet.ledger.roster import Roster
from hearthnet.ledger.state.book import genesis_image
from hearthnet.ledger.state.founding import GenesisError, found, founding_quotas
from hearthnet.ledger.state.invitations import Lapse
from hearthnet.ledger.state.transactions import Offer, encode_transaction
from hearthnet.net.wire import encode
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.files import exists, read_text, write_json
from hearthnet.node.folder import Folder, network_name
from hearthnet.node.invitation_links import Ticket, dated_offer, issue, revoke_all, try_out
from hearthnet.node.joining import JoinFile, parse_join_file
from hearthnet.node.listed import is_barred, is_dropped, is_member
from hearthnet.node.lock import editing
from hearthnet.node.losses import losses
from hearthnet.node.members import ask_membership
from hearthnet.node.needs import census
from hearthnet.node.secrets_file import own_nodes, secrets_in
from hearthnet.node.visit import Visit, visit, visit_as_member

# The longest link, since Linux passes at most 128 KB in one argument, and the longest that any chat carries.
_MAX_LINK = 100_000
_CHAT_MESSAGE = 2000
# Among fewer, a gateway keeps a short link's relay as an entry, which would show whose link it joined by.
# So it does if the sender has more than such a part of the hosts.
_PEOPLE_FOR_SHORT_LINKS = 12
_MAX_LINK_DAYS = 90

_BANNED = "that node or its operator is banned for good, and no invitation brings it back"


def register(parser: argparse.ArgumentParser) -> None:
    actions = parser.add_subparsers(title="actions", metavar="ACTION", required=True)

    def action(name: str, act: Callable[[argparse.Namespace], None], summary: str) -> argparse.ArgumentParser:
        subparser = actions.add_parser(name, help=summary, description=summary)
        subparser.set_defaults(act=act)
        if act is not _create:
            options.add_any_dir(subparser)
        subparser.add_argument("--out", type=options.path, metavar="FILE", help="write a file, not a link")
        return subparser

    create = action("create", _create, "make a network from its founders' cards")
    create.add_argument("cards", type=options.path, nargs="+", metavar="CARD")
    create.add_argument("--name", required=True)
    create.add_argument("--private", action="store_true", help="serve only users with a member's link")
    options.add_network(create)
    action("share", _share, "make a link or file with which others can join, with a recent checkpoint")
    invite = action("invite", _invite, "make a relay or host a member")
    invite.add_argument("node", nargs="?", metavar="ID|CARD", help="without it, make a link for one use")
    invite.add_argument("--days", type=float, default=7, metavar="N", help="how long it is good (default: 7)")
    invite.add_argument("--quota", type=options.count, default=0, metavar="N", help="invitations to hand on")
    summary = "revoke all of your unused invitations, whichever of your nodes made them"
    revoke = actions.add_parser("revoke-links", help=summary, description=summary)
    revoke.set_defaults(act=_revoke_links)
    options.add_any_dir(revoke)
    votes.register(actions.add_parser)


def run(args: argparse.Namespace) -> int:
    args.act(args)
    return 0


def _create(args: argparse.Namespace) -> None:
    if not (models := [options.model(name) for name in args.model]):
        raise SetupError("a network needs a model; name one with --model")
    cards = [options.card(path) for path in args.cards]
    applications = {card.id: card.application(models[0].name) for card in cards}
    addresses = Counter(application.address for application in applications.values() if application.address)
    if shared := [address for address, relays in addresses.items() if relays > 1]:
        raise SetupError(f"several relays' cards have the address {shared[0]}; each needs its own")
    parameters = options.parameters([("founder_quota", 0), *args.set])
    with reporting(GenesisError):
        genesis = found(args.name, int(time.time() * 1000), parameters, models, applications, args.private)
    _deliver(JoinFile.of(genesis), args.out)
    founders = Founders(genesis)
    _tell(f"Created {network_name(genesis)}. Each founder should see that name and number on joining.")
    _tell(
        f"The cards have {len(founders.everyone)} operators. Check that this is the number of "
        "people: two operator keys give one person two votes, and two places in a query."
    )
    if args.private:
        _tell("It is private. Once it runs, members make links for users with: hearthnet network share")
    _tell(f"A decree or a recovery takes the votes of {founders.threshold} founding operators.")
    if not parameters.founder_quota:
        held, quotas = founding_quotas(genesis), Counter[bytes]()
        for node in genesis.founders:
            quotas[node.operator] += held[node.id]
        span = " to ".join(map(str, sorted({min(quotas.values()), max(quotas.values())})))
        _tell(f"Each founder has {span} invitations, too few to take a jury. A vote can grant more.")
    roster = Roster(genesis, genesis_image(genesis))
    _tell(*census(roster).lines(), *losses(roster).lines())


def _share(args: argparse.Namespace) -> None:
    folder = options.joined(args.dir)[-1]
    file = visit(folder, _shared_file)
    roster = checkpoints.read(file.genesis, file.checkpoint)[1]
    fleets = Counter(host.operator for host in roster.hosts() if host.number in roster.pooled)
    own = 0 if folder.config.role == "gateway" else fleets[folder.operator.id]
    large = len(fleets) >= _PEOPLE_FOR_SHORT_LINKS and own * _PEOPLE_FOR_SHORT_LINKS <= fleets.total()
    # Guard: test_a_clubs_link_chooses_none_of_the_entries
    # Without it: _deliver(file, args.out, folder)
    _deliver(file, args.out, folder if large else None)
    if file.secret:
        _tell("Send that in private. Whoever has it gets answers, until the founders next vote for private.")


async def _shared_file(visitor: Visit) -> JoinFile:
    """Also in a halt, which may be waiting for a relay that needs it."""
    try:
        file = await _join_file(visitor)
    except SetupError as error:
        if not visitor.at_halt or visitor.ledger.withheld_by_all:
            raise
        use = "This names its last block, and is of use only to restore a relay, or to start a witness."
        _tell(str(error).splitlines()[0], use)
        return JoinFile.of(visitor.folder.genesis, visitor.checkpoint())
    return replace(file, secret=await _secret(visitor))


async def _secret(visitor: Visit) -> bytes | None:
    """A private network's, as the owner's own relay or host was told it. A user's link is not passed on."""
    roster, nodes = visitor.ledger.roster, own_nodes(visitor.folder)
    if not roster.gate.since:
        return None
    if any(exists(node.config_path) and node.lock.holder() for node in nodes):  # It may be about to hear.
        await visitor.wait(lambda: bool(roster.gate.secret_among(secrets_in(*nodes))), GRACE_MS / 1000)
    if not (secret := roster.gate.secret_among(secrets_in(*nodes))):
        raise SetupError(
            "this network is private, so only a member's relay or host can share a link, once it has been "
            "online since the last vote for that. If you have one, start it, or give its folder with --dir"
        )
    return secret.seed


async def _join_file(visitor: Visit) -> JoinFile:
    await visitor.catch_up()
    return JoinFile.of(visitor.folder.genesis, visitor.checkpoint())


class _UnableError(SetupError):
    """This node can't invite, but another of its owner's may."""


def _invite(args: argparse.Namespace) -> None:
    if not 0 < args.days <= _MAX_LINK_DAYS:
        raise SetupError(f"--days must be over 0, and at most {_MAX_LINK_DAYS}")
    if args.node is None:
        make = partial(_link, args.quota, args.days * 86_400)
        advice = (
            "Send that in private. The first to use it becomes a member, if the node has begun to serve "
            f"within {args.days:g} days:\n"
            "  hearthnet host --join LINK"
        )
    else:
        invitee, card = options.node_id(args.node), options.path(args.node)
        operator = options.card(card).operator if card.is_file() else None
        make = partial(_invitation, invitee, operator, args.quota, args.days * 86_400)
        advice = (
            "Send that to the node's owner, who starts the node with --join. It is of use to no other node, "
            f"and that one must have begun to serve within {args.days:g} days."
        )
    folders, refusals = options.joined(args.dir, options.LISTED_ROLES), []
    for folder in (each for each in folders if each.genesis == folders[0].genesis):
        try:
            file = visit_as_member(folder, make)
        except _UnableError as error:
            refusals.append(str(error))
            continue
        if file:
            _deliver(file, args.out, folder)
            _tell(advice)
        return
    raise SetupError("\n".join(refusals))


async def _link(quota: int, seconds: float, visitor: Visit) -> JoinFile | None:
    file = await _join_file(visitor)
    await _check_member(visitor)
    await _check_quota(visitor, quota)
    return replace(file, invitation=encode(issue(visitor, quota, seconds)))


def _revoke_links(args: argparse.Namespace) -> None:
    """The folders may have different operators or networks, so each is tried."""
    revoked, failures = False, []
    for folder in options.joined(args.dir, options.LISTED_ROLES):
        try:
            if visit_as_member(folder, revoke_all):
                _tell(f"All unused invitations of the operator of {folder.path} are revoked.")
                revoked = True
        except SetupError as error:
            failures.append(f"the invitations of {folder.path} may still be good: {error}")
    if failures:
        raise SetupError("\n".join(failures))
    if not revoked:
        raise SetupError("only a member makes invitations; give a member's folder with --dir")


async def _check_member(visitor: Visit) -> None:
    roster, node, path = visitor.ledger.roster, visitor.folder.key.id, visitor.folder.path
    if node in roster.nodes:
        found = Membership(is_member(roster, node), is_dropped(roster, node))
    else:
        found = await _while_away(visitor, 0)
    if not found.member:
        raise _UnableError(
            f"only a member can invite, and the node in {path} is not one; "
            "if you run another, give its folder with --dir"
        )
    if found.barred:
        raise _UnableError(f"the node in {path} has been dropped for good, so it can't invite")


async def _check_quota(visitor: Visit, handed_on: int) -> None:
    key, quota = visitor.folder.key, None
    if node := visitor.ledger.roster.nodes.get(key.id):
        quota = founding_quotas(visitor.folder.genesis).get(key.id) if node.quota is None else node.quota
        short = quota is not None and quota <= handed_on
        # Links that expired with no one listed are refunded by the next that is used. No roster shows that.
        if short and (found := await try_out(visitor, handed_on)) and found.lapse == Lapse.NONE:
            return
    else:
        short = (await _while_away(visitor, handed_on)).lapse == Lapse.NO_QUOTA
    if short:
        has = "fewer" if quota is None else quota
        raise _UnableError(
            f"that takes {handed_on + 1} of this node's invitations, and it has {has}; "
            f"founders grant more with: hearthnet network grant-quota {key.id.hex()} N"
        )
    if quota:
        _tell(f"The node in {visitor.folder.path} has {quota} invitations. Each is counted once it is used.")


async def _while_away(visitor: Visit, handed_on: int) -> Membership:
    """A member that rests or has left is on no roster, and keeps its quota."""
    if not (found := await try_out(visitor, handed_on)):
        raise SetupError("no relay says whether this node may invite; try again")
    return found


async def _invitation(
    invitee: bytes, operator: bytes | None, quota: int, seconds: float, visitor: Visit
) -> JoinFile | None:
    """A host that is listed already needs no file."""
    file, roster, key = await _join_file(visitor), visitor.ledger.roster, visitor.folder.key
    body = dated_offer(visitor, invitee, quota, seconds)
    await _check_member(visitor)
    barred = operator and body.key not in roster.nodes and is_barred(roster, operator)
    if barred or is_dropped(roster, body.key):
        raise SetupError(_BANNED)
    if is_member(roster, body.key):
        # One that has just so many is as this command would leave it, and it may have been run before.
        has = body.quota if roster.nodes[body.key].quota == body.quota else 0
        _check_handed_on(body, has)
        holds = f", with {has} invitations" if has else ""
        _tell(f"That node is a member already{holds}, so no invitation was spent.")
        return None
    await _check_quota(visitor, body.quota)
    if body.key not in roster.nodes:
        await _check_unlisted(body, operator, visitor)
        return replace(file, invitation=encode_transaction(roster.network, key, body))
    visitor.submit(body)
    if not await visitor.commits(lambda roster: is_member(roster, body.key)):
        raise SetupError(
            "the ledger did not take the invitation: your quota is too small, or the host is dropped"
        )
    _check_handed_on(body, roster.nodes[body.key].quota or 0)
    _tell("That node is a member now.")
    return None


async def _check_unlisted(body: Offer, operator: bytes | None, visitor: Visit) -> None:
    found = await ask_membership(visitor.runtime, visitor.some_relays(), WantMembership(body.key, operator))
    if found and found.barred:
        raise SetupError(_BANNED)
    if found and found.member:
        _check_handed_on(body, 0)
    if not found and body.quota:
        raise SetupError("no relay says whether that node is a member already; try again")


def _check_handed_on(body: Offer, given: int) -> None:
    """Only a node's first invitation counts, and that may be someone else's."""
    if given < body.quota:
        raise SetupError(
            "that node is a member already, by an earlier invitation, so this one hands nothing on; "
            f"founders grant more with: hearthnet network grant-quota {body.key.hex()} {body.quota}"
        )


def _deliver(offer: JoinFile, out: Path | None, sender: Folder | None = None) -> None:
    if out:
        with editing(out):
            before = _join_file_at(out)
            write_json(out, offer, secret=bool(offer.secret or Ticket.read(offer.invitation)))
        other = before and before.network != offer.network and network_name(before.genesis)
        _tell(f"Wrote {out}, in place of the file of {other}." if other else f"Wrote {out}.")
    elif sender and (link := short_link(offer, sender)):
        print(link)
    elif len(link := offer.link()) > _MAX_LINK:
        raise SetupError("this network is too large for a link; write a file with --out")
    else:
        print(link)
        if len(link) > _CHAT_MESSAGE and sys.stdout.isatty():
            _tell(f"The link has {len(link):,} characters. If a chat cuts it, send a file made with --out.")


def _join_file_at(path: Path) -> JoinFile | None:
    """Any other file may be the only copy of a key or a card."""
    if not (path.is_file() and path.stat().st_size):
        return None
    folder = Folder(path.resolve().parent)
    if path.resolve() == folder.genesis_path and exists(folder.key_path):
        raise SetupError(f"{path} is a node's own; choose another --out")
    try:
        return parse_join_file(read_text(path).strip(), str(path))
    except SetupError as error:
        raise SetupError(f"{path} exists, and is no join file; choose another --out") from error


def _tell(*lines: str) -> None:
    """Standard output is kept for the link."""
    print(*lines, sep="\n", file=sys.stderr)
