"""A gateway whose entries are of no known network gets no host blamed."""

import pytest

from hearthnet.cli.main import main
from hearthnet.node.config import GatewayConfig, HostConfig
from hearthnet.node.folder import Folder
from tests.cli.test_hidden_address import net, stopped_node  # noqa: F401

pytestmark = pytest.mark.real


def test_doctor_calls_no_host_cut_off_for_a_gateways_entries(tmp_path, net, monkeypatch, capsys):  # noqa: F811
    monkeypatch.setenv("HEARTHNET_HOME", str(tmp_path))
    stopped_node(tmp_path, net, HostConfig())
    stopped_node(tmp_path, net, GatewayConfig(entries=("aa" * 32, "bb" * 32), proxy="none"))
    Folder(tmp_path / "gateway").genesis_path.unlink()
    main(["doctor"])
    said = capsys.readouterr().out
    assert "it reaches no relay" not in said and f"`entries` in {tmp_path / 'gateway'}" in said
