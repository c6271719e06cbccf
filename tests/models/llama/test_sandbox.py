"""A chat template has a budget of steps, so that no chat holds a host's thread for long."""

import gc
import weakref

import pytest
from msgspec.structs import replace

from hearthnet.models.admission import QUICK_MESSAGES, is_quick
from hearthnet.models.llama import sandbox
from hearthnet.models.llama.threads import with_stack
from hearthnet.models.request import Message, RequestError
from tests.models.llama import tiny
from tests.models.llama.test_templates import MAY_REFUSE, REAL, prompts_of
from tests.models.support import TIDE, ask

LOOKS_BACK = {
    "by a loop": "{% for j in range(loop.index0) %}{% endfor %}",
    "by a filter": "{% set users = messages[:loop.index0] | selectattr('role', 'eq', 'user') | list %}",
    "by a loop that skips": "{% for j in range(loop.index0) if j < 0 %}{% endfor %}",
}


def chat(count, **fields):
    turns = tuple(Message(("user", "assistant")[n % 2], "ok") for n in range(count))
    return replace(ask(**fields), messages=turns)


@pytest.mark.parametrize("way", LOOKS_BACK)
def test_a_long_chat_is_refused_by_a_template_that_looks_back_and_the_next_is_not(plain, way):
    prompt_of = prompts_of(plain, "{% for m in messages %}" + LOOKS_BACK[way] + "{% endfor %}" + tiny.TURNS)
    with pytest.raises(RequestError) as refusal:
        prompt_of(chat(3001))
    assert refusal.value.code == "many_messages"
    assert prompt_of(chat(301)).count("ok") == 301


def test_a_loop_that_breaks_off_pays_only_for_its_turns(plain):
    looks = "{% for m in messages %}{% for j in range(loop.index0) %}{% break %}{% endfor %}{% endfor %}"
    assert prompts_of(plain, looks + tiny.TURNS)(chat(5001)).count("ok") == 5001


@pytest.mark.parametrize(
    "path", [each for each in REAL if not MAY_REFUSE.search(each.stem)], ids=lambda p: p.stem
)
def test_the_longest_chat_that_is_rendered_on_a_hosts_loop_takes_few_steps(plain, path, monkeypatch):
    longest = (QUICK_MESSAGES - 1) | 1
    assert is_quick(chat(longest)) and not is_quick(chat(longest + 2))
    monkeypatch.setattr(sandbox, "MAX_STEPS", 20_000)
    assert prompts_of(plain, path.read_text())(chat(longest, thinking=True))


class Text(str):
    """Unlike a plain one, it can be watched."""


def refuse(text):
    raise RequestError("No.", None)


@pytest.mark.parametrize("work", ["refused", "shown in a later form", "deep"])
def test_an_error_keeps_no_prompt_until_a_collection(plain, work):
    one_system = "{{ raise_exception('No.') if messages | selectattr('role', 'eq', 'system') | list }}"
    prompt_of = prompts_of(
        plain, "{{ raise_exception('No.') }}" if work == "refused" else one_system + tiny.TURNS
    )
    text = Text("Be brief.")
    request, kept = replace(ask(tools=(TIDE,)), messages=(Message("user", text),)), weakref.ref(text)
    gc.disable()
    try:
        try:
            with_stack(8 << 20, lambda text=text: refuse(text)) if work == "deep" else prompt_of(request)
        except RequestError:
            assert work != "shown in a later form"
        del text, request
        assert kept() is None
    finally:
        gc.enable()
