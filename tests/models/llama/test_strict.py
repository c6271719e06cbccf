"""A real model's finished answers fit their strict schemas, or else they fail or are refused."""

from collections import Counter
from contextlib import closing

import pytest
from msgspec.structs import replace

from hearthnet.models.engine import Grade
from hearthnet.models.llama.engine import Llama
from hearthnet.models.request import RequestError
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.llama.test_form_finder import OBJECTS, template
from tests.models.schemas import draw_request, judge
from tests.models.support import Puller


@pytest.mark.parametrize("text", [tiny.TURNS, template(OBJECTS)], ids=["common form", "own form"])
@pytest.mark.usefixtures("seldom_astray")
def test_every_finished_answer_fits_its_schema(driver, tmp_path, text):
    """The weights are random, so answers go wherever the grammar lets them. A second host finishes each."""
    model, path = tiny.make(tmp_path, template=text + "<think>\n", endless=False)
    llama, tally = Llama(driver, model, path, EngineSettings(threads=1)), Counter()

    def answer(request, given=()):
        puller = Puller(engine, request, given)
        driver.run_until(lambda: puller.ended)
        assert puller.generation.finish
        return puller.answer()

    with closing(Scheduler(driver, llama)) as engine:
        # Most random answers miss a bound, so further ones with thoughts follow until enough have finished.
        for seed in *range(300), *range(300, 1500, 2):
            if seed >= 300 and tally["thoughts"] >= 15:
                break
            request = draw_request(
                seed, max_tokens=150, temperature=2, thinking=seed % 2 == 0, thinking_budget=6
            )
            try:
                begun = answer(replace(request, max_tokens=1 + seed % 12))
            except RequestError as refusal:
                assert refusal.param in ("response_format", "tools", "tool_choice")
                continue
            whole = answer(request, begun.tokens[:-1])
            assert driver.weigh(llama, request, whole).grade(model.tolerances) is Grade.PASS
            judge(model, request, whole, tally)
    assert min(tally[kind] for kind in ("stops", "thoughts", "handed over")) >= 15, tally
    assert min(tally["failed"], tally["finished"]) >= 30, tally
