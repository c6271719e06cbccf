"""What a folder's files say that its node has seen, also when they are damaged, copied or outdated."""

import asyncio
import shutil
import sqlite3
import threading
import time
from argparse import Namespace
from functools import partial, reduce
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from hearthnet.cli import recover
from hearthnet.ledger.consensus.restart import Roll
from hearthnet.ledger.follow import checkpoints, disk, marks
from hearthnet.ledger.follow.blocks import Certificate, Charter, Head, Kind, Past
from hearthnet.ledger.follow.history import DISPLACED, History
from hearthnet.ledger.follow.marks import Finalizing, Mark
from hearthnet.ledger.follow.messages import PAGE_VERDICTS, Branch, Loss, Present
from hearthnet.ledger.follow.receipts import Receipts
from hearthnet.ledger.records import Standing, Verdict
from hearthnet.ledger.roster import Judged, extend_verdict_chain
from hearthnet.net.store import MemoryStore
from hearthnet.net.wire import encode
from hearthnet.node import files, seen, state
from hearthnet.node.config import GatewayConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.folder import Folder
from hearthnet.node.state import open_state
from tests.ledger.cluster_rig import Rig, restart
from tests.node.test_checkpoint import GENESIS, RUNTIME, joined

pytestmark = pytest.mark.real

HEAD, ROSTER = checkpoints.read(GENESIS, b"")
MARK = Mark(Loss.NONE, HEAD.digest(), Mark().newest(GENESIS, replace(HEAD, height=9), ROSTER))


def marked(path) -> Folder:
    path.mkdir(exist_ok=True)
    with open_state(folder := joined(path, role="relay"), RUNTIME) as store:
        store.write({disk.MARK: marks.pack(MARK)})
    return folder


def test_a_mark_is_synced_beside_its_commit_and_never_gets_ahead_of_it(tmp_path, monkeypatch):
    folder, together = marked(tmp_path), threading.Barrier(2, timeout=10)
    before = folder.mark, set(tmp_path.iterdir())
    monkeypatch.setattr("hearthnet.node.files.sync_file", lambda descriptor: together.wait())

    def refuse():
        together.wait()
        raise sqlite3.OperationalError("database or disk is full")

    with pytest.raises(sqlite3.OperationalError):
        state._commit_with_copies(folder, {disk.MARK: marks.pack(Mark())}, refuse)
    assert (folder.mark, set(tmp_path.iterdir())) == before


def mark_at_start(folder: Folder) -> Mark:
    with open_state(folder, RUNTIME) as store:
        return replace(marks.read(store.get(disk.MARK)), written=0)


VOTED = replace(MARK, finalizing=Finalizing(10, Certificate(0, Kind.NOTARIZE, bytes(32), b"\1", bytes(96))))
NEXT = replace(MARK.block, head=replace(HEAD, height=10, parent=MARK.block.head.digest()))
RISEN = replace(MARK, block=NEXT)


def cut_power_after(monkeypatch, folder: Folder, mark: Mark) -> None:
    """Write the mark, and leave the folder's files as they were when it was last synced."""
    synced = {}

    def sync(path):
        synced.clear()
        synced.update({file: file.read_bytes() for file in path.iterdir() if file.is_file()})

    sync(folder.path)
    with monkeypatch.context() as patch:
        patch.setattr(files, "sync_folder", sync)
        state._commit_with_copies(folder, {disk.MARK: marks.pack(mark)}, Mock())
    for file, data in synced.items():
        file.write_bytes(data)


@pytest.mark.parametrize(("mark", "checkpoint"), [(VOTED, None), (RISEN, None), (RISEN, b"an epoch's")])
def test_each_write_of_a_block_waits_for_one_sync(tmp_path, monkeypatch, mark, checkpoint):
    """A sync that didn't overlap with all the others would break the barrier."""
    folder, together = marked(tmp_path), threading.Barrier(3 + bool(checkpoint), timeout=10)
    for name in ("sync_file", "sync_folder"):
        monkeypatch.setattr(files, name, lambda _: together.wait())
    state._commit_with_copies(
        folder, {disk.MARK: marks.pack(mark), disk.CHECKPOINT: checkpoint}, together.wait
    )
    assert replace(marks.read(folder.mark), written=0) == mark


def test_a_vote_to_finalize_outlasts_a_power_cut_that_takes_the_store_and_the_last_rename(
    tmp_path, monkeypatch
):
    cut_power_after(monkeypatch, folder := marked(tmp_path), VOTED)
    shutil.rmtree(folder.store_path.parent)
    assert mark_at_start(folder) == mark_at_start(folder) == VOTED


@pytest.mark.parametrize(
    "mark",
    [
        pytest.param(
            replace(RISEN, finalizing=replace(VOTED.finalizing, height=11)), id="a block and a vote"
        ),
        pytest.param(replace(RISEN, loss=Loss.VOTES), id="a loss"),
        pytest.param(replace(MARK, block=replace(NEXT, head=replace(HEAD, height=50))), id="a leap"),
    ],
)
def test_a_power_cut_undoes_no_other_change_of_a_mark(tmp_path, monkeypatch, mark):
    cut_power_after(monkeypatch, folder := marked(tmp_path), mark)
    assert mark_at_start(folder) == mark


@pytest.mark.parametrize(
    "draft", [marks.pack(replace(VOTED, block=NEXT)), marks.pack(VOTED)[:-9], b""], ids=len
)
def test_a_draft_that_is_torn_or_ahead_of_the_store_is_no_loss(tmp_path, draft):
    files.draft_of((folder := marked(tmp_path)).mark_path).write_bytes(draft)
    assert mark_at_start(folder) == MARK


@pytest.mark.parametrize("copy", [shutil.copy, shutil.copy2])
def test_a_folder_that_was_copied_back_vouches_for_no_votes(tmp_path, monkeypatch, copy):
    with monkeypatch.context() as a_minute_ago:
        a_minute_ago.setattr(state, "time", SimpleNamespace(time=lambda: time.time() - 60))
        backup = shutil.copytree(marked(tmp_path / "relay").path, tmp_path / "backup")
    restored = Folder(shutil.copytree(backup, tmp_path / "relay", copy_function=copy, dirs_exist_ok=True))
    assert mark_at_start(restored) == mark_at_start(restored) == replace(MARK, loss=Loss.VOTES)


@pytest.mark.parametrize(("others", "resumes"), [(Loss.BLOCKS, False), (Loss.VOTES, True)])
def test_copies_from_before_the_first_block_found_a_ledger_but_do_not_outvote_restored_keys(others, resumes):
    roll = Roll(SimpleNamespace(recovery=None, keys=range(6), quorum=5), b"", 0, False)
    losses = [Loss.VOTES] * 2 + [others] * 4
    roll.present = {seat: Present(b"", 1, True, (), loss=loss) for seat, loss in enumerate(losses)}
    assert roll.settled(60) is resumes


def test_a_folder_that_was_only_renamed_has_lost_nothing(tmp_path):
    marked(tmp_path / "old").path.rename(tmp_path / "new")
    assert mark_at_start(Folder(tmp_path / "new")) == MARK


def test_relays_that_know_their_folders_to_be_copies_wait_for_the_seat_that_has_the_verdict():
    rig = Rig(6, followers=0).start().run(8)
    backups = {node: dict(node.machine.store.synced) for node in rig.relays[:5]}
    rig.convict()
    rig.run(3).relays[5].crash()
    for node, backup in backups.items():
        restart(
            node, backup | {disk.MARK: marks.pack(replace(marks.read(backup[disk.MARK]), loss=Loss.VOTES))}
        )
    assert not rig.serves_within(60)
    rig.relays[5].start()
    assert rig.serves_within(15) and all(map(rig.lists_all_verdicts, rig.relays))


def test_a_damaged_floor_is_written_again_from_the_store(tmp_path):
    (folder := marked(tmp_path)).mark_path.write_bytes(b"damaged")
    assert mark_at_start(folder) == replace(MARK, loss=Loss.VOTES)
    folder.mark_path.write_bytes(b"damaged")
    shutil.rmtree(folder.store_path.parent)
    assert mark_at_start(folder) == Mark(Loss.BLOCKS)


def test_a_store_that_came_back_without_its_floor_vouches_for_no_votes(tmp_path):
    (folder := marked(tmp_path)).mark_path.unlink()
    assert mark_at_start(folder) == replace(MARK, loss=Loss.VOTES)


def ban(seq: int, host: int, seconds: int) -> Verdict:
    return Verdict(seq, bytes([host]) * 32, Standing.DROPPED, 0, HEAD.time + 1000 * seconds, "dropped")


def recovered(drafted: int) -> SimpleNamespace:
    return SimpleNamespace(head=HEAD, drafted=drafted)


def roster_with(verdicts: list[Verdict]):
    roster = checkpoints.read(GENESIS, b"")[1]
    roster.apply([Judged(verdict) for verdict in verdicts])
    assert roster.verdict_chain == reduce(extend_verdict_chain, verdicts, b"")
    return roster


FIRST, OURS, THEIRS = ban(1, 1, 10), ban(2, 2, 20), ban(2, 3, 30)


@pytest.mark.parametrize(
    ("checkpoint", "kept", "lost"),
    [
        pytest.param([], [FIRST, OURS], False, id="the same"),
        pytest.param([], [FIRST], True, id="one more"),
        pytest.param([], [FIRST, THEIRS], True, id="another under its number"),
        pytest.param([FIRST, OURS], [FIRST, THEIRS, ban(3, 4, 40)], True, id="fewer, on another branch"),
        pytest.param([FIRST], [FIRST], False, id="forfeited"),
        pytest.param([FIRST, THEIRS], [FIRST, THEIRS], False, id="forfeited, and its number is taken"),
    ],
)
def test_a_recovery_counts_as_lost_the_verdicts_of_the_nodes_own_branch(
    tmp_path, monkeypatch, checkpoint, kept, lost
):
    """The node has stored FIRST and OURS. A checkpoint with verdicts is later than all of them."""

    def stopped(*_):
        raise OSError

    monkeypatch.setattr("hearthnet.node.folder.fetch", stopped)
    (folder := joined(tmp_path)).write_config(GatewayConfig())
    with open_state(folder, RUNTIME) as store:
        History(RUNTIME, store, ROSTER, print, bool).record(b"", [FIRST, OURS])
        if checkpoint:
            checkpoints.save(store, replace(HEAD, height=9, time=HEAD.time + 60_000), roster_with(checkpoint))
    check = (Namespace(dir=tmp_path), folder, recover._Halt(9, roster_with(kept), kept))
    if lost:
        with pytest.raises(SetupError, match="--forfeit 1"):
            recover._check_losses(*check, 0)
    recover._check_losses(*check, int(lost))


@pytest.mark.parametrize("given_up", [False, True])
def test_a_node_that_followed_rolled_back_relays_still_counts_the_verdict_that_it_can_prove(
    tmp_path, monkeypatch, given_up
):
    monkeypatch.setattr("hearthnet.node.folder.fetch", Mock(side_effect=OSError))
    (folder := joined(tmp_path)).write_config(GatewayConfig())
    proven = Branch(replace(HEAD, height=30, time=FIRST.time), Charter(()))
    with open_state(folder, RUNTIME) as store:
        History(RUNTIME, store, ROSTER, print, bool).record(b"", [FIRST])
        (receipts := Receipts(store, HEAD)).add([proven.head], proven.proof, verdicts=1)
        checkpoints.save(store, replace(HEAD, height=9, time=HEAD.time + 60_000), ROSTER)
        if given_up:
            receipts.give_up(recovered(proven.head.date))
    assert seen.seen_by(folder, 0).verdicts == ([] if given_up else [FIRST])


def followed_past_a_lost_ban(tmp_path, monkeypatch, since: list[Verdict]):
    """The check of a node that saw FIRST, and has since followed rolled-back relays beyond its height."""
    monkeypatch.setattr("hearthnet.node.folder.fetch", Mock(side_effect=OSError))
    (folder := joined(tmp_path)).write_config(GatewayConfig())
    with open_state(folder, RUNTIME) as store:
        for verdicts in filter(None, ([FIRST], since)):
            History(RUNTIME, store, ROSTER, print, bool).record(b"", verdicts)
        Receipts(store, HEAD).add([replace(HEAD, height=30, time=FIRST.time)], Charter(()), verdicts=1)
        checkpoints.save(store, replace(HEAD, height=40, time=HEAD.time + 60_000), roster_with(since))
    return partial(recover._check_losses, Namespace(dir=tmp_path), folder, forfeits=0)


def test_a_node_that_followed_rolled_back_relays_past_a_verdict_counts_it_until_a_recovery(
    tmp_path, monkeypatch
):
    check = followed_past_a_lost_ban(tmp_path, monkeypatch, [])
    with pytest.raises(SetupError, match="--forfeit 1"):
        check(recover._Halt(40, ROSTER))
    check(recover._Halt(40, ROSTER, recovered=recovered(FIRST.time)))


def test_a_node_counts_a_lost_verdict_whose_number_it_has_seen_taken(tmp_path, monkeypatch):
    check = followed_past_a_lost_ban(tmp_path, monkeypatch, since := [ban(1, 3, 30)])
    with pytest.raises(SetupError, match="--forfeit 1"):
        check(recover._Halt(40, roster_with(since), since))
    check(recover._Halt(40, roster_with(since), since), forfeits=1)
    check(recover._Halt(40, roster_with(since), since, recovered=recovered(FIRST.time)))


def test_a_node_counts_a_lost_verdict_whose_number_is_taken_in_its_link(tmp_path, monkeypatch):
    check, roster = followed_past_a_lost_ban(tmp_path, monkeypatch, []), roster_with(since := [ban(1, 3, 30)])
    with open_state(Folder(tmp_path), RUNTIME) as store:
        checkpoints.save(store, replace(HEAD, height=41, time=HEAD.time + 62_000), roster)
    with pytest.raises(SetupError, match="--forfeit 1"):
        check(recover._Halt(41, roster, since))
    check(recover._Halt(41, roster, since, recovered=recovered(FIRST.time)))


def leapt_past(tmp_path, monkeypatch, *branches: list[Verdict]):
    """The check of a node that has had a checkpoint with each list of verdicts, and has fetched none."""
    monkeypatch.setattr("hearthnet.node.folder.fetch", Mock(side_effect=OSError))
    (folder := joined(tmp_path)).write_config(GatewayConfig())
    with open_state(folder, RUNTIME) as store:
        for verdicts in branches:
            checkpoints.save(store, replace(HEAD, height=9, time=HEAD.time + 60_000), roster_with(verdicts))
    return partial(recover._check_losses, Namespace(dir=tmp_path), folder, forfeits=0)


@pytest.mark.parametrize("kept", [[FIRST, THEIRS], [FIRST, THEIRS, ban(3, 4, 40)]])
def test_a_node_counts_a_lost_verdict_that_it_knows_only_by_its_checkpoint(tmp_path, monkeypatch, kept):
    check, halt = leapt_past(tmp_path, monkeypatch, [FIRST, OURS]), recover._Halt(40, roster_with(kept), kept)
    with pytest.raises(SetupError, match="--forfeit 1"):
        check(halt)
    check(halt, forfeits=1)
    check(halt._replace(recovered=recovered(HEAD.time + 60_000)))


@pytest.mark.parametrize("page", [0, 1, 2])
def test_a_node_that_is_only_behind_has_lost_nothing(tmp_path, monkeypatch, page):
    kept = [FIRST, OURS, ban(3, 4, 40)]
    leapt_past(tmp_path, monkeypatch, [FIRST])(recover._Halt(40, roster_with(kept), kept[3 - page :]))


def test_a_node_counts_a_verdict_that_it_never_fetched_after_following_another_branch(tmp_path, monkeypatch):
    check = leapt_past(tmp_path, monkeypatch, [FIRST, OURS], kept := [FIRST, THEIRS])
    with pytest.raises(SetupError, match="--forfeit 1"):
        check(recover._Halt(40, roster_with(kept), kept))


@pytest.mark.parametrize("by_link", [False, True])
def test_a_replaced_checkpoints_verdicts_count_until_a_recovery(tmp_path, monkeypatch, by_link):
    check = leapt_past(tmp_path, monkeypatch, [FIRST, OURS], *[[]] * (not by_link))
    if by_link:
        link = checkpoints.pack(replace(HEAD, height=9, time=HEAD.time + 59_000), ROSTER)
        Folder(tmp_path).checkpoint_path.write_bytes(link)
        with open_state(Folder(tmp_path), RUNTIME):
            pass
    with pytest.raises(SetupError, match="--forfeit 2"):
        check(recover._Halt(40, ROSTER))
    check(recover._Halt(40, ROSTER, recovered=recovered(HEAD.time + 60_000)))


def test_two_lost_verdicts_of_one_number_count_as_two(tmp_path, monkeypatch):
    with pytest.raises(SetupError, match="--forfeit 2"):
        followed_past_a_lost_ban(tmp_path, monkeypatch, [ban(1, 3, 30)])(recover._Halt(40, ROSTER))


def test_a_verdict_that_got_its_number_back_counts_once(tmp_path, monkeypatch):
    check = followed_past_a_lost_ban(tmp_path, monkeypatch, [ban(1, 3, 30)])
    with open_state(Folder(tmp_path), RUNTIME) as store:
        History(RUNTIME, store, ROSTER, print, bool).record(b"", [FIRST])
        checkpoints.save(store, replace(HEAD, height=40, time=HEAD.time + 62_000), roster_with([FIRST]))
    with pytest.raises(SetupError, match="--forfeit 1"):  # For the one that had taken its number.
        check(recover._Halt(40, roster_with([FIRST]), [FIRST]))
    check(recover._Halt(40, ROSTER), forfeits=1)


def test_a_store_keeps_only_the_last_page_of_displaced_verdicts():
    history = History(RUNTIME, store := MemoryStore(RUNTIME), ROSTER, print, bool)
    branches = [[ban(seq + 1, host, 10) for seq in range(PAGE_VERDICTS)] for host in range(3)]
    for verdicts in (*branches, branches[-1]):
        history.record(b"", verdicts)
    assert DISPLACED.decode(store.get(disk.DISPLACED)) == tuple(branches[1])


def test_the_check_of_a_halt_waits_for_the_hand_overs_that_show_the_last_recovery(monkeypatch):
    own, early = (
        Mock(
            ledger=SimpleNamespace(height=9, roster=ROSTER, recovered=None, head=HEAD, handovers=list),
            follow=AsyncMock(),
            wait=AsyncMock(),
        )
        for _ in range(2)
    )
    own.follow.side_effect = lambda _: setattr(own.ledger, "height", 40)
    early.follow.return_value, early.ledger.leaping = False, True

    def wait(condition, seconds):
        early.ledger.recovered, early.ledger.leaping = recovered(FIRST.time), False
        return condition()

    early.wait.side_effect = wait
    monkeypatch.setattr(recover, "Visit", Mock(side_effect=[own, early]))
    halt = asyncio.run(recover._look(Mock(some_relays=dict), 1))
    assert (halt.height, halt.given_up) == (40, FIRST.time)


def head_at(height: int, successor: bytes = b"", **past) -> Head:
    return replace(HEAD, height=height, time=HEAD.time + height, successor=successor, past=Past(1, **past))


def holding(tmp_path, monkeypatch, key: bytes, head: Head):
    """The check of a node that has only this head."""
    monkeypatch.setattr("hearthnet.node.folder.fetch", Mock(side_effect=OSError))
    (folder := joined(tmp_path)).write_config(GatewayConfig())
    with open_state(folder, RUNTIME) as store:
        store.write({key: encode(Branch(head, Charter(())))})
    return partial(recover._check_losses, Namespace(dir=tmp_path), folder, forfeits=0)


@pytest.mark.parametrize("key", [b"ledger/later", b"ledger/rival", b"ledger/fullest"])
def test_a_recovery_counts_the_verdicts_that_witnesses_have_shown_a_relay(tmp_path, monkeypatch, key):
    check = holding(tmp_path, monkeypatch, key, shown := head_at(50, verdicts=2, chain=bytes(32)))
    with pytest.raises(SetupError, match="--forfeit 2"):
        check(recover._Halt(40, ROSTER))
    check(recover._Halt(40, ROSTER), forfeits=2)
    check(recover._Halt(40, ROSTER, recovered=recovered(shown.date)))


@pytest.mark.parametrize(
    ("enacted", "lost"),
    [([], True), ([20], True), ([35], True), ([20, 35], True), ([30], False), ([30, 35], False)],
)
def test_a_recovery_counts_a_decree_that_its_branch_lacks(tmp_path, monkeypatch, enacted, lost):
    """The node has seen one at block 30, and the halted branch has `enacted` them at these heights."""
    receipt = head_at(30, b"same", decrees=1, decreed=30)
    check = holding(tmp_path, monkeypatch, disk.RECEIPTS.key(receipt.time), receipt)
    ours = [head_at(at, b"same", decrees=count, decreed=at) for count, at in enumerate(enacted, 1)]
    halt = recover._Halt(40, ROSTER, head=ours[-1] if ours else None, handovers=ours)
    if lost:
        with pytest.raises(SetupError, match=r"decrees.*--forfeit 1"):
            check(halt)
    check(halt, forfeits=int(lost))
