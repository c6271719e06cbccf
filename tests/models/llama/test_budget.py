"""A thought ends when it has used its budget, on host and juror alike."""

from contextlib import closing

import numpy as np
import pytest
from msgspec.structs import replace

from hearthnet.gateway.api.misfits import misfit
from hearthnet.models.engine import Finish, Grade, Token
from hearthnet.models.llama.budget import ThoughtBudget
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.settings import EngineSettings
from hearthnet.models.text import Renderer
from tests.models.llama import tiny
from tests.models.support import ask


@pytest.mark.parametrize("schema", ["", '{"type":"boolean"}'])
def test_a_thought_is_closed_at_its_budget_and_a_host_that_thinks_on_is_failed(driver, tmp_path, schema):
    model, path = tiny.make(tmp_path, template=tiny.TURNS + "<think>\n", endless=not schema)
    unlimited = ask(max_tokens=30, schema=schema)
    limited = replace(unlimited, thinking_budget=10)
    with closing(Llama(driver, model, path, EngineSettings(threads=1, streams=1))) as llama:
        answer, overrun = driver.answer(llama, [limited, unlimited])
        grades = [driver.weigh(llama, limited, each).grade(model.tolerances) for each in (answer, overrun)]
    texts = [token.text for token in answer.tokens]
    thought, _, said = b"".join(texts).partition(b"</think>")
    # A character of this vocabulary has up to four tokens.
    assert 10 <= texts.index(b"</think>") <= 13 and thought.decode().startswith("<think>")
    assert said.strip() in (b"true", b"false") if schema else said
    assert grades == [Grade.PASS, Grade.FAIL]


@pytest.mark.parametrize(
    ("text", "forced"), [("<think>So, well", "</think>"), ("<think>So</think>Yes, it is", ""), ("No tag", "")]
)
def test_only_an_open_thought_is_closed_even_if_its_tag_has_several_tokens(weights, text, forced):
    vocabulary = Vocabulary(weights)
    budget, logits, written = (
        ThoughtBudget(vocabulary, Renderer(ask()), 2),
        np.zeros(len(vocabulary.pieces), np.float32),
        b"",
    )
    for id in vocabulary.encode(text):
        budget.advance(Token(id, vocabulary.pieces[id]))
    while (allowed := budget.restrict(logits)) is not logits:
        id = int(allowed.argmax())
        budget.advance(Token(id, vocabulary.pieces[id]))
        written += vocabulary.pieces[id]
    assert written.decode() == forced


def forced_after(vocabulary, model, ids, text="Hi"):
    budget = ThoughtBudget(vocabulary, Renderer(ask(text, thinking=True), model), 2)
    logits, written = np.zeros(len(vocabulary.pieces), np.float32), b""
    for id in ids:
        budget.advance(Token(id, vocabulary.pieces[id]))
    while (allowed := budget.restrict(logits)) is not logits:
        budget.advance(token := Token(id := int(allowed.argmax()), vocabulary.pieces[id]))
        written += token.text
    return written


@pytest.mark.parametrize(
    ("spelt", "thought", "forced"),
    [
        (r"{{ '\n</think>' if thinking }}", "So", b"\n</think>"),
        ("{% if thinking %}<think>\n</think>{% endif %}", "So", b"\n</think>"),
        (r"{{ '\n</think>' if thinking }}", "So.\n", b"</think>"),
        ("{{ '<think></think>' if thinking }}", "So", b"</think>"),
        ("{{ '<think></think>' if thinking }}", "It has </think> in it", b"</think>"),
    ],
)
def test_a_thought_is_closed_as_its_template_closes_one(tmp_path, spelt, thought, forced):
    model, path = tiny.make(tmp_path, template=tiny.TURNS + spelt)
    vocabulary = Vocabulary(path)
    ids = [*vocabulary.encode("<think>"), *vocabulary.tokenize(thought.encode())]
    assert forced_after(vocabulary, model, ids) == forced


def test_a_closing_that_the_request_quotes_is_forced_so_that_it_is_no_quote(model, weights):
    vocabulary = Vocabulary(weights)
    ids = vocabulary.encode("<think>It has </think> in it")
    assert forced_after(vocabulary, model, ids, "Why </think>?") == b"</think>\n"
    assert forced_after(vocabulary, model, vocabulary.encode("<think>So.</think><"), "Why </think>?") == b""


def test_a_spent_budget_that_leaves_no_answer_fails():
    request, text = ask(thinking=True, thinking_budget=2), "<think>So\n</think>\n"
    assert misfit(request, text, Finish.STOP).code == "invalid_answer"
    assert not misfit(request, text, Finish.LENGTH) and not misfit(request, text + "Yes.", Finish.STOP)
