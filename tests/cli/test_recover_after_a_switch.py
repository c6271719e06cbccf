"""Founders who have missed a switch don't take the relays that made it for gone."""

import pytest
from msgspec.structs import replace

from experiments.upgrade import later_build
from hearthnet.lab.devnet import wait_for
from tests.cli.person import Person
from tests.devnet import Devnet

pytestmark = pytest.mark.real


def test_no_option_overrules_more_relays_than_may_collude_that_name_a_later_release(tmp_path):
    """With `--witnesses 1`, the old ledger ran again beside the new, and no witness could stop it."""
    options = "--relays 4 --hosts 5 --profile instant --set block_seconds=0.5"
    with Devnet(tmp_path / "net", *options.split()) as net:
        person, program = Person(tmp_path, net), later_build(tmp_path / "later")
        late, dead, *switched = net.relays
        for node in dead, *switched:
            net.kill(node)
        path = tmp_path / "recovery.bin"
        draft = ("recover", "draft", path, "--witnesses", 1, "--dir", late.dir)

        def switch(node):
            words = node.command[node.command.index("testbed-node") :]
            net.restart(replace(node, command=(str(program), *words)))
            wait_for(node.status, 60, "the later release")

        switch(switched[0])
        refusal = person.run(*draft, status=1)
        assert switched[0].id[:16] in refusal and dead.id[:16] not in refusal
        assert "later release" in refusal and not path.exists()
        # One relay's word proves nothing, so it can't block a recovery.
        agreed = person.run(*draft, "--gone", switched[0].id[:16])
        assert all(node.id[:16] in agreed for node in (dead, *switched))

        switch(switched[1])
        gone = ("--gone", *(node.id[:16] for node in switched))
        refusals = [
            person.run(*draft[:2], tmp_path / "again.bin", *draft[3:], *gone, status=1),
            person.run("recover", "sign", *draft[2:], *gone, status=1),
        ]
        net.kill(late)
        refusals += [
            person.run("recover", *step, *draft[-2:], status=1) for step in (["waive"], ["apply", path])
        ]
        assert all("later release" in each and "--gone" not in each for each in refusals)
        assert all(node.id[:16] in each for node in switched for each in refusals)
        assert not (tmp_path / "again.bin").exists()
