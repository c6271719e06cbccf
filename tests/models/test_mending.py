"""A slip in JSON that has one reading is mended, and nothing else changes."""

import json
from random import Random

import pytest

from hearthnet.gateway.logprobs import Logprobs
from hearthnet.models.engine import Token
from hearthnet.models.mending import Mender, mended
from hearthnet.models.quotes import unveiled
from hearthnet.models.standin import STANDIN
from hearthnet.models.text import Renderer
from tests.models.spellings import draw_value
from tests.models.support import ask


@pytest.mark.parametrize(
    ("written", "meant"),
    [
        ('{"a": {"b": 1, "a":,}, "b":, "a":,}', '{"a": {"b": 1}, "a":}'),
        ('{"month": 09, "at":-007.50}', '{"month": 9, "at":-7.50}'),
        ("[00, 0, 100, 0.05, 1e05, 1e-05]", "[0, 0, 100, 0.05, 1e05, 1e-05]"),
        ('{"a": "b\n\tc\\"\n09,}", "d": 1,\n}', '{"a": "b\\n\\tc\\"\\n09,}", "d": 1\n}'),
        ('{"a": [1,], "b\\"" :, "c": ", \\"d\\":,",\n"e":,}', '{"a": [1], "c": ", \\"d\\":,"}'),
        *((each, each) for each in ("[1,050]", "1,", '"a\\', '"C:\\main"', '{"a": 1, "b"}', '{"a": 1, "b":')),
    ],
)
def test_only_what_has_one_reading_is_mended(written, meant):
    assert mended(written) == meant


def test_valid_json_is_unchanged_and_pieces_change_nothing():
    for lot in map(Random, range(500)):
        valid = json.dumps(draw_value(lot), indent=lot.choice([None, 1]), ensure_ascii=lot.random() < 0.5)
        other = "".join(lot.choices([*'001,,}" \n\\e-.', "0" * 40, " " * 40], k=12))
        keys = "".join(lot.choices([*',":}]\\ \n', ', "a"', '{"a":', ":,", "a" * 60, " " * 40], k=12))
        assert mended(valid) == valid
        for text in valid, other, keys:
            mender = Mender()
            assert "".join(mender.feed(each, False) for each in text) + mender.feed("", True) == mended(text)


@pytest.mark.parametrize(
    ("fields", "thought", "said"),
    [
        ({"schema": "{}"}, [], ["[", "0", "9", ",", " 1", "]"]),
        ({}, ["<think>", "A ", "</", "think>", " tag.", "</think>"], ["It", " is", "."]),
    ],
)
def test_logprobs_cover_a_text_that_was_mended_or_follows_a_quoted_mark(fields, thought, said):
    request, tokens = (
        ask("Is </think> a tag?", **fields),
        [Token(1, each.encode()) for each in thought + said],
    )
    renderer, logprobs = Renderer(request, STANDIN), Logprobs(request)
    logprobs.begin(STANDIN)
    logprobs.add([*tokens, Token(0, b"")])
    text = unveiled((renderer.feed(tokens) + renderer.flush()).rpartition("</think>")[2])
    assert [each.token.text.decode() for each in logprobs.take(text, last=True)] == said
