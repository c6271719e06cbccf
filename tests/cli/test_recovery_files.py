"""Several commands may work on one recovery file, and each takes many seconds to make sure of the halt."""

import asyncio
from argparse import Namespace
from types import SimpleNamespace

import pytest

from hearthnet.cli import recover
from hearthnet.ledger.consensus import recovery
from hearthnet.node.errors import SetupError
from tests.ledger.book_rig import Rig, key


@pytest.fixture
def step(tmp_path, monkeypatch):
    rig = Rig()

    async def find_halt(visitor):
        await asyncio.sleep(0)
        return recover._Halt(7, rig.roster)

    async def gone(*_):
        return []

    monkeypatch.setattr(recover, "_find_halt", find_halt)
    monkeypatch.setattr(recover, "_gone", gone)

    def step(action, name, now=1.0):
        args = Namespace(file=tmp_path / "recovery", dir=tmp_path, gone=[], forfeit=0, afresh=False)
        folder = SimpleNamespace(genesis=rig.genesis, key=key(name), operator=key(f"operator of {name}"))
        return action(args, SimpleNamespace(folder=folder, runtime=SimpleNamespace(wall=lambda: now)))

    return step


def at_once(*steps):
    async def gather():
        return await asyncio.gather(*steps, return_exceptions=True)

    return asyncio.run(gather())


def test_two_who_sign_one_file_at_once_both_have_signed_it(step, tmp_path):
    asyncio.run(step(recover._draft, "r0"))
    assert at_once(step(recover._sign, "r0"), step(recover._sign, "r1")) == [None, None]
    assert len(recovery.decode((tmp_path / "recovery").read_bytes()).signatures) == 2


def test_the_second_of_two_drafts_at_once_is_refused(step):
    first, second = at_once(step(recover._draft, "r0"), step(recover._draft, "r1", now=2.0))
    assert first is None and "exists" in str(second)


def test_a_signer_does_not_put_an_old_draft_back(step, tmp_path):
    path = tmp_path / "recovery"
    asyncio.run(step(recover._draft, "r0", now=2.0))
    newer = path.read_bytes()
    path.unlink()
    asyncio.run(step(recover._draft, "r0"))

    async def redraft():
        path.write_bytes(newer)

    assert isinstance(at_once(step(recover._sign, "r0"), redraft())[0], SetupError)
    assert path.read_bytes() == newer
