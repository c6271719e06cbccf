"""An answer ends where its model opens another turn, or writes a control token that a stop string names."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from hearthnet.models.engine import Finish, Grade
from hearthnet.models.llama.engine import Llama
from hearthnet.models.request import Message
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.support import ask

RAW = replace(ask(), messages=(Message("assistant", "Once"),), raw=True)


@pytest.mark.parametrize(
    ("asked", "control", "ends"),
    [
        (ask(), "<|turn|>", True),
        (ask(), "<s>", False),
        (ask(stop=("<s>",)), "<s>", True),
        (RAW, "<|turn|>", False),
        (replace(RAW, stop=("\n<|turn|>user",)), "<|turn|>", True),
    ],
)
def test_nothing_is_written_after_such_a_token(driver, tmp_path, asked, control, ends):
    """The weights are random, so some answers have the token."""
    model, path = tiny.make(tmp_path, endless=False)
    requests = [replace(asked, seed=seed, temperature=2, max_tokens=100) for seed in range(48)]
    with closing(Llama(driver, model, path, EngineSettings(threads=1))) as llama:
        [id], followers = llama.vocabulary.encode(control), []
        for request, answer in zip(requests, driver.answer(llama, requests), strict=True):
            ids = [token.id for token in answer.tokens]
            if id in ids[:-1]:
                followers.append(ids[ids.index(id) + 1] in model.end_tokens and answer.finish is Finish.STOP)
                assert driver.weigh(llama, request, answer).grade(model.tolerances) is Grade.PASS
    assert len(followers) >= 3 and all(followers) == ends
