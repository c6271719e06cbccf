"""The SQLite store behaves as the plain in-memory one does, and keeps what it acknowledged."""

import queue
import sqlite3
import time
from contextlib import closing, suppress
from pathlib import Path
from random import Random

import pytest

from hearthnet.net import sqlite_store
from hearthnet.net.sqlite_file import FORMAT_VERSION, StoreError, damage
from hearthnet.net.sqlite_store import SqliteStore
from hearthnet.net.store import MemoryStore

pytestmark = pytest.mark.real


class Inbox(queue.Queue):
    call_from_thread = queue.Queue.put

    def call_later(self, delay, callback):
        self.put(callback)


def test_it_matches_the_plain_store_before_and_after_reopening(tmp_path):
    random, inbox = Random(1), Inbox()
    store, plain = SqliteStore(inbox, tmp_path / "state" / "db"), MemoryStore(inbox)
    for _ in range(500):
        batch = {bytes([random.randrange(30)]): random.choice([None, random.randbytes(3)]) for _ in range(3)}
        store.write(batch)
        plain.write(batch)
        key, limit = bytes([random.randrange(30)]), random.randrange(1, 8)
        assert store.get(key) == plain.get(key)
        assert store.scan(key, b"\x14", limit) == plain.scan(key, b"\x14", limit)
    store.write({}, lambda: "durable")
    while inbox.get(timeout=30)() != "durable":
        pass
    again = SqliteStore(inbox, tmp_path / "state" / "db")
    assert again.scan(b"", b"\xff", 100) == plain.scan(b"", b"\xff", 100)
    store.close()
    again.close()


def test_a_slow_disk_is_spared_the_emptying_of_the_log_until_it_is_fast_again(tmp_path, monkeypatch):
    inbox, path = Inbox(), tmp_path / "db"

    def write(size: int) -> None:
        for key in range(8):
            store.write({bytes([key]): bytes(size)}, print)
            inbox.get(timeout=30)

    with closing(SqliteStore(inbox, path)) as store:
        monkeypatch.setattr("hearthnet.net.sqlite_store.SLOW_SECONDS", 0)
        write(1 << 20)
        assert path.stat().st_size < 1 << 20
        monkeypatch.setattr("hearthnet.net.sqlite_store.SLOW_SECONDS", 60)
        write(1)
        assert path.stat().st_size > 1 << 20


def test_a_turns_writes_take_one_commit(tmp_path):
    inbox, batches = Inbox(), queue.Queue()
    with closing(SqliteStore(inbox, tmp_path / "db", lambda batch, commit: batches.put(batch))) as store:
        store.write({b"block": b"1"})
        time.sleep(0.1)
        store.write({b"mark": b"1"})
        inbox.get_nowait()()
        assert batches.get(timeout=30).keys() == {b"block", b"mark"}


def filled(path: Path) -> SqliteStore:
    store = SqliteStore(Inbox(), path)
    store.write({bytes([key]): b"value %d" % key * 50 for key in range(100)})
    store.close()
    return store


def test_a_newer_file_is_refused_with_a_remedy(tmp_path):
    sqlite3.connect(tmp_path / "newer").execute("PRAGMA user_version = 99")
    with pytest.raises(StoreError, match="Upgrade"):
        SqliteStore(Inbox(), tmp_path / "newer")


def test_a_file_of_the_first_format_opens_whole(tmp_path):
    with closing(sqlite3.connect(tmp_path / "db")) as old:
        old.executescript(
            "CREATE TABLE items (key BLOB PRIMARY KEY, value BLOB NOT NULL);"
            "INSERT INTO items VALUES (x'01', x'0203'), (x'04', x''); PRAGMA user_version = 1;"
        )
    for _ in range(2):
        with closing(SqliteStore(Inbox(), tmp_path / "db")) as store:
            assert store.scan(b"", b"\xff", 9) == [(b"\x01", b"\x02\x03"), (b"\x04", b"")]


def test_a_file_of_the_second_format_opens_whole_and_is_then_too_new_for_its_release(tmp_path):
    rows = filled(tmp_path / "db").scan(b"", b"\xff", 200)
    with closing(sqlite3.connect(tmp_path / "db")) as old:
        old.execute("PRAGMA user_version = 2")
        with closing(SqliteStore(Inbox(), tmp_path / "db")) as store:
            assert store.scan(b"", b"\xff", 200) == rows and len(rows) == 100
            assert old.execute("PRAGMA user_version").fetchone()[0] > 2


@pytest.mark.parametrize("bit", range(3))
def test_a_flipped_bit_in_the_format_never_has_values_migrated_twice(tmp_path, bit):
    rows = filled(tmp_path / "db").scan(b"", b"\xff", 200)
    with closing(sqlite3.connect(tmp_path / "db")) as other:
        other.execute(f"PRAGMA user_version = {FORMAT_VERSION ^ 1 << bit}")
    with suppress(StoreError), closing(SqliteStore(Inbox(), tmp_path / "db")) as store:
        assert store.scan(b"", b"\xff", 200) in (rows, [])


@pytest.mark.parametrize("bit", [0, 12])
def test_a_damaged_format_does_not_pass_for_a_newer_one(tmp_path, bit):
    filled(tmp_path / "db")._reader.close()
    with closing(sqlite3.connect(tmp_path / "db")) as other:
        other.execute(f"PRAGMA user_version = {FORMAT_VERSION | 1 << bit}")
    with closing(SqliteStore(Inbox(), tmp_path / "db")) as store:
        assert store.scan(b"", b"\xff", 200) == []


def test_damage_anywhere_leaves_the_store_whole_or_empty(tmp_path):
    random, first = Random(1), filled(tmp_path / "db")
    rows, outcomes = first.scan(b"", b"\xff", 200), set()
    first._reader.close()
    whole = (tmp_path / "db").read_bytes()
    for trial in range(200):
        data, path = bytearray(whole), tmp_path / str(trial)
        if trial % 10:
            data[random.randrange(120 if trial % 2 else len(data))] ^= 1 << random.randrange(8)
        else:
            data[(page := 4096 * (trial // 10 % (len(data) // 4096))) : page + 4096] = bytes(4096)
        path.write_bytes(data)
        inbox = Inbox()
        with closing(SqliteStore(inbox, path)) as store:
            found = store.scan(b"", b"\xff", 200)
            assert found in (rows, [])
            outcomes.add(bool(found))
            store.write({b"new": b""}, lambda: "durable")
            assert inbox.get(timeout=30)() == "durable"
    assert outcomes == {True, False}


def test_a_flipped_bit_is_never_read_and_the_store_starts_over(tmp_path):
    filled(tmp_path / "db")
    inbox, lost = Inbox(), []
    with closing(SqliteStore(inbox, tmp_path / "db")) as store:
        store.watch_loss(lambda: lost.append(True))
        with closing(sqlite3.connect(tmp_path / "db")) as other, other:
            other.execute("UPDATE items SET value = CAST(replace(value, '7', '6') AS BLOB) WHERE key = x'07'")
        assert damage(tmp_path / "db") and store.get(b"\x07") is None
        inbox.get(timeout=30)()
        assert lost and store.scan(b"", b"\xff", 200) == []
    assert not damage(tmp_path / "db") and damage(tmp_path / "db.damaged")


def test_a_lock_loses_nothing_and_no_write_rests_on_the_read_that_it_spoilt(tmp_path):
    filled(tmp_path / "db")
    with closing(sqlite3.connect(tmp_path / "locked", isolation_level=None)) as holder:
        holder.execute("CREATE TABLE items (key, value)")
        holder.execute("BEGIN EXCLUSIVE")
        inbox, reloaded = Inbox(), []
        with closing(SqliteStore(inbox, tmp_path / "db")) as store:
            store.watch_loss(lambda: reloaded.append(store.get(b"\x07")))
            # Its own file is in WAL mode, whose readers only another process can lock out.
            reader, store._reader = store._reader, sqlite3.connect(tmp_path / "locked", timeout=0)
            assert store.get(b"\x07") is None and store.misread
            store._reader = reader
            store.write({b"\x07": b"a second vote"}, lambda: "sent")
            inbox.get(timeout=30)()
            assert reloaded == [b"value 7" * 50] and not store.misread
            store.write({}, lambda: "durable")
            assert inbox.get(timeout=30)() == "durable"
    assert len(store.scan(b"", b"\xff", 200)) == 100 and not list(tmp_path.glob("*.damaged*"))


def test_what_waits_for_a_full_disk_does_not_grow_with_deleted_keys(tmp_path):
    refusals = queue.Queue()

    def refuse(batch):
        refusals.put(batch)
        raise sqlite3.OperationalError("database or disk is full")

    store = SqliteStore(Inbox(), tmp_path / "db")
    store._commit = refuse
    store.write({b"first": b""}, durable=list)
    for _ in range(2):
        refusals.get(timeout=30)
    for number in range(1000):
        store.write({b"%d" % number: b"block", b"%d" % (number - 1): None})
    assert len(store._unwritten) < 100 and store.get(b"999") == b"block" and store.get(b"998") is None
    store.close()


def test_on_a_slow_disk_a_write_that_no_one_awaits_joins_the_next_or_the_closing(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite_store, "SLOW_SECONDS", -1)
    monkeypatch.setattr(sqlite_store, "SHARING_SECONDS", 600)
    inbox, batches = Inbox(), []
    store = SqliteStore(inbox, tmp_path / "db", lambda batch, commit: (batches.append(set(batch)), commit()))
    with closing(store):
        for vote, block in ((b"vote 1", b"block 1"), (b"vote 2", b"block 2")):
            store.write({vote: b"x"}, lambda: "durable")
            assert inbox.get(timeout=30)() == "durable"
            store.write({block: b"x"})
            inbox.get(timeout=30)()
            time.sleep(0.1)
    assert batches == [{b"vote 1"}, {b"block 1", b"vote 2"}, {b"block 2"}]


def test_what_is_deleted_leaves_the_file_whatever_sqlites_default(tmp_path, monkeypatch):
    def connect(*arguments, real=sqlite3.connect, **options):
        (database := real(*arguments, **options)).execute("PRAGMA secure_delete = OFF")
        return database

    monkeypatch.setattr(sqlite3, "connect", connect)
    inbox, path = Inbox(), tmp_path / "db"
    with closing(SqliteStore(inbox, path)) as store:
        for batch in {b"expired": b"reader", b"kept": b"carrier"}, {b"expired": None}:
            store.write(batch, print)
            inbox.get(timeout=30)
    assert b"kept" in path.read_bytes() and b"reader" not in path.read_bytes()
