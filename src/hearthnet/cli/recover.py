"""`hearthnet recover`: restart a ledger that has halted, without the relays that are gone.

Each step first sees for itself that no block is coming. A recovery lapses if the ledger moves on without it.
Each also looks at what the nodes on this machine have seen: it loses no verdict or decree of theirs unless
told to, and overlooks no recovery that they know.
"""

import argparse
import asyncio
import os
import re
import time
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from contextlib import closing, suppress
from functools import cache, partial, reduce
from itertools import compress, islice
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from hearthnet.cli import options
from hearthnet.cli.links import relays_in
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.consensus.chain import Chain
from hearthnet.ledger.consensus.losses import OwnBranch
from hearthnet.ledger.consensus.recovery import RecoveryError
from hearthnet.ledger.consensus.waivers import Waiver
from hearthnet.ledger.follow.blocks import MAX_EMPTY_HOSTS, Head, Recovery
from hearthnet.ledger.follow.committee import BLS, signatures_lacking
from hearthnet.ledger.follow.messages import PAGE_VERDICTS, Branch
from hearthnet.ledger.records import Node, Verdict
from hearthnet.ledger.roster import Roster, extend_verdict_chain
from hearthnet.ledger.seating import Rule
from hearthnet.net.link import LATER_VERSION
from hearthnet.net.store import Store
from hearthnet.net.wire import encode
from hearthnet.node.config import KINDS
from hearthnet.node.errors import SetupError, reporting
from hearthnet.node.files import exists, read_bytes, write_file
from hearthnet.node.folder import Folder
from hearthnet.node.lock import editing
from hearthnet.node.seen import Seen, last_page, liveliness, recoveries_seen_by, seen_by
from hearthnet.node.service import wait_until
from hearthnet.node.state import open_state
from hearthnet.node.verdicts import page_after
from hearthnet.node.visit import CATCH_UP_BLOCKS, LEAP_SECONDS, RELAYS_ASKED, Visit, visit
from hearthnet.relay.checkup import answers, ask_relays
from hearthnet.relay.reach import WantReport

# Blocks to wait for in the last step. The founders have each made sure of the halt, and relays check again.
_LAST_LOOK_BLOCKS = 1
_SAVE_SECONDS = 10.0
_LARGEST_COUNT = 2**53


class _Halt(NamedTuple):
    """The newest block that a surviving relay has."""

    height: int
    roster: Roster
    verdicts: Sequence[Verdict] = ()
    """Its last page of them, if the relays give that. Another branch may have others under their numbers."""
    recovered: Branch | None = None
    """Its last recovery. A node that came back by a link has not seen that."""
    head: Head | None = None
    handovers: Sequence[Head] = ()
    """All of its branch's, in order, as far as the relays have given them."""

    @classmethod
    def of(cls, chain: Chain, store: Store) -> "_Halt":
        head, archive = chain.head, chain.archive
        handovers = [each.head for each in archive.last_handovers(head.height)][::-1]
        verdicts = last_page(store, head, chain.roster)
        return cls(head.height, chain.roster, verdicts, archive.recovered, head, handovers)

    @property
    def given_up(self) -> int:
        return self.recovered.drafted if self.recovered else 0

    def lacks(self, count: int, chain: bytes) -> bool:
        """Whether its first `count` verdicts are known not to be those of this chain."""
        kept, later = self.roster.verdict_count, [verdict for verdict in self.verdicts if verdict.seq > count]
        differs = reduce(extend_verdict_chain, later, chain) != self.roster.verdict_chain
        return count > kept or (count + len(later) == kept and differs)

    def branch(self) -> OwnBranch:
        handovers, heights = [None, *self.handovers, None], [each.height for each in self.handovers]
        return OwnBranch(
            self.head or Head(self.height, 0, b"", b"", b""),
            self.roster.verdict_count,
            {verdict.seq: verdict for verdict in self.verdicts}.get,
            cache(self.lacks),
            lambda height: handovers[bisect_right(heights, height)],
            lambda height: handovers[bisect_left(heights, height) + 1],
        )

    def loses(self, seen: Seen) -> tuple[int, int]:
        """How many verdicts, and how many decrees, that node's heads and checkpoints show it to lack."""
        ours = self.branch()
        counts = {head: ours.lacks_of(head) for head in seen.heads}
        tallies = [each for each in seen.tallies if ours.lacks(each.verdict_count, each.verdict_chain)]
        verdicts = [max(1, each.verdict_count - ours.verdicts_by(each.date)) for each in tallies]
        # The heads may be of several lost branches.
        last_decrees = {head.past.decreed for head, (_, lost) in counts.items() if lost and head.past}
        most = max([0, *verdicts, *(lost for lost, _ in counts.values())])
        return most, max([len(last_decrees), *(lost for _, lost in counts.values())])


def register(parser: argparse.ArgumentParser) -> None:
    steps = parser.add_subparsers(title="steps", metavar="STEP", required=True)
    for step, summary in (
        (_draft, "at a surviving relay: write a recovery that unlists the relays that are gone"),
        (_sign, "at each founder's node: check the recovery and add a signature to its file"),
        (_apply, "at a surviving relay, stopped: take up the recovery, from its signed copies"),
        (_waive, "at each relay, stopped, after a halt of four weeks: resume on one host's word"),
    ):
        subparser = steps.add_parser(step.__name__.lstrip("_"), help=summary, description=summary)
        if step is not _waive:
            subparser.add_argument("file", type=Path, nargs="+" if step is _apply else None, metavar="FILE")
        if step in (_draft, _sign):
            subparser.add_argument(
                "--gone",
                nargs="+",
                action="extend",
                default=[],
                metavar="ID",
                help="relays to unlist although they answer, by the start of their ids",
            )
            subparser.add_argument(
                "--forfeit",
                type=options.count,
                default=0,
                metavar="N",
                help="give up this many verdicts and decrees, which no surviving relay has",
            )
            subparser.add_argument(
                "--afresh",
                action="store_true",
                help="void the votes for a last block that no surviving relay has",
            )
            subparser.add_argument(
                "--witnesses",
                type=_witnesses,
                default=0,
                metavar="N",
                help="resume once this many hosts confirm the halt, if the usual number are gone for good",
            )
        if step is not _apply:
            subparser.add_argument(
                "--empty-hosts",
                nargs="+",
                action="extend",
                type=_digest,
                default=[],
                metavar="ID",
                help="hosts that may confirm the halt although they are new or have lost their stores",
            )
        if step is _draft:
            subparser.add_argument(
                "--give-up",
                nargs="+",
                action="extend",
                type=_digest,
                default=[],
                metavar="RECOVERY",
                help="earlier recoveries that only a signer's node knows, as its refusal names them",
            )
        if step is _sign:
            subparser.add_argument(
                "--link", metavar="FILE|LINK", help="a survivor's join file, if this node knows none of them"
            )
        options.add_any_dir(subparser)
        subparser.set_defaults(step=step)


def _digest(text: str) -> bytes:
    if not re.fullmatch("[0-9a-fA-F]{64}", text):
        raise argparse.ArgumentTypeError(f"{text!r} is not 64 hexadecimal digits; give all of them")
    return bytes.fromhex(text)


def _witnesses(text: str) -> int:
    if not 1 <= (count := options.count(text)) <= _LARGEST_COUNT:
        raise argparse.ArgumentTypeError(
            "give the number of hosts that are left, and at least 1; if none is, start a new one, "
            "and name it with --empty-hosts"
        )
    return count


def _empty_hosts(args: argparse.Namespace) -> tuple[bytes, ...]:
    if len(hosts := set(args.empty_hosts)) > MAX_EMPTY_HOSTS:
        raise SetupError(f"--empty-hosts takes at most {MAX_EMPTY_HOSTS}; name fewer, and lower --witnesses")
    return tuple(sorted(hosts))


def run(args: argparse.Namespace) -> int:
    if args.step is _sign:
        folder = options.operator_folder(args.dir)
    else:
        folder = options.folders(args.dir, ("relay",))[0]
        if folder.config.role != "relay":
            raise SetupError(f"this step is for a relay, and {folder.path} is not one")
    if args.step in (_apply, _waive):
        folder.lock.take()
    with reporting(RecoveryError):
        visit(folder, partial(args.step, args))
    return 0


async def _draft(args: argparse.Namespace, visitor: Visit) -> None:
    folder, empty_hosts = visitor.folder, _empty_hosts(args)
    _check_unused(args.file)
    halt = await _find_halt(visitor)
    _check_losses(args, folder, halt, args.forfeit)
    others = [relay for relay in halt.roster.relays() if relay.id != folder.key.id]
    gone, unasked = await _gone(visitor, others, args.gone)
    await _check_release(visitor, halt.roster, gone, args.gone)
    ids, now = [relay.id for relay in gone], int(visitor.runtime.wall() * 1000)
    known = _known_recoveries(args, folder, halt)
    earlier = recovery.with_forerunners(known.values()).union(args.give_up)
    draft = recovery.propose(folder.genesis, halt.roster, halt.height, ids, now, earlier)
    draft = replace(draft, forfeits=args.forfeit, afresh=args.afresh)
    draft = replace(draft, witnesses=args.witnesses, empty_hosts=empty_hosts)
    _show(gone)
    if unasked:
        print(f"It keeps relays that were not asked. {_unasked(visitor, unasked)}")
    _show_witnesses(draft, halt)
    _show_given_up(draft, halt, known)
    with editing(args.file):
        _check_unused(args.file)
        _save(args.file, folder, draft)


def _check_unused(path: Path) -> None:
    if exists(path):
        raise SetupError(f"{path} exists, and may hold signatures; delete it, or choose another name")


async def _sign(args: argparse.Namespace, visitor: Visit) -> None:
    draft = _read(args.file)
    halt = await _find_halt(visitor, more=relays_in(args.link, visitor.folder) if args.link else None)
    _check_current(visitor, halt, draft)
    _check_losses(args, visitor.folder, halt, draft.forfeits)
    _check_listed(draft, known := _known_recoveries(args, visitor.folder, halt))
    _check_agreed(args, draft)
    named = [relay for relay in halt.roster.relays() if relay.id in draft.gone]
    gone, unasked = await _gone(visitor, named, args.gone)
    await _check_release(visitor, halt.roster, gone, args.gone)
    if alive := [relay.id.hex()[:16] for relay in named if relay not in gone and relay not in unasked]:
        raise SetupError(
            f"it names as gone relays that answer; to agree to that, add --gone {' '.join(alive)}"
        )
    if unasked:
        raise SetupError(f"it names as gone relays that were not asked. {_unasked(visitor, unasked)}")
    _show(gone)
    _show_witnesses(draft, halt)
    _show_given_up(draft, halt, known)
    with editing(args.file):  # The checks took many seconds, in which others may have signed.
        folder, now = visitor.folder, _read(args.file)
        if replace(now, signatures=()) != replace(draft, signatures=()):
            raise SetupError(f"{args.file} has just been replaced by another draft; run this again")
        _save(args.file, folder, recovery.signed(folder.genesis, now, folder.operator))


def _check_agreed(args: argparse.Namespace, draft: Recovery) -> None:
    """A signer repeats each option that takes a risk, and is told of all at once."""
    risks = {}
    if draft.forfeits > args.forfeit:
        risks[f"--forfeit {draft.forfeits}"] = f"gives up {draft.forfeits} of the ledger's verdicts"
    if draft.afresh and not args.afresh:
        risks["--afresh"] = "voids the votes for the last block"
    if draft.witnesses and not 0 < args.witnesses <= draft.witnesses:
        risks[f"--witnesses {draft.witnesses}"] = f"lowers the number of witnesses to {draft.witnesses}"
    if unnamed := [host.hex() for host in draft.empty_hosts if host not in args.empty_hosts]:
        risks[f"--empty-hosts {' '.join(unnamed)}"] = "counts hosts whose stores are empty"
    if risks:
        raise SetupError(f"it {', and '.join(risks.values())}; to agree to that, add {' '.join(risks)}")


async def _apply(args: argparse.Namespace, visitor: Visit) -> None:
    folder, copies = visitor.folder, [_read(path) for path in args.file]
    if len({replace(copy, signatures=()) for copy in copies}) > 1:
        raise SetupError("these files are of different drafts; give only copies of the newest")
    whole = replace(copies[0], signatures=tuple({s: g for c in copies for s, g in c.signatures}.items()))
    alone = {seat.id for seat in whole.caretakers} == {folder.key.id}
    shown = await _look(visitor, _LAST_LOOK_BLOCKS)
    with open_state(folder, visitor.runtime) as store:
        own = Chain(folder.genesis, store, BLS)
        if not (shown or alone):  # Every survivor may have joined since the folder's checkpoint.
            listed = {relay.id: relay.address for relay in own.roster.relays()}
            shown = await _find_halt(visitor, _LAST_LOOK_BLOCKS, listed)
        halt = _Halt.of(own, store)
        halt = shown if shown and shown.height > halt.height else halt
        _check_current(visitor, halt, whole)
        await _check_release(visitor, halt.roster)
        _check_losses(args, folder, halt, whole.forfeits)
        _check_listed(whole, _known_recoveries(args, folder, halt))
        await _write(folder, partial(recovery.install, folder.genesis, store, whole, now=time.time()))
    _show_witnesses(whole, halt)
    print("Start this relay again, and keep the hosts running. Its status says whom it still waits for.")


async def _waive(args: argparse.Namespace, visitor: Visit) -> None:
    folder, empty_hosts = visitor.folder, _empty_hosts(args)
    await _look(visitor, _LAST_LOOK_BLOCKS)
    with open_state(folder, visitor.runtime) as store:
        own = Chain(folder.genesis, store, BLS)
        await _check_release(visitor, own.roster)
        _check_losses(args, folder, _Halt.of(own, store), 0)
        await _write(folder, partial(recovery.waive, store, own, int(1000 * time.time()), empty_hosts))
    print(
        "Start this relay again. The ledger resumes once over two thirds of its seats have done the same, "
        "and one host has confirmed the halt. This lapses in a week."
    )


async def _write(folder: Folder, write: Callable[[Callable[[], object]], object]) -> None:
    saved = asyncio.Event()
    write(saved.set)
    if not await wait_until(saved.is_set, _SAVE_SECONDS):
        raise SetupError(f"can't write {folder.store_path}; free some disk space, and apply it again")


async def _find_halt(
    visitor: Visit, blocks: int = CATCH_UP_BLOCKS, more: Mapping[bytes, str] | None = None
) -> _Halt:
    if not (halt := await _look(visitor, blocks, more)):
        said = "no relay answers; start the surviving relays, and try again"
        raise SetupError(f"{said}. {visitor.way_out}" if visitor.way_out else said)
    return halt


async def _look(visitor: Visit, blocks: int, more: Mapping[bytes, str] | None = None) -> _Halt | None:
    """None if no relay answers. Those that do may be below our checkpoint, so the genesis is tried too."""
    print("Making sure that the ledger has halted.", flush=True)
    folder, relays = visitor.folder, await _some_survivors(visitor, more)
    with closing(Visit(folder, None, relays)) as own, closing(Visit(folder, folder.genesis, relays)) as early:
        ledger, checkpoint = own.ledger, own.ledger.height
        own.ledger.recovering = early.ledger.recovering = True
        if any(await asyncio.gather(own.follow(blocks), early.follow(blocks))):
            raise SetupError("the ledger is advancing, so it needs no recovery")
        if early.linked:
            ledger = early.ledger if ledger.height == checkpoint else ledger
            # Only the hand-overs show an old recovery, whose forfeits must not be asked for again.
            await _fetch_history(early, own.ledger.height)
        if not (own.linked or early.linked):
            return None
        count = ledger.roster.verdict_count
        page = await page_after(ledger, max(0, count - PAGE_VERDICTS)) if count else None
        recovered, handovers = early.ledger.recovered, early.ledger.handovers()
        return _Halt(ledger.height, ledger.roster, page or (), recovered, ledger.head, handovers)


async def _fetch_history(visitor: Visit, height: int) -> None:
    """Up to that height, however long it is, as long as it keeps coming."""
    ledger = visitor.ledger
    while ledger.leaping:
        print("Fetching the ledger's history, which can take minutes.", flush=True)
        known = ledger.handovers()
        if not await visitor.wait(lambda: not ledger.leaping, LEAP_SECONDS) and ledger.handovers() == known:
            raise SetupError("the ledger's history has stopped coming, and nothing was changed; try again")
    # A leap ends at a snapshot. Without the later hand-overs, our own decrees would pass for lost ones.
    while (reached := ledger.height) < height:
        if not await visitor.wait(lambda: ledger.height > reached, ledger.roster.parameters.lease_seconds):
            break  # Its relays may be of another branch, which must not prevent a recovery.


async def _some_survivors(visitor: Visit, more: Mapping[bytes, str] | None = None) -> dict[bytes, str]:
    """Ids and addresses. Of many relays, all that are drawn at random may be gone."""
    drawn = visitor.some_relays() | (visitor.permitted(more) if more else {})
    if len(drawn) < RELAYS_ASKED:
        return drawn
    known = visitor.permitted(visitor.ledger.addresses()) | drawn
    up = await asyncio.gather(*(answers(visitor.runtime, address, relay) for relay, address in known.items()))
    return dict(islice(compress(known.items(), up), RELAYS_ASKED)) or drawn


def _check_current(visitor: Visit, halt: _Halt, draft: Recovery) -> None:
    if halt.height != draft.after:
        raise SetupError(
            f"the relays show block {halt.height}, and this recovery is for a halt at block {draft.after}; "
            "have it drafted again"
        )
    genesis = visitor.folder.genesis
    own = recovery.propose(genesis, halt.roster, halt.height, draft.gone, draft.time)
    postdated = draft.is_postdated(visitor.runtime.wall())
    plain = replace(draft, signatures=(), forfeits=0, afresh=False, earlier=(), witnesses=0, empty_hosts=())
    if postdated or own != plain:
        raise SetupError("this recovery is for another network, or has been altered; have it drafted again")


def _check_losses(args: argparse.Namespace, used: Folder, halt: _Halt, forfeits: int) -> None:
    """Say what this machine's nodes have seen beyond the halt, and lose no more than agreed."""
    kept, theirs = halt.roster.verdict_count, {verdict.seq: verdict for verdict in halt.verdicts}
    for folder in _this_networks(args.dir, used):
        seen = seen_by(folder, kept - len(theirs), halt.given_up)
        others = [verdict for verdict in seen.verdicts if verdict != theirs.get(verdict.seq)]
        counted = {verdict.seq for verdict in others if verdict.seq > kept}
        lost = max(0, seen.verdict_count - kept) + len(others) - len(counted)
        shown, decrees = halt.loses(seen)
        lost = max(lost, shown)
        if seen.height > halt.height or lost or decrees:
            also = f" and {decrees} decrees or revocations" * bool(decrees)
            print(
                f"The surviving relays end at block {halt.height}. The node in {folder.path} has seen other "
                f"blocks, with {lost} verdicts{also}, which a recovery gives up."
            )
        for verdict in others:
            print(f"  Verdict {verdict.seq}: {verdict.host.hex()} is {verdict.standing.name.lower()}")
        if lost > len(others):
            print("  A member host that has seen those verdicts lists them at /verdicts.")
        # A witness may claim any number, and the founders must still be able to name it.
        lost = min(lost + decrees, _LARGEST_COUNT)
        # Guard: test_a_recovery_refuses_to_lose_a_verdict_that_the_signers_node_has_seen
        if lost > forfeits:
            raise SetupError(
                f"this recovery would lose {lost} of the ledger's verdicts{' and decrees' * bool(decrees)}; "
                "start any relay that has them, "
                f"or, if none is left, have it drafted and signed with --forfeit {lost}"
            )


def _known_recoveries(args: argparse.Namespace, used: Folder, halt: _Halt) -> dict[bytes, Branch]:
    """The halted branch's last, and those that this machine's nodes have seen on any branch."""
    known: dict[bytes, Branch] = {}
    for folder in _this_networks(args.dir, used):
        known |= recoveries_seen_by(folder)
    if halt.recovered and halt.recovered.recovery:
        known[halt.recovered.recovery.digest()] = halt.recovered
    return known


def _check_listed(draft: Recovery, known: Mapping[bytes, Branch]) -> None:
    missing = {name: each for name, each in known.items() if each.recovery and not draft.lists(each.recovery)}
    # Guard: test_a_signer_who_knows_an_unlisted_recovery_has_it_drafted_again
    if missing:
        raise SetupError(
            f"its drafter did not know of {' or '.join(map(_describe, missing.values()))}, whose branch may "
            "still run and have other verdicts; to give that up, have it drafted again with "
            f"--give-up {' '.join(name.hex() for name in missing)}"
        )


def _show_given_up(draft: Recovery, halt: _Halt, known: Mapping[bytes, Branch]) -> None:
    """All that it lists, but for what the halted branch's last recovery has settled."""
    settled = recovery.with_forerunners([halt.recovered] if halt.recovered else [])
    for name in sorted(set(draft.earlier or ()) - settled):
        which = _describe(known[name]) if name in known else f"the recovery {name.hex()}"
        print(f"It gives up the branch of {which}, with any verdicts that only that branch has.")


def _describe(block: Branch) -> str:
    drafted = time.strftime("%Y-%m-%d %H:%M UTC", time.gmtime(block.drafted // 1000))
    return f"the recovery at block {block.head.height} (drafted {drafted})"


def _this_networks(chosen: Path | None, used: Folder) -> list[Folder]:
    def is_ours(folder: Folder) -> bool:
        return exists(folder.genesis_path) and folder.genesis.network() == used.genesis.network()

    found, copies = list(filter(is_ours, _this_machines(chosen))), defaultdict[bytes, list[Folder]](list)
    for folder in *found, *(Folder(path) for place in _places(chosen) for path in sorted(place.glob("*"))):
        with suppress(SetupError):  # It may be anything, or anyone's.
            if is_ours(folder) and (
                folder.config.role == "gateway" or folder.operator.id == used.operator.id
            ):
                copies[folder.key.id].append(folder)
    # An older copy of a node's folder may hold what an earlier recovery has given up.
    newest = (max(folders, key=liveliness) for folders in copies.values())
    return found + [folder for folder in newest if folder not in found]


def _places(chosen: Path | None) -> list[Path]:
    return [chosen.absolute().parent, options.home()] if chosen else [options.home()]


def _this_machines(chosen: Path | None) -> list[Folder]:
    """With `--dir`, also the folders that are named for a role, beside it or in the usual place."""
    if not chosen:
        return options.folders(None)
    usual = (place / role for place in _places(chosen) for role in KINDS)
    return list(map(Folder, {os.path.realpath(path): path for path in (*usual, chosen)}.values()))


async def _gone(
    visitor: Visit, relays: Sequence[Node], named: Sequence[str]
) -> tuple[list[Node], list[Node]]:
    """Those of `relays` that don't answer, or that the founder names. And those that may not be dialled."""
    for start in named:
        if sum(relay.id.hex().startswith(start) for relay in relays) != 1:
            raise SetupError(f"{start!r} is not the start of one relay's id; status --network lists them")
    others = {relay.id: relay.address for relay in relays if not relay.id.hex().startswith(tuple(named))}
    unasked = others.keys() - visitor.permitted(others).keys()
    others = {id: address for id, address in others.items() if id not in unasked}
    up = await asyncio.gather(*(answers(visitor.runtime, address, id) for id, address in others.items()))
    alive = set(compress(others, up))
    gone = [relay for relay in relays if relay.id not in alive and relay.id not in unasked]
    return gone, [relay for relay in relays if relay.id in unasked]


async def _check_release(
    visitor: Visit, roster: Roster, gone: Sequence[Node] = (), named: Sequence[str] = ()
) -> None:
    """After a switch to another wire format, no witness could ever stop a recovery of the old ledger.

    Nothing proves a relay's word, so founders can overrule as many as may collude.
    """
    listed = visitor.permitted({relay.id: relay.address for relay in roster.relays()})
    said = await ask_relays(visitor.runtime, listed, WantReport())
    later = sorted(id for id, reply in said.items() if str(reply).startswith(LATER_VERSION))
    # Guard: test_no_option_overrules_more_relays_than_may_collude_that_name_a_later_release
    # Without it: certain = False
    certain = len(later) > max(1, Rule.of(roster).colluders)
    if certain or any(it.id in later and not it.id.hex().startswith(tuple(named)) for it in gone):
        raise SetupError(
            f"these relays say that they run a later release: {' '.join(id.hex()[:16] for id in later)}. If "
            "the network has switched to it, a recovery would split it for good, so ask their operators. "
            "Install that release, and run: hearthnet upgrade PROGRAM. If it has not, "
            + ("recover with that release" if certain else "name them with --gone")
        )


def _unasked(visitor: Visit, relays: Sequence[Node]) -> str:
    ids = " ".join(relay.id.hex()[:16] for relay in relays)
    return f"If you know that they are gone, add --gone {ids}\n{visitor.way_out}"


def _show(gone: Sequence[Node]) -> None:
    print("The recovery unlists these relays:" if gone else "The recovery unlists no relay.")
    for relay in gone:
        print(f"  {relay.id.hex()[:16]}  {relay.address}")


def _show_witnesses(draft: Recovery, halt: _Halt) -> None:
    waiver = Waiver.of_founders(draft)
    if waiver and not waiver.holds(time.time()):
        print("Its --witnesses and --empty-hosts have lapsed, since it was drafted over a week ago.")
        waiver = None
    if waiver and waiver.witnesses:
        print(
            f"For a week from its draft, the word of {waiver.witnesses} of the hosts will confirm the halt."
        )
    else:
        print(
            f"Over two fifths of the member hosts, whose peak was {halt.roster.peak}, must confirm the halt. "
            "If fewer are left, have it drafted with --witnesses."
        )
    for host in waiver.empty_hosts if waiver else ():
        print(f"  {host.hex()} counts although its store is empty.")


def _read(path: Path) -> Recovery:
    with reporting(RecoveryError, about=path):
        return recovery.decode(read_bytes(path))


def _save(path: Path, folder: Folder, draft: Recovery) -> None:
    write_file(path, encode(draft))
    if lacking := signatures_lacking(folder.genesis, draft):
        print(f"Founders' signatures still needed: {lacking}. Each runs: hearthnet recover sign {path.name}")
    else:
        print(f"It has enough signatures. At a surviving relay, stopped: hearthnet recover apply {path.name}")
