import os

import msgspec
import pytest

from hearthnet.cli.main import main
from hearthnet.ledger.records import Model
from hearthnet.models.engine import EngineError
from hearthnet.models.llama import calibration
from hearthnet.models.llama.trials import Machine, Round
from tests.models.llama import tiny


def test_a_quiet_model_gets_tolerances_that_it_passes_and_that_catch_cheaper_weights(
    tmp_path, capsys, monkeypatch
):
    # A model's threads spin while they wait for each other, and other tests are using the cores too.
    monkeypatch.setattr(calibration, "cores", lambda: 1)
    path, out = str(tiny.make(tmp_path, parts=2, endless=False)[1]), tmp_path / "tiny.json"
    assert (
        main(["calibrate", path, "--name", "tiny", "--answers", "128", "--jobs", "2", "--out", str(out)]) == 0
    )
    told = capsys.readouterr().out
    assert "CAN'T reliably tell Q8_0" in told
    assert "Jurors can tell Q" in told
    assert msgspec.json.decode(out.read_bytes(), type=Model).tolerances["mean_spread"] < 0.1
    assert main(["self-test", "--model", str(out), "--weights", str(tmp_path), "--threads", "1"]) == 0


def test_progress_is_told_while_a_document_is_being_read(tmp_path):
    (model, path), told = tiny.make(tmp_path), []
    [(_, answer)] = Round(model, Machine(path), Machine(path), 1, 1500, answers=1).write(told.append)
    assert max(told) < answer.prompt_tokens / 2
    assert sum(told) == answer.prompt_tokens + len(answer.tokens) - 1


class Dying(Round):
    def write(self, progress):
        os._exit(1)


def test_a_round_that_dies_is_explained(model):
    with pytest.raises(EngineError, match="lower --jobs"):
        calibration._run([Dying(model, None, None, 1)], 1, "")
