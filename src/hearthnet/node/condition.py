"""A node's condition: what is wrong, since when, and what to do.

`assess` alone decides it. The log, the page, `status`, `doctor`, /health and /metrics show what it returns.

Invariants:
1. Problems come worst first, in the order of `Cause`.
2. Without a lease, nothing that can change is read from the roster.
   Without a link, the network is not blamed.
3. A command is whole, with its arguments and its folder, so that it can be pasted.
"""

import math
import shlex
import time
from collections.abc import Iterable, Iterator
from contextlib import suppress
from enum import StrEnum, auto
from typing import NamedTuple

import msgspec

from hearthnet.ledger.follow import checkpoints, marks
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.jury import jurors_needed
from hearthnet.ledger.records import Node, Standing, Verdict
from hearthnet.ledger.refusals import closure, hindrance, is_thin, refusal
from hearthnet.ledger.roster import Roster, offering
from hearthnet.ledger.seating import is_full
from hearthnet.ledger.state.epochs import OPEN_SECONDS
from hearthnet.ledger.state.invitations import invitation_for
from hearthnet.ledger.view import Ledger
from hearthnet.net.link import HUNG_UP, OTHER_VERSION
from hearthnet.net.runtime import PeerError
from hearthnet.node.config import HostConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.needs import lack_of_relays
from hearthnet.node.secrets_file import usable_secrets
from hearthnet.overlay.client.checkup import OTHERS_ANSWER
from hearthnet.overlay.keyring import ASK_FOR_LINK, NO_SECRET_YET, SHUT_OUT

# How long without a link counts as cut off. A lost one is dialled again within three seconds.
CUT_OFF_SECONDS = 5.0
LOOK_AROUND = "To ask each relay, and see who is missing:"
"""The end of each remedy whose command is `status --network`."""
_LAPSED = "its invitation has expired, been used or revoked, or lacks quota"
_IF_NEW = "If it has never been a member, that fails"
_INVITE_AGAIN = "If this lasts, have a member who has quota run this, and give the link after --join:"
_END_FORK = (
    "If the ledger runs for others, start the node again with --join and a new link. If not, the "
    "founders must stop the relays of one branch, and run hearthnet recover on the other."
)


class Cause(StrEnum):
    OUTDATED = auto()
    DROPPED = auto()
    COPIED = auto()
    WRONG_OPERATOR = auto()
    WRONG_KEY = auto()
    STOPPING = auto()
    RESTING = auto()
    MODEL_UNLOADED = auto()
    FORKED = auto()
    CANNOT_VOTE = auto()
    OTHER_NETWORK = auto()
    CUT_OFF = auto()
    HALTED = auto()
    CATCHING_UP = auto()
    UNREACHABLE = auto()
    UNINVITED = auto()
    SHUT_OUT = auto()
    WRONG_MODEL = auto()
    SUSPENDED = auto()
    CLOSED = auto()
    LACKING = auto()
    WAITING = auto()
    """The role's own account of why it isn't ready, which any other such cause replaces."""
    CANNOT_JUDGE = auto()
    NEAR_HALT = auto()
    UPGRADE = auto()
    """It is news, and no fault."""


_OFF_DUTY = {Cause.RESTING, Cause.MODEL_UNLOADED}
_WARNINGS = {Cause.LACKING, Cause.CANNOT_JUDGE, Cause.NEAR_HALT, Cause.UPGRADE}


class Problem(msgspec.Struct, frozen=True):
    cause: Cause
    text: str
    remedy: str = ""
    command: str = ""
    since: float | None = None
    """In Unix seconds: when it began, or else when the node first saw it."""

    def stops(self, role: str) -> bool:
        """Whether it keeps a node from doing its part. A closed network needs its relays to reopen."""
        return self.cause not in _WARNINGS and (self.cause, role) != (Cause.CLOSED, "relay")

    def lines(self) -> list[str]:
        since = f" Since {moment(self.since)}." if self.since else ""
        return list(filter(None, (self.text + since, self.remedy, self.command and f"  {self.command}")))


class Contact(NamedTuple):
    """How a node's links to relays stand."""

    linked: bool
    trouble: str = ""
    """What a failed dial showed, as a sentence."""
    waited: float = float("inf")
    """Seconds for which it has had no link, or has had links and no new block."""


def assess(
    folder: Folder,
    ledger: Ledger,
    contact: Contact,
    spare_seats: int | None = None,
    verdict: Verdict | None = None,
    own: Iterable[Problem] = (),
    member: bool = False,
) -> list[Problem]:
    """`verdict` gave this node its standing, and `own` is what only its running process can know.

    `member` says that it is known as one even if it is off the roster, and so needs no invitation.
    The work does not grow with the roster, so this may run at every block.
    """
    found = list(own)
    leased, roster, role = ledger.leased(), ledger.roster, folder.config.role
    node = roster.nodes.get(folder.key.id)
    standing = node.standing if node else verdict and verdict.standing
    expelled = role == "relay" and roster.is_expelled(folder.operator.id)
    proven = not isinstance(ledger, Follower) or ledger.is_proven
    if expelled or (standing is Standing.DROPPED and proven):
        text, since = ("Expelled by the founders.", None) if expelled else _reason(Standing.DROPPED, verdict)
        remedy = f"That is for good, and holds for every {role} of its operator. To stop it:"
        found = [each for each in found if each.cause not in _OFF_DUTY]  # It has no duty to go back to.
        found.append(Problem(Cause.DROPPED, text, remedy, command(folder, "leave"), since))
    else:
        if role != "gateway":
            found += _wrong_keys(folder, node if leased else None)
        if leased:
            found += (*_place(folder, roster, verdict, member), *_gate(folder, ledger))
        if any(each.cause in _OFF_DUTY for each in found):
            found = [each for each in found if each.cause is not Cause.UNINVITED]  # It asks for no place.
            # Its absence may be why queries are refused.
            found += _service(folder, roster, None) if leased and contact.linked else ()
        else:
            found += assess_network(folder, ledger, contact, spare_seats, member)
    if any(each.stops(role) and each.cause is not Cause.WAITING for each in found):
        found = [each for each in found if each.cause is not Cause.WAITING]
    return worst_first(found)


def assess_network(
    folder: Folder, ledger: Ledger, contact: Contact, spare_seats: int | None, member: bool = False
) -> list[Problem]:
    """The part of `assess` that is about the network, as seen from here."""
    if isinstance(ledger, Follower) and ledger.foreign:
        text = "Relays send blocks that don't follow from this node's genesis, so that was probably altered."
        remedy = f"If this lasts, move genesis.json and state out of {folder.path}, and --join with a link."
        return [Problem(Cause.OTHER_NETWORK, text, remedy)]
    if not contact.linked:
        return [_unlinked(folder, contact)]
    if isinstance(ledger, Follower) and ledger.rest.resting:
        return []
    if not ledger.leased():
        return [_unleased(folder, ledger, contact, member)]
    return list(_service(folder, ledger.roster, spare_seats))


def worst_first(problems: Iterable[Problem]) -> list[Problem]:
    return sorted(problems, key=lambda problem: list(Cause).index(problem.cause))


def command(folder: Folder, *words: object) -> str:
    return shlex.join(map(str, ("hearthnet", *words, "--dir", folder.path.absolute())))


def _look(folder: Folder, advice: str = "") -> tuple[str, str]:
    """A remedy and its command, for a fault that lies with others."""
    return f"{advice} {LOOK_AROUND}".lstrip(), command(folder, "status", "--network")


def moment(seconds: float) -> str:
    """A Unix time on this machine's clock, and how long ago that was."""
    age = max(0, round(time.time() - seconds))
    size, unit = next(
        (each for each in ((86400, "days"), (3600, "h"), (60, "min")) if age >= 2 * each[0]), (1, "s")
    )
    return f"{time.strftime('%Y-%m-%d %H:%M:%S', time.localtime(seconds))} ({age // size} {unit} ago)"


def _reason(standing: Standing, verdict: Verdict | None) -> tuple[str, float | None]:
    """Why a host has this standing, and since when."""
    if verdict and verdict.standing is standing:
        return verdict.reason, verdict.time / 1000
    return f"{standing.name.capitalize()}, by a verdict that has yet to be fetched.", None


def forked(height: int) -> Problem:
    text = f"The ledger has two branches, which differ at block {height}, so this node has stopped serving."
    return Problem(Cause.FORKED, text, _END_FORK)


def _unlinked(folder: Folder, contact: Contact) -> Problem:
    if not contact.trouble and contact.waited < CUT_OFF_SECONDS:
        return Problem(Cause.CATCHING_UP, "Connecting to the relays.")
    cause = (
        contact.trouble or "Either this machine's connection is down, or the relays that it has tried are."
    )
    reach = "it has lost its entries" if contact.trouble == OTHERS_ANSWER else "it reaches no relay"
    text = f"Cut off: {reach}, so the network's state is unknown. {cause}"
    advice = "If this lasts, check the connection. If relays have moved, --join with a fresh join file."
    if folder.config.role == "gateway":
        advice += (
            f" Only if no entry will return, stop the gateway, and run: {command(folder, 'start-afresh')}."
        )
    answered = contact.trouble.startswith((HUNG_UP, OTHER_VERSION, OTHERS_ANSWER))
    return Problem(Cause.CUT_OFF, text, *_look(folder, "" if answered else advice))


def _unleased(folder: Folder, ledger: Ledger, contact: Contact, member: bool) -> Problem:
    waking = isinstance(ledger, Follower) and ledger.rest.waking
    if waking or contact.waited < ledger.roster.parameters.lease_seconds / 2:
        # Only a listed relay gets a lease, so one that the ledger won't list would catch up for ever.
        known = member or folder.key.id in ledger.roster.nodes
        if folder.config.role == "relay" and not (known or _founded(folder)):
            return Problem(
                Cause.CATCHING_UP,
                f"Catching up with the ledger, and asking to be listed. {_IF_NEW} if it has no invitation, "
                f"if {_LAPSED}, or if its operator is banned.",
                _INVITE_AGAIN,
                _invite(folder),
            )
        return Problem(Cause.CATCHING_UP, "Catching up with the ledger.")
    if isinstance(ledger, Follower) and ledger.withheld and not ledger.forked_at():
        text = "No new block comes, so queries are refused. A relay says that the ledger has two branches."
        return Problem(Cause.FORKED, text, *_look(folder, _END_FORK))
    if not (ledger.height or _has_seen_blocks(folder)):
        text = "Relays answer, but have sent no block, so queries are refused."
        advice = (
            "A new ledger begins once three quarters of the founding relays and over two fifths of the hosts "
            "run. If this one has run before, its relays' own status says what they lack."
        )
        return Problem(Cause.HALTED, text, *_look(folder, advice))
    text = "The ledger has halted: relays answer, but have no new block, so queries are refused."
    advice = (
        "It resumes once over two thirds of the committee run with right clocks. If the missing are gone "
        "for good, founders can restart it: hearthnet recover."
    )
    if folder.config.role == "host":  # One on a lost branch stays linked, and can use no block.
        advice += " If it runs for others, --join with a new link."
    if isinstance(ledger, Follower) and ledger.witness.waited_for:
        advice = (
            "They have restarted, and wait for more member hosts to confirm that no verdict is lost. Start "
            "the hosts. If those are gone for good, founders can restart it: hearthnet recover."
        )
        if ledger.witness.key and ledger.witness.is_blank and ledger.height:
            advice += (
                " This host is new or was restored without its store, so it counts as gone, unless the "
                f"recovery names it with --empty-hosts {folder.key.id.hex()}"
            )
    return Problem(Cause.HALTED, text, *_look(folder, advice), ledger.time / 1000 if ledger.height else None)


def _has_seen_blocks(folder: Folder) -> bool:
    """By the files that outlast a store."""
    with suppress(SetupError, PeerError):
        block = marks.read(folder.mark).block
        return (block.head if block else checkpoints.read(folder.genesis, folder.checkpoint)[0]).height > 0
    return False


def _place(
    folder: Folder, roster: Roster, verdict: Verdict | None, member: bool = False
) -> Iterator[Problem]:
    """What keeps a host or relay from its place on the roster."""
    config, node = folder.config, roster.nodes.get(folder.key.id)
    if node and node.standing is Standing.SUSPENDED:
        text, since = _reason(Standing.SUSPENDED, verdict)
        remedy = "Leave it running: it is challenged again by itself, and serves once it has passed."
        yield Problem(Cause.SUSPENDED, text, remedy, since=since)
    invited_only = config.role == "relay" or (config.role == "host" and roster.invited_only)
    needs_invitation = invited_only and not member
    if needs_invitation and not (folder.invitation or (node and node.member) or _founded(folder)):
        yield Problem(
            Cause.UNINVITED,
            f"It needs an invitation, if it has had none: this network takes only invited {config.role}s.",
            "Have a member run this. If it prints a link, start the node again with that after --join:",
            _invite(folder),
        )
    elif config.role == "relay" and not node and (tree := _full_tree(folder, roster)):
        text = f"With one more relay, founder {tree.hex()[:8]} and its guests could commit blocks alone."
        remedy = "It is listed once other founders have brought in more relays, or the founders vote:"
        yield Problem(Cause.UNINVITED, text, remedy, f"hearthnet network exempt {tree.hex()}")
    elif needs_invitation and not node and folder.invitation:
        text = f"Asking to be listed. {_IF_NEW} if {_LAPSED}."
        yield Problem(Cause.UNINVITED, text, _INVITE_AGAIN, _invite(folder))
    elif node and not node.member and node.sealing_key and folder.invitation:
        text = "It is no member yet. Its invitation may have expired, been used or revoked, or lack quota."
        yield Problem(Cause.LACKING, text, "If this lasts, have a member run:", _invite(folder))
    if not (isinstance(config, HostConfig) and config.model):
        return
    if config.model not in roster.models:
        yield retired(folder, roster, config.model)
    elif node and node.model != config.model:
        epoch = roster.parameters.epoch_seconds
        minutes = math.ceil((max(2, math.ceil(OPEN_SECONDS / epoch)) + 2) * epoch / 60)
        remedy = (
            f"Leave it running. It takes the challenge for {config.model} up to {minutes} minutes after the "
            "change, when its last answers can't be judged any more."
        )
        yield Problem(Cause.WRONG_MODEL, f"Still listed for {node.model}.", remedy)


def _gate(folder: Folder, ledger: Ledger) -> Iterator[Problem]:
    gate, lease = ledger.roster.gate, ledger.roster.parameters.lease_seconds
    if not (gate.since and folder.config.role == "gateway"):
        return
    if gate.shuts_out(usable_secrets(folder), ledger.time, lease):
        rejoin = command(folder, "gateway", "--join", "LINK")
        words = (SHUT_OUT, ASK_FOR_LINK, rejoin) if gate.keys else (NO_SECRET_YET, "", "")
        yield Problem(Cause.SHUT_OUT, *words)


def _invite(folder: Folder) -> str:
    return f"hearthnet network invite {folder.key.id.hex()}"


def _wrong_keys(folder: Folder, listed: Node | None) -> Iterator[Problem]:
    """The ledger ignores a node that names another role or operator than its first."""
    known = listed or next((each for each in folder.genesis.founders if each.id == folder.key.id), None)
    if known and (role := known.role.name.lower()) != folder.config.role:
        text = f"It has the wrong node key: the network knows that as a {role}'s."
        remedy = f"Stop it, and put its own node.key in {folder.path}. Two nodes' keys may have been swapped."
        yield Problem(Cause.WRONG_KEY, text, remedy)
    elif known and known.operator != folder.operator.id:
        yield Problem(
            Cause.WRONG_OPERATOR,
            f"It has the wrong operator key: the network knows it under operator {known.operator.hex()[:8]}.",
            f"Stop it, move {folder.operator_path} away, and start it with that operator's key:",
            command(folder, folder.config.role, "--operator", "operator.key"),
        )


def _full_tree(folder: Folder, roster: Roster) -> bytes | None:
    """The tree that this relay would join, if that may list no more."""
    found = invitation_for(folder.key.id, roster.network, folder.invitation)
    inviter = roster.nodes.get(found.inviter) if found else None
    tree = roster.founders.owner_of(folder.operator.id) or (inviter.tree if inviter else None)
    return tree if tree and is_full(roster, tree) else None


def _founded(folder: Folder) -> bool:
    """A founding node is a member even while it is off the roster."""
    return any(founder.id == folder.key.id for founder in folder.genesis.founders)


def retired(folder: Folder, roster: Roster, model: str) -> Problem:
    text = (
        f"The network does not have {model} as this host does. It has: {', '.join(roster.models) or 'none'}."
    )
    if not roster.models:
        return Problem(Cause.WRONG_MODEL, text, "Its founders must add a model.")
    restart = command(folder, "host", "--model", next(iter(roster.models)))
    return Problem(Cause.WRONG_MODEL, text, "Stop the host, and start it with one of those:", restart)


def _service(folder: Folder, roster: Roster, spare_seats: int | None) -> Iterator[Problem]:
    own = folder.config.model if isinstance(folder.config, HostConfig) else ""
    models = [own] if own in roster.models else roster.models
    refusals = [refusal(roster, model) or "" for model in models]
    node = roster.nodes.get(folder.key.id) if isinstance(folder.config, HostConfig) else None
    if text := closure(roster):
        yield Problem(Cause.CLOSED, text, *_reopening(folder, roster))
    elif not models:
        advice = "Its founders must vote for one, with hearthnet network add-model."
        yield Problem(Cause.LACKING, "The network has no model.", advice)
    elif (lack := lack_of_relays(roster.numbered[each] for each in roster.relay_numbers)) or all(refusals):
        text = f"The network lacks {lack}." if lack else f"Queries are refused. {' '.join(refusals)}"
        thin = not lack and is_thin(roster, roster.present)
        remedy = _reopening(folder, roster) if thin else _look(folder, "Members can invite more.")
        yield Problem(Cause.LACKING, text, *remedy)
    elif node and node.model in roster.models and offering(node) and (text := hindrance(roster, node)):
        yield Problem(Cause.LACKING, text, *_look(folder, "Members can invite more."))
    if spare_seats is not None and spare_seats < max(roster.epoch.votes().values(), default=1):
        state = "one loss from halting" if spare_seats >= 0 else "about to halt, as too few seats can vote"
        yield Problem(Cause.NEAR_HALT, f"The ledger is {state}.", *_look(folder))


def _reopening(folder: Folder, roster: Roster) -> tuple[str, str]:
    """A remedy and its command. A vote is offered only to a founder, with what else it will take."""
    if folder.config.role == "gateway" or not roster.founders.operator_of(folder.operator.id):
        return _look(folder)
    if not roster.shrinks_to(max(1, roster.present), 0):
        return _look(folder, "Members can invite more.")
    remedy = (
        "Ask the missing to come back; hearthnet status --network names them. "
        f"If you know that they are gone for good, {roster.founders.threshold} founders can reopen it"
    )
    short = jurors_needed(roster) - roster.present
    then = f", and may then have to invite {short} more hosts before it serves" if short > 0 else ""
    vote = command(folder, "network", "shrink", "--hosts", max(1, roster.present))
    return f"{remedy}{then}. Each votes with:", vote
