"""A gateway's sides on a real disk: stops, damage, commands beside it, and the upgrade from 0.6.0."""

import os
import shutil
import subprocess
import sys
import tarfile
import time
from itertools import count
from queue import Queue
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from hearthnet.cli import links
from hearthnet.lab.world import World
from hearthnet.ledger.follow import checkpoints
from hearthnet.net.sqlite_file import read_values
from hearthnet.net.wire import encode
from hearthnet.node import sides_file
from hearthnet.node.config import GatewayConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.files import ensure_key
from hearthnet.node.folder import Folder
from hearthnet.node.joining import pack_link
from hearthnet.node.lock import Lock
from hearthnet.node.sides_file import SidesFile, borrow_sides, forget_lost_sides
from hearthnet.overlay.client.sides import UNDATED, Record
from tests.release.test_resuming import HERE

pytestmark = pytest.mark.real

ANN, BOB, CAT = (letter * 32 for letter in (b"A", b"B", b"C"))
RECORD = Record(carriers={ANN: UNDATED}, readers={BOB: 2**40}, cleared=(BOB, CAT))
# Opens a folder's sides, and dies just before the change of the disk that has this number.
UPGRADE = """
import os, pathlib, sys
from hearthnet.node import files, old_register, sides_file
from hearthnet.node.folder import Folder

def dying(step, left=[None] * int(sys.argv[2])):
    return lambda *words, **options: (left.pop() if left else os._exit(9)) or step(*words, **options)

for name in "replace", "unlink", "rmdir", "fsync":
    setattr(os, name, dying(getattr(os, name)))
sides_file.SidesFile(Folder(pathlib.Path(sys.argv[1])), None).load()
"""


@pytest.fixture
def folder(tmp_path):
    (made := Folder(tmp_path)).write_config(GatewayConfig())
    ensure_key(made.key_path)
    return made


@pytest.fixture
def released(tmp_path):
    """The folder of a 0.6.0 gateway that was killed after many queries."""
    with tarfile.open(HERE / "0.6.0" / "folders.tar.xz") as archive:
        archive.extractall(tmp_path, filter="data")
    date_syncs(tmp_path / "gateway-0", time.time() + 3600)  # So that neither it nor a copy passes for one.
    return Folder(tmp_path / "gateway-0")


def date_syncs(path, date, more=0):
    """0.6.0 noted there how often it had synced its register, and when."""
    syncs = int.from_bytes((file := path / "conversations" / "syncs").read_bytes()[:8])
    file.write_bytes((syncs + more).to_bytes(8) + int(date).to_bytes(8))


def opened(folder):
    calls = Queue()
    file = SidesFile(folder, SimpleNamespace(call_from_thread=calls.put))
    return file, file.load(), calls


def stop_cleanly(folder, record=RECORD):
    opened(folder)[0].close(encode(record))


def loaded(folder):
    return opened(folder)[1]


def admitted(folder, *operators):
    """By a command, of relays that have their operators' ids."""
    nodes = {each: SimpleNamespace(operator=each) for each in (ANN, BOB, CAT)}
    ledger = SimpleNamespace(roster=SimpleNamespace(nodes=nodes), head=SimpleNamespace(date=0))
    with borrow_sides(folder, World(1).machine("10.0.0.1"), ledger) as sides:
        return set(sides.admit(dict.fromkeys(operators, "there")))


def rows(folder, name):
    path = folder.path / "conversations" / "register.sqlite"
    return read_values(path, b"register/%s/" % name, b"register/%s0" % name)


def everything_in(folder):
    return b"".join(path.read_bytes() for path in folder.path.rglob("*") if path.is_file())


def test_after_a_clean_stop_only_those_who_read_are_readers(folder):
    stop_cleanly(folder)
    assert loaded(folder) == RECORD


def test_after_a_crash_all_who_were_cleared_count_as_readers(folder):
    stop_cleanly(folder)
    opened(folder)
    assert loaded(folder).readers == {BOB: UNDATED, CAT: UNDATED}


def restore_after_cat_has_read(folder, backup, record, copy=shutil.copy2):
    """The backup is of that `record`. It is put back in a later tick of the clock that dates files."""
    stop_cleanly(folder, record)
    shutil.copytree(folder.path, backup, copy_function=copy)
    stop_cleanly(folder, msgspec.structs.replace(RECORD, readers={BOB: 2**40, CAT: 2**40}))
    time.sleep(0.02)
    shutil.copytree(backup, folder.path, copy_function=copy, dirs_exist_ok=True)


@pytest.mark.parametrize("copy", [shutil.copy, shutil.copy2], ids=["with new dates", "with its dates"])
def test_a_restored_copy_does_not_free_one_who_has_read_since(folder, tmp_path_factory, copy):
    restore_after_cat_has_read(folder, tmp_path_factory.mktemp("backup") / "it", RECORD, copy)
    assert admitted(folder, ANN, CAT) == {ANN} and CAT in loaded(folder).readers


def test_a_restored_copy_does_not_free_one_who_has_joined_and_read_since(folder, tmp_path_factory):
    before_cat = msgspec.structs.replace(RECORD, cleared=(BOB,))
    restore_after_cat_has_read(folder, tmp_path_factory.mktemp("backup") / "it", before_cat)
    assert admitted(folder, ANN, CAT) == {ANN}


def test_nor_one_who_was_resting_from_the_address_side(folder, tmp_path_factory):
    resting = Record(carriers={ANN: UNDATED, CAT: 2**40})
    restore_after_cat_has_read(folder, tmp_path_factory.mktemp("backup") / "it", resting)
    assert admitted(folder, ANN, CAT) == {ANN}


def test_a_copy_is_still_known_after_a_start_that_wrote_nothing(folder, tmp_path_factory):
    restore_after_cat_has_read(folder, tmp_path_factory.mktemp("backup") / "it", Record())
    assert loaded(folder).has_read(CAT) and loaded(folder).has_read(CAT)


@pytest.mark.parametrize("age", [0, 3600])
def test_a_copy_of_a_running_gateways_record_is_known_by_its_date_and_a_crash_is_no_copy(folder, age):
    stop_cleanly(folder, Record())
    opened(folder)
    os.utime(folder.sides_path / "record", (time.time() - age,) * 2)
    assert loaded(folder).has_read(CAT) == bool(age)


def test_a_commands_write_is_not_taken_for_a_copy(folder):
    stop_cleanly(folder, msgspec.structs.replace(RECORD, carriers={}))
    time.sleep(0.02)
    assert admitted(folder, ANN) == {ANN} and CAT not in loaded(folder).readers


def test_a_deleted_record_stops_all_dialling_until_it_is_forgotten(folder):
    stop_cleanly(folder)
    shutil.rmtree(folder.sides_path)
    for use in loaded, lambda folder: admitted(folder, BOB):
        with pytest.raises(SetupError, match=r"is missing.*hearthnet start-afresh"):
            use(folder)
    assert forget_lost_sides(folder) and loaded(folder) == Record()


def test_a_sound_record_is_not_forgotten(folder):
    stop_cleanly(folder)
    assert not forget_lost_sides(folder) and loaded(folder) == RECORD


@pytest.mark.parametrize("named", [ANN, None])
def test_the_sender_of_a_link_that_brought_nothing_reads_no_prompts(folder, monkeypatch, named):
    """One whom the link doesn't name is not dialled at all."""
    monkeypatch.setattr(links, "ask_relays", ask := AsyncMock(return_value={}))
    link = pack_link(links._Link(bytes(32), {bytes(32): "127.0.0.1:2000"}, b"", named))
    with pytest.raises(SetupError, match="a join file"):
        links.read_offer(f"hearthnet:via:{link}", folder)
    assert ANN in loaded(folder).carriers if named else not ask.called


def test_a_write_is_confirmed_only_once_the_disk_has_room(folder, monkeypatch):
    (file, _, calls), tries, write = opened(folder), [], sides_file.write_file

    def full_at_first(*words, **options):
        tries.append(calls.empty())
        if len(tries) < 3:
            raise SetupError("can't write it: No space left on device")
        write(*words, **options)

    monkeypatch.setattr(sides_file, "write_file", full_at_first)
    file.save(encode(RECORD), lambda: "durable")
    assert calls.get(timeout=30)() == "durable" and tries == [True] * 4  # The last writes `used`.
    assert loaded(folder).carriers == RECORD.carriers


def test_any_flipped_bit_or_lost_end_stops_all_dialling_and_names_the_remedy(folder):
    stop_cleanly(folder)
    whole = (path := folder.sides_path / "record").read_bytes()
    for at in range(len(whole)):
        for damaged in whole[:at], whole[:at] + bytes([whole[at] ^ 1 << at % 8]) + whole[at + 1 :]:
            path.write_bytes(damaged)
            with pytest.raises(SetupError, match="hearthnet start-afresh"):
                loaded(folder)
    with pytest.raises(SetupError, match="hearthnet start-afresh"):
        admitted(folder, ANN)


def test_a_command_saves_a_new_carrier_before_it_dials_and_takes_no_reader(folder):
    stop_cleanly(folder)
    assert admitted(folder, ANN, BOB, CAT) == {ANN, CAT}
    assert loaded(folder).carriers.keys() == {ANN, CAT} and CAT not in loaded(folder).cleared


def test_a_command_beside_a_running_gateway_dials_only_what_that_does(folder):
    """In two containers, both may have the same process id."""
    stop_cleanly(folder, msgspec.structs.replace(RECORD, cleared=()))
    Lock(folder.path).take()
    before = everything_in(folder)
    assert admitted(folder, ANN, BOB, CAT) == {ANN} and everything_in(folder) == before


def test_another_users_command_writes_nothing_and_dials_no_new_relay(folder, monkeypatch):
    stop_cleanly(folder)
    before = everything_in(folder)
    monkeypatch.setattr(os, "getuid", lambda: folder.path.stat().st_uid + 1)
    assert admitted(folder, ANN, CAT) == {ANN} and everything_in(folder) == before


def test_a_command_that_cannot_write_dials_no_new_relay(folder, monkeypatch):
    def read_only(*words, **options):
        raise SetupError("can't write it: Read-only file system")

    stop_cleanly(folder)
    monkeypatch.setattr(sides_file, "write_file", read_only)
    assert admitted(folder, ANN, CAT) == {ANN}


def test_an_upgrade_takes_its_sides_from_the_register(released):
    conversations = [msgspec.msgpack.decode(row)[1] for row in rows(released, b"sides")]
    carriers, readers = (
        {who for each in conversations for who in each.get(side, ())} for side in ("carriers", "readers")
    )
    record = loaded(released)
    assert carriers and record.carriers.keys() == carriers
    assert readers and record.readers.keys() == readers


def test_if_the_register_lacks_rows_every_host_counts_as_a_reader(released):
    (released.path / "conversations" / "whole").unlink()
    hosts = checkpoints.read(released.genesis, released.checkpoint)[1].hosts()
    readers = loaded(released).readers
    assert hosts and all(readers[host.operator] == UNDATED for host in hosts)


def test_an_upgrade_that_is_killed_at_any_step_ends_the_same_and_leaves_no_hash(released, tmp_path):
    hashes = rows(released, b"pieces") + rows(released, b"hash")
    assert hashes and all(row in everything_in(released) for row in hashes)
    expected = loaded(Folder(shutil.copytree(released.path, tmp_path / "unhindered")))
    for steps in count():
        folder = Folder(shutil.copytree(released.path, tmp_path / str(steps)))
        status = subprocess.run([sys.executable, "-c", UPGRADE, folder.path, str(steps)]).returncode
        assert loaded(folder) == expected and not (folder.path / "conversations").exists()
        left = everything_in(folder)
        assert not any(row in left for row in hashes)
        if status != 9:
            break
    assert status == 0 and steps > 10


def test_the_registers_files_are_overwritten_before_they_are_deleted(released):
    with (released.path / "conversations" / "register.sqlite-wal").open("rb") as log:
        assert any(log.read())
        loaded(released)
        log.seek(0)
        assert not any(log.read())


@pytest.mark.parametrize("earlier_release", [False, True])
def test_an_upgrade_erases_none_of_the_owners_files(request, earlier_release):
    folder = request.getfixturevalue("released" if earlier_release else "folder")
    (own := folder.path / "conversations" / "with Ann.txt").parent.mkdir(exist_ok=True)
    own.write_text("Hello")
    loaded(folder)
    assert list(own.parent.iterdir()) == [own] and own.read_text() == "Hello"


def test_a_damaged_register_is_erased_too_and_counts_as_a_damaged_record(released):
    for name in "register.sqlite", "register.sqlite-wal":
        (released.path / "conversations" / name).write_bytes(b"no database" * 1000)
    with pytest.raises(SetupError, match="hearthnet start-afresh"):
        loaded(released)
    assert not (released.path / "conversations").exists()


@pytest.mark.parametrize("running", [False, True])
def test_a_command_converts_no_folder_and_dials_no_one_from_it(released, running):
    if running:
        Lock(released.path).take()
    before = rows(released, b"hash")
    with pytest.raises(SetupError, match="Start that gateway with this release"):
        admitted(released, ANN)
    assert before and rows(released, b"hash") == before and not released.used_path.exists()


def test_a_register_that_is_found_beside_a_record_is_added_to_it(released, tmp_path):
    """As after 0.7.0's `doctor`, or a return to 0.6.0."""
    old = loaded(Folder(shutil.copytree(released.path, tmp_path / "alone")))
    reader = min(old.readers)
    released.sides_path.mkdir()
    sides_file._Files(released).save(encode(Record({ANN: UNDATED, reader: UNDATED}, {BOB: 2**40})), list)
    record = loaded(released)
    assert record.readers == old.readers | {BOB: 2**40} and record.dialled() == {ANN}
    assert record.carriers.keys() == {*old.carriers, ANN, reader}


@pytest.mark.parametrize(("age", "lost_syncs"), [(3600, 0), (-3600, 5)])
def test_a_register_that_0_6_0_would_take_for_a_copy_admits_no_new_carrier(released, age, lost_syncs):
    date_syncs(released.path, time.time() - age, lost_syncs)
    record = loaded(released)
    assert record.has_read(CAT) and record.carriers and not any(map(record.has_read, record.carriers))
