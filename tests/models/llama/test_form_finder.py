"""Template, grammar, juror and gateway agree on a model's own form of tool call."""

import json
import re
from collections import Counter
from contextlib import closing

import pytest

from hearthnet.gateway.api.misfits import misfit
from hearthnet.models.call_forms import Translator, form_of
from hearthnet.models.engine import Finish, Grade, Token
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.grammar import Grammars
from hearthnet.models.llama.prompts import Prompter, Thought
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import Tool
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.schemas import valid, values_in
from tests.models.support import ask, text_of


def template(call):
    return (
        "{{ tools | tojson if tools }}{% for m in messages %}<|turn|>{{ m.role }}\n{{ m.content }}"
        "{% for each in m.tool_calls %}{% set c = each.function %}" + call + "{% endfor %}<|end|>{% endfor %}"
    )


# <s> is a control token, which has no text in an answer unless a form needs it.
OBJECTS = "<s>{{ c.name }}<s>{{ c.arguments | tojson }}"
PAIRS = (
    "<tool_call>{{ c.name }}{% for key, value in c.arguments | items %}"
    "<s>{{ key }}={{ value if value is string else value | tojson }}<|channel>{% endfor %}</tool_call>"
)
SCHEMA = {
    "properties": {
        "port": {"type": "string", "enum": ["7", "Å"]},
        "high": {"type": "boolean", "const": True},
    },
    "required": ["port", "high"],
    "additionalProperties": False,
}
TIDE = Tool("tide", "", json.dumps(SCHEMA), strict=True)


@pytest.mark.usefixtures("seldom_astray")
def test_every_call_that_a_host_can_write_is_read_by_gateways_and_passed_by_jurors(driver, tmp_path):
    model, path = tiny.make(tmp_path, template=template(OBJECTS), endless=False)
    requests = [
        ask(seed=seed, tools=(TIDE,), must_call=True, temperature=2, max_tokens=600) for seed in range(32)
    ]
    with closing(Llama(driver, model, path, EngineSettings(threads=1))) as llama:
        answers = driver.answer(llama, requests)
        for pair in zip(requests, answers, strict=True):
            assert driver.weigh(llama, *pair).grade(model.tolerances) is Grade.PASS
    texts = [text_of(answer.tokens) for answer in answers]
    assert {"<s>" in text for text in texts} == {True, False}, "both forms must come up"
    tally = Counter()
    for text in texts:
        translator = Translator(form_of(model), requests[0])
        failure = misfit(requests[0], translator.feed(text) + translator.flush(), Finish.STOP)
        values = values_in([Token(0, re.sub(r",(?=\s*})", "", text).encode())])
        tally[fits := values is not None and all(valid(each, SCHEMA) for each in values)] += 1
        assert fits == (not failure), text
    assert min(tally[True], tally[False]) >= 3, tally


def test_a_call_after_free_text_must_fit_even_beside_a_tool_that_cannot_be_enforced(tmp_path):
    model, path = tiny.make(tmp_path, template=template(OBJECTS))
    right, wrong = '<s>note<s>{"text": "a"}', "<s>note<s>{}"
    vocabulary = Vocabulary(path, form_of(model))
    note = Tool("note", "", '{"properties": {"text": {"type": "string"}}, "required": ["text"]}')
    request = ask(tools=(note, Tool("odd", "", '{"properties": {"a": {"uniqueItems": true}}}')))

    def allows(text):
        ids = [*vocabulary.encode(text), vocabulary.eos]
        return grammars.compile(request, Thought.NEVER)._matcher.validate_tokens(ids) == len(ids)

    with closing(Grammars(vocabulary)) as grammars:
        assert allows("No <b> call.") and allows(f"Wait. {right}") and allows(f"Wait. {right}{right}")
        assert not allows(f"Wait. {wrong}")
    for text in f"{right} More.", right.replace("note", "rm"), '<tool_call>{"name": "rm"}</tool_call>':
        translator = Translator(form_of(model), request)
        assert misfit(request, translator.feed(text) + translator.flush(), Finish.STOP)


def test_tools_are_laid_out_by_the_template_only_if_the_ledger_has_its_form(tmp_path):
    model, path = tiny.make(tmp_path, template=template(OBJECTS))

    def explained(form, tool):
        vocabulary = Vocabulary(path, form)
        ids = Prompter(vocabulary).encode(ask(tools=(tool,)))
        return b"You may call" in b"".join(vocabulary.pieces[id] for id in ids).replace("▁".encode(), b" ")

    assert not explained(form_of(model), TIDE)
    assert explained(None, TIDE) and explained(form_of(model), Tool("two words", "", ""))


@pytest.mark.parametrize(
    "call",
    [
        '{"name": "{{ c.name }}", "parameters": {{ c.arguments | tojson }}}',
        "<s>{{ c.name }}:{{ loop.index }}<s>{{ c.arguments | tojson }}",
        "<tool_call>{{ c | tojson }}</tool_call>",
    ],
    ids=["no markup", "ids", "the common form"],
)
def test_a_form_that_gateways_could_misread_or_need_not_be_told_is_not_recorded(tmp_path, call):
    assert form_of(tiny.make(tmp_path, template=template(call))[0]) is None


@pytest.mark.parametrize(
    "call", [PAIRS, PAIRS.replace("value | tojson", "value"), PAIRS.replace("{{ value if", "{{ value | e if")]
)
def test_a_form_that_writes_each_argument_apart_is_recorded_and_never_offered(tmp_path, call):
    form = form_of(tiny.make(tmp_path, template=template(call))[0])
    assert form.opening == "<tool_call>" and not form.fits(ask(tools=(TIDE,)))
