import os
import sys

import msgspec
import pytest

from hearthnet.cli.main import main
from hearthnet.ledger.records import Model
from hearthnet.models import features
from hearthnet.models.engine import EngineError
from hearthnet.models.llama import calibration
from hearthnet.models.llama.evidence import Limits
from hearthnet.models.llama.template_check import check_template
from hearthnet.models.llama.trials import Machine, Round
from hearthnet.models.sampling import Sampling, defaults_of
from hearthnet.models.text import marks_of, thinks
from tests.models.llama import tiny
from tests.models.llama.test_templates import MAY_REFUSE, REAL, vocabulary_of

HABITS = {
    "sampling": {"temp": 0.6, "top_k": -1, "penalty_repeat": 1.05},
    "template": tiny.TURNS.replace(
        "{{ m.content", "{{ '[THINK]' ~ m.thinking ~ '[/THINK]' if m.thinking }}{{ m.content"
    ),
}


def test_a_quiet_model_gets_tolerances_that_it_passes_and_that_catch_cheaper_weights(
    tmp_path, capsys, monkeypatch
):
    # A model's threads spin while they wait for each other, and other tests are using the cores too.
    monkeypatch.setattr(calibration, "cores", lambda: 1)
    path, out = str(tiny.make(tmp_path, parts=2, endless=False, **HABITS)[1]), tmp_path / "tiny.json"
    assert (
        main(["calibrate", path, "--name", "tiny", "--answers", "128", "--jobs", "2", "--out", str(out)]) == 0
    )
    told = capsys.readouterr().out
    assert "CAN'T reliably tell Q8_0" in told
    assert "Jurors can tell Q" in told
    model = msgspec.json.decode(out.read_bytes(), type=Model)
    assert model.tolerances["mean_spread"] < 0.1
    assert features.recorded(model, "limits", Limits).blunder == 9.6
    assert Sampling(**defaults_of(model)) == Sampling(temperature=0.6, top_k=0, repetition_penalty=1.05)
    assert marks_of(model) == ("[THINK]", "[/THINK]")
    assert main(["self-test", "--model", str(out), "--weights", str(tmp_path), "--threads", "1"]) == 0


@pytest.mark.parametrize("marks", ["", "<think></think>"])
def test_a_model_s_record_says_whether_it_thinks(tmp_path, monkeypatch, marks):
    class Described(Exception):
        pass

    def describe(**fields):
        raise Described(Model(**fields))

    monkeypatch.setattr(calibration, "Model", describe)
    template = tiny.TURNS + "{{ '" + marks + "' if enable_thinking is false }}" if marks else tiny.TURNS
    with pytest.raises(Described) as caught:
        calibration.calibrate(str(tiny.make(tmp_path, template=template)[1]), "tiny", None, 128, 1)
    assert thinks(caught.value.args[0]) == bool(marks)


@pytest.mark.parametrize(
    ("habit", "named"),
    [
        ({"sampling": {"temp": 5.0}}, "temperature"),
        ({"template": tiny.TURNS + "{{ 'Think first.' if enable_thinking }}"}, "marks thoughts"),
        ({"template": tiny.TURNS.replace("<|end|>", "<|im_end|>")}, "run on"),
        ({"template": tiny.TURNS.replace("m.content", "m.content | e")}, "changes the text"),
        ({"template": tiny.TURNS.replace("in messages", "in messages[-1:]")}, "plain chat"),
        ({"template": "{{ ['Hello.', 'Hi.'] | random }}" + tiny.TURNS}, "several ways"),
    ],
)
def test_a_model_that_would_be_served_wrongly_is_refused_before_any_work(tmp_path, habit, named):
    with pytest.raises(EngineError, match=named):
        calibration.calibrate(str(tiny.make(tmp_path, **habit)[1]), "tiny", None, 128, 1)


@pytest.mark.parametrize("file", REAL, ids=lambda file: file.stem)
def test_no_real_template_is_refused_but_for_an_end_token_that_these_tests_lack(plain, file):
    try:
        check_template(vocabulary_of(plain, file.read_text()))
    except EngineError as error:
        assert "run on" in str(error) or MAY_REFUSE.search(file.stem)


def test_progress_is_told_while_a_document_is_being_read(tmp_path):
    (model, path), told = tiny.make(tmp_path), []
    [(_, answer)] = Round(model, Machine(path), Machine(path), 1, 1500, answers=1).write(told.append)
    assert max(told) < answer.prompt_tokens / 2
    assert sum(told) == answer.prompt_tokens + len(answer.tokens) - 1


class Dying(Round):
    def write(self, progress):
        os._exit(1)


class Counting(Round):
    def write(self, progress):
        return []

    def score(self, written, progress):
        return [len(os.listdir("/proc/self/task"))]


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
def test_a_worker_has_no_threads_for_cores_that_it_was_not_given(model):
    assert calibration._run([Counting(model, None, None, 1)], 1, "") == [1]


def test_a_round_that_dies_is_explained(model):
    with pytest.raises(EngineError, match="lower --jobs"):
        calibration._run([Dying(model, None, None, 1)], 1, "")
