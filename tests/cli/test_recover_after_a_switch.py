"""Founders who have missed a switch don't take the relays that made it for gone."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from experiments.upgrade import later_build
from hearthnet.lab.devnet import wait_for
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def test_relays_that_name_a_later_release_are_gone_only_if_the_founders_say_so(tmp_path):
    """With `--witnesses 1`, the old ledger ran again beside the new, and no witness could stop it."""
    options = "--relays 4 --hosts 5 --profile instant --set block_seconds=0.5"
    with Devnet(tmp_path / "net", *options.split()) as net:
        person, program = Person(tmp_path, net), later_build(tmp_path / "later")
        late, dead, *switched = net.relays
        for node in dead, *switched:
            net.kill(node)
        for node in switched:
            words = node.command[node.command.index("testbed-node") :]
            net.restart(replace(node, command=(str(program), *words)))
            wait_for(node.status, 60, "the later release")
        draft = ("recover", "draft", tmp_path / "recovery.bin", "--witnesses", 1, "--dir", late.dir)
        refusal = person.run(*draft, status=1)
        assert all(node.id[:16] in refusal for node in switched) and dead.id[:16] not in refusal
        assert "later release" in refusal and not Path(draft[2]).exists()
        # A relay's word proves nothing, so it can't block a recovery.
        agreed = person.run(*draft, "--gone", *(node.id[:16] for node in switched))
        assert all(node.id[:16] in agreed for node in (dead, *switched))
