"""Several commands may work on one recovery file, and each takes many seconds to make sure of the halt."""

import asyncio
from argparse import ArgumentParser, Namespace
from types import SimpleNamespace

import pytest

from hearthnet.cli import recover
from hearthnet.ledger.consensus import recovery
from hearthnet.ledger.follow.blocks import Certificate, Head, Kind
from hearthnet.ledger.follow.messages import Branch
from hearthnet.node.errors import SetupError
from tests.ledger.book_rig import Rig, key

pytestmark = pytest.mark.real

NAMED = key("a new host").id


@pytest.fixture
def step(tmp_path, monkeypatch):
    rig = Rig()

    async def find_halt(visitor, more=None):
        await asyncio.sleep(0)
        return recover._Halt(7, rig.roster)

    async def gone(*_):
        return [], []

    monkeypatch.setattr(recover, "_find_halt", find_halt)
    monkeypatch.setattr(recover, "_gone", gone)
    monkeypatch.setattr(recover, "_check_release", gone)

    def step(action, name, now=1.0, give_up=(), **given):
        options = {"gone": [], "forfeit": 0, "afresh": False, "give_up": give_up, "link": None}
        options |= {"witnesses": 0, "empty_hosts": []} | given
        args = Namespace(file=tmp_path / "recovery", dir=tmp_path, **options)
        folder = SimpleNamespace(genesis=rig.genesis, key=key(name), operator=key(f"operator of {name}"))
        return action(args, SimpleNamespace(folder=folder, runtime=SimpleNamespace(wall=lambda: now)))

    return step


def at_once(*steps):
    async def gather():
        return await asyncio.gather(*steps, return_exceptions=True)

    return asyncio.run(gather())


@pytest.mark.parametrize(
    ("agreed", "asked"),
    [
        ({}, f"add --witnesses 2 --empty-hosts {NAMED.hex()}$"),
        ({"witnesses": 3, "empty_hosts": [NAMED]}, "add --witnesses 2$"),
        ({"witnesses": 2, "empty_hosts": [bytes(32)]}, f"add --empty-hosts {NAMED.hex()}$"),
    ],
)
def test_a_signer_must_agree_to_fewer_witnesses_and_to_each_empty_host(step, agreed, asked):
    asyncio.run(step(recover._draft, "r0", witnesses=2, empty_hosts=[NAMED]))
    with pytest.raises(SetupError, match=asked):
        asyncio.run(step(recover._sign, "r1", **agreed))
    asyncio.run(step(recover._sign, "r1", witnesses=2, empty_hosts=[NAMED]))


@pytest.mark.parametrize(
    ("option", "said"), [("--witnesses=0", "at least 1"), ("--empty-hosts=ab", "64 hex")]
)
def test_a_draft_refuses_no_witnesses_and_part_of_an_id(option, said, capsys):
    recover.register(parser := ArgumentParser())
    with pytest.raises(SystemExit):
        parser.parse_args(["draft", "recovery.bin", option])
    assert said in capsys.readouterr().err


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


def test_a_signer_who_knows_an_unlisted_recovery_has_it_drafted_again(step, tmp_path, monkeypatch, capsys):
    rig, path = Rig(), tmp_path / "recovery"
    other = recovery.propose(rig.genesis, rig.roster, 4, [], 500)
    proof = Certificate(0, Kind.FINALIZE, b"", b"", b"", other)
    block = Branch(Head(5, 600, b"", other.body.digest(), b""), proof)
    asyncio.run(step(recover._draft, "r0"))
    with monkeypatch.context() as signers_machine:
        signers_machine.setattr(recover, "_known_recoveries", lambda *_: {other.digest(): block})
        with pytest.raises(SetupError, match=f"at block 5 .* --give-up {other.digest().hex()}$"):
            asyncio.run(step(recover._sign, "r1"))
    assert not recovery.decode(path.read_bytes()).signatures
    path.unlink()
    asyncio.run(step(recover._draft, "r0", give_up=[other.digest()]))
    capsys.readouterr()
    asyncio.run(step(recover._sign, "r0"))
    assert f"gives up the branch of the recovery {other.digest().hex()}" in capsys.readouterr().out
    monkeypatch.setattr(recover, "_known_recoveries", lambda *_: {other.digest(): block})
    asyncio.run(step(recover._sign, "r1"))
    assert "gives up the branch of the recovery at block 5" in capsys.readouterr().out
    assert len(recovery.decode(path.read_bytes()).signatures) == 2
