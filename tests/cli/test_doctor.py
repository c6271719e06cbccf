"""`doctor` fails a stopped node that could not start."""

from unittest.mock import AsyncMock, Mock

import pytest

from hearthnet.cli import doctor
from hearthnet.cli.main import main
from hearthnet.models.standin import STANDIN
from hearthnet.node.config import HostConfig
from hearthnet.node.errors import SetupError
from hearthnet.node.visit import Visit, visit
from tests.node.test_failed_starts import LINK, home, prepare  # noqa: F401

pytestmark = pytest.mark.real


@pytest.fixture(autouse=True)
def no_network(monkeypatch):
    monkeypatch.setattr(doctor, "visit", Mock(return_value=[]))


def test_an_open_address_without_a_key(capsys):
    prepare("gateway", "--join", LINK, "--http", "0.0.0.0:8470").save_changes()
    assert main(["doctor"]) == 1 and "set api_key" in capsys.readouterr().out


def test_a_damaged_checkpoint_of_which_the_store_has_no_copy(capsys):
    prepare("gateway", "--join", LINK).checkpoint_path.write_bytes(b"\x93")
    assert main(["doctor"]) == 1 and "checkpoint is damaged" in capsys.readouterr().out


def test_a_mistyped_profile():
    with pytest.raises(SetupError, match="no profile"):
        doctor._engine(STANDIN, HostConfig(profile="fsat"), running=False)


def test_an_entry_that_names_no_relay(monkeypatch, capsys):
    monkeypatch.setattr(doctor, "visit", visit)
    for step in ("follow", "spare_seats", "problems"):
        monkeypatch.setattr(Visit, step, AsyncMock(return_value=[]))
    prepare("gateway", "--join", LINK, "--entries", "00000000", "127.0.0.1:1")
    assert main(["doctor"]) == 1 and "`entries` names 00000000" in capsys.readouterr().out
