"""What can happen to an honest host without its being convicted."""

import shutil
from contextlib import closing

import numpy as np
import pytest

from hearthnet.models.engine import EngineError, Grade
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.evidence import Evidence
from hearthnet.models.llama.files import checked_weights, find_weights
from hearthnet.models.llama.native import Context
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.support import Puller, ask

SMALL = EngineSettings(threads=1, streams=2, cache_tokens=1024)


@pytest.mark.parametrize(
    ("margins", "spreads"),
    [
        pytest.param([0, 0, 0.4] * 1000, [0.1] * 3000, id="a schema of near ties"),
        pytest.param([0.1] * 500, [0.6] * 500, id="a K-quant on another backend"),
        pytest.param([0] * 50 + [6] * 3, [0.1] * 50 + [2.3] * 3, id="a few tokens on which the model tips"),
    ],
)
def test_noise_is_never_proof(model, margins, spreads):
    assert Evidence(margins, spreads).grade(model.tolerances) is Grade.DOUBT


@pytest.mark.parametrize(("margins", "spreads"), [([0] * 8, [2.3] * 8), ([0, 4], [0.1, 0.1])])
def test_unrelated_logits_and_a_token_against_its_own_fingerprint_are_proof_on_a_probe(
    model, margins, spreads
):
    assert Evidence(margins, spreads).grade(model.tolerances) is Grade.SLIP


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a crafted request can cause either")
@pytest.mark.parametrize(("margins", "spreads"), [([0] * 8, [2.3] * 8), ([0, 4], [0.1, 0.1])])
def test_unrelated_logits_and_a_token_against_its_own_fingerprint_are_proof(model, margins, spreads):
    assert Evidence(margins, spreads).grade(model.tolerances) is Grade.FAIL


@pytest.mark.parametrize("spoilt", [slice(None), slice(70, 71)])
@pytest.mark.parametrize("fault", [np.nan, np.inf])
def test_non_finite_logits_are_neither_signed_nor_judged(driver, tmp_path, monkeypatch, fault, spoilt):
    def overflow(*given):
        rows = np.array(read(*given))
        rows[..., spoilt] = fault
        return rows

    request, grades, read = ask(max_tokens=4), [], Context.read
    with closing(Llama(driver, *tiny.make(tmp_path), SMALL)) as llama:
        [answer], engine = driver.answer(llama, [request]), Scheduler(driver, llama)
        monkeypatch.setattr(Context, "read", overflow)
        host = Puller(engine, request)
        engine.score(request, answer, grades.append)
        driver.run_until(lambda: host.ended and grades)
    assert (host.tokens, host.generation.broken, grades) == ([], True, [None])


def spoil(path):
    with path.open("r+b") as file:
        file.seek(-20_000, 2)
        file.write(bytes(20_000))


def test_a_file_written_over_a_running_hosts_weights_changes_no_answer(driver, tmp_path):
    (model, path), request = tiny.make(tmp_path), ask(max_tokens=16)
    true = shutil.copy(path, tmp_path / "true.gguf")
    with closing(Llama(driver, model, path, SMALL)) as host:
        spoil(path)
        [answer] = driver.answer(host, [request])
    for weights, right in (true, True), (path, False):
        with closing(Llama(driver, model, weights, SMALL)) as juror:
            assert (driver.weigh(juror, request, answer).grade(model.tolerances) is Grade.PASS) == right


def test_weights_that_change_between_check_and_load_are_refused(tmp_path):
    model, path = tiny.make(tmp_path)
    with pytest.raises(EngineError, match="changed"), checked_weights(model, str(path)):
        spoil(path)


def test_every_part_of_a_split_file_is_checked(driver, tmp_path):
    model, first = tiny.make(tmp_path, parts=3)
    last = max(tmp_path.iterdir())
    assert find_weights(model, str(tmp_path)) == find_weights(model, str(last)) == first != last
    with closing(Llama(driver, model, first, SMALL)) as engine:
        assert driver.answer(engine, [ask(max_tokens=2)])[0].finish
    spoil(last)
    with pytest.raises(EngineError, match="does not hold"):
        find_weights(model, str(tmp_path))
    last.unlink()
    with pytest.raises(EngineError, match=f"Can't read {last}"):
        find_weights(model, str(tmp_path))
