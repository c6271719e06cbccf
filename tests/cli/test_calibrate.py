"""A calibration can take hours, so `calibrate` finds its faults first, and loses no result."""

import errno
import os
from unittest.mock import Mock

import msgspec
import pytest

from hearthnet.cli.main import main
from hearthnet.ledger.records import Model
from hearthnet.models.standin import STANDIN

calibration = pytest.importorskip("hearthnet.models.llama.calibration")


@pytest.fixture
def measure(monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr(calibration, "calibrate", measure := Mock(return_value=(STANDIN, False, {})))
    return measure


def fill_disk(monkeypatch):
    full = OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    monkeypatch.setattr("hearthnet.node.files.sync_file", Mock(side_effect=full))


def test_a_name_that_the_ledger_would_refuse_is_refused_first(measure, capsys):
    assert main(["calibrate", "weights.gguf", "--name", "my model"]) == 1
    assert "its name must be" in capsys.readouterr().err and not measure.called


def test_a_full_disk_is_found_first(measure, monkeypatch, capsys, tmp_path):
    fill_disk(monkeypatch)
    assert main(["calibrate", "weights.gguf", "--name", "tiny"]) == 1
    assert "No space" in capsys.readouterr().err and not measure.called and not os.listdir(tmp_path)


@pytest.mark.parametrize("disk_fills", [False, True])
def test_a_result_that_cannot_be_written_is_printed_and_replaces_no_other(
    measure, monkeypatch, capsys, tmp_path, disk_fills
):
    def meanwhile(*_):
        fill_disk(monkeypatch) if disk_fills else (tmp_path / "tiny.json").write_text("another's")
        return measure.return_value

    measure.side_effect = meanwhile
    assert main(["calibrate", "weights.gguf", "--name", "tiny"]) == 1
    assert msgspec.json.decode(capsys.readouterr().out, type=Model) == STANDIN
    assert [path.read_text() for path in tmp_path.iterdir()] == ([] if disk_fills else ["another's"])
