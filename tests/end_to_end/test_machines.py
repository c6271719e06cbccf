"""One test network from the same command on several machines, which share nothing but its options."""

import pytest

from hearthnet.lab.devnet import wait_for
from hearthnet.lab.listing import read_listing
from tests.end_to_end.namespaces import Internet, require_namespaces

pytestmark = pytest.mark.real


def test_each_machine_starts_its_own_share_of_one_network(tmp_path):
    require_namespaces()
    with Internet(tmp_path) as internet:
        machines = [internet.server(f"m{number}") for number in range(3)]
        options = (
            f"--machines {','.join(machine.address for machine in machines)} --relays 8 --hosts 9 "
            "--place relay=0-1 --place gateway=2 --per-process host=2 --link-delay"
        )
        for index, machine in enumerate(machines):
            machine.start(f"hearthnet devnet --dir net --machine {index} {options}")
        folders = [machine.home / "net" for machine in machines]
        wait_for(lambda: all((folder / "devnet.json").exists() for folder in folders), 120, "every share")
        listings = [read_listing(folder) for folder in folders]
        assert [len(listing.nodes) for listing in listings] == [7, 7, 4]
        assert len({node.id for listing in listings for node in listing.nodes}) == 18
        assert len({host.pid for host in listings[0].with_role("host")}) == 2
        answer = machines[2].run("hearthnet chat --dir net/gateway-0 --audit Hello")
        assert "audit passed" in answer.stderr
