"""Every message, result and instruction is in the prompt, in its place, or the request is refused.

The real templates are those in llama.cpp's source, which `make test-llama` unpacks into its environment.
"""

import json
import os
import re
import sys
from copy import copy
from pathlib import Path

import pytest
from msgspec.structs import replace

from hearthnet.models.llama.form_finder import find_form
from hearthnet.models.llama.prompts import Prompter
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import Message, RequestError, Tool, ToolCall
from hearthnet.models.text import COMMON_MARKS
from tests.models.llama import tiny
from tests.models.support import ask

REAL = sorted(Path(os.environ.get("CHAT_TEMPLATES", Path(sys.prefix, "templates"))).glob("*.jinja"))
# These are for speech or translation, or demand fields that no API has. They may refuse, but drop nothing.
MAY_REFUSE = re.compile("-tts|-ASR|translategemma|firefunction|K2-Horizon")
# The templates' vocabularies are not at hand, so this guesses their end tokens.
END = re.compile(
    r"<\|(im_end|eot_id|end|endoftext|observation|role_end|end_of_text)\|>|</s>|<.end.of.sentence.>|\[e~\["
)

SHAPES = {
    "one system message": "{{ messages[0].content if messages[0].role == 'system' }}"
    + tiny.TURNS.replace("in messages", "in messages if m.role != 'system'"),
    "system messages first": "{{ messages | selectattr('role', 'eq', 'system') | list | tojson }}"
    + tiny.TURNS.replace("in messages", "in messages if m.role != 'system'"),
    "alternating": "{% for m in messages %}"
    "{{ raise_exception('No.') if m.role != loop.cycle('user', 'assistant') }}{% endfor %}" + tiny.TURNS,
    "no text beside a call": "{{ tools | tojson if tools }}"
    + tiny.TURNS.replace(
        "{{ m.content }}",
        "{% for c in m.tool_calls %}<tool_call>{{ c.function | tojson }}</tool_call>"
        "{% else %}{{ m.content }}{% endfor %}",
    ),
}

# S is a system message, U a user's, A the assistant's and R a result. C has a call and text, and D two calls.
CONVERSATIONS = ["U", "S", "SU", "SSUU", "SUAU", "SUAUS", "USAU", "SAU", "UAAU", "SUA", "SSUAUA"]
CONVERSATIONS += ["SUCR", "SSUUDRR", "UCRU", "SUCRCRAU", "SUDRRSU", "UACR", "UCCRR"]
ROLES = {"S": "system", "U": "user", "R": "tool"}
LOOK = Tool("look", "Peers about.", '{"type":"object","properties":{"at":{"type":"string"}}}')


def conversation(letters):
    """The messages, and the words of each."""
    words = [
        [f"Word{n}{part}." for part in {"C": "ab", "D": "bc"}.get(x, "a")] for n, x in enumerate(letters)
    ]
    messages = tuple(
        Message(
            ROLES.get(letter, "assistant"),
            each[0] * (letter != "D"),
            tuple(ToolCall("look", f'{{"at":"{word}"}}') for word in each if not word.endswith("a.")),
        )
        for letter, each in zip(letters, words, strict=True)
    )
    return messages, words


def vocabulary_of(plain, template, marks=COMMON_MARKS):
    vocabulary, ends = copy(plain), {found[0] for found in END.finditer(template)}
    vocabulary.template, vocabulary.marks = template, marks
    vocabulary.markup = plain.markup | dict(enumerate(sorted(ends), len(plain.pieces)))
    vocabulary.end_tokens += tuple(vocabulary.markup.keys() - plain.markup.keys())
    vocabulary.call_form = find_form(vocabulary)
    return vocabulary


def prompts_of(plain, template, marks=COMMON_MARKS):
    """A function from a request to its prompt's text."""
    prompter = Prompter(vocabulary_of(plain, template, marks))
    return lambda request: prompter._prompt(request)[0].replace("\ud800", "")


def faults(prompt_of, may_refuse):
    for letters in CONVERSATIONS:
        messages, words = conversation(letters)
        for fields in {}, {"tools": (LOOK,)}, {"tools": (LOOK,), "schema": '{"title":"Shape"}'}:
            request = replace(ask(**fields), messages=messages)
            try:
                prompt = prompt_of(request)
            except RequestError as refusal:
                if refusal.param != "messages" or not may_refuse:
                    yield letters, str(refusal)
                continue
            wanted = [word for each in words for word in each]
            wanted += [LOOK.description] * bool(request.tools) + ["Shape"] * bool(request.schema)
            if missing := [word for word in wanted if word not in prompt]:
                yield letters, missing
            # A template may put the first system messages where it likes.
            places = [prompt.rfind(each[0]) for each in words[len(letters) - len(letters.lstrip("S")) :]]
            if places != sorted(places) or (request.continues and not prompt.endswith(words[-1][0])):
                yield letters, "out of place"


@pytest.mark.parametrize("shape", SHAPES)
def test_a_template_that_drops_moves_or_refuses_turns_is_given_them_in_a_form_that_it_shows(plain, shape):
    assert not list(faults(prompts_of(plain, SHAPES[shape]), may_refuse=False))


@pytest.mark.parametrize("path", REAL, ids=lambda path: path.stem)
def test_a_real_template_shows_all_of_every_conversation(plain, path):
    assert not list(faults(prompts_of(plain, path.read_text()), may_refuse=MAY_REFUSE.search(path.stem)))


def test_a_request_that_no_form_shows_whole_is_refused(plain):
    prompt_of = prompts_of(plain, "{{ messages[-1].content }}")
    assert prompt_of(ask("Hi")) == "Hi"
    with pytest.raises(RequestError, match="leave some of them out"):
        prompt_of(replace(ask(), messages=conversation("UAU")[0]))


def test_a_template_that_shows_everything_gets_the_turns_as_they_were_sent(plain):
    prompt = prompts_of(plain, tiny.TURNS)(replace(ask(), messages=conversation("SSUUAS")[0]))
    assert re.findall(r"turn\|>(\w)", prompt) == list("ssuuasa")


@pytest.mark.parametrize("letters", ["SUAUS", "SUCRAU"], ids=["the client's", "that no call may be made"])
def test_a_last_system_message_leaves_the_model_at_the_start_of_an_answer(plain, letters):
    as_devstrals = (
        "{% for m in messages %}{{ {'system': '[SYSTEM]%s[/SYSTEM]', 'user': '[INST]%s[/INST]'}"
        ".get(m.role, '%s</s>') % m.content }}{% endfor %}"
    )
    prompt = prompts_of(plain, as_devstrals)(replace(ask(), messages=conversation(letters)[0]))
    assert prompt.endswith("[/INST]")


def test_a_template_shows_all_the_digits_of_a_past_call(plain):
    turns = (
        Message("user", "Pay."),
        Message("assistant", "", (ToolCall("look", '{"at":1.000000000000000001}'),)),
    )
    request = replace(ask(tools=(LOOK,)), messages=(*turns, Message("tool", "Done.")))
    prompt = prompts_of(plain, SHAPES["no text beside a call"])(request)
    assert '{"at": 1.000000000000000001}' in prompt


@pytest.mark.parametrize(
    "fields",
    [
        {},
        {"messages": (Message("system", "You are a tutor."), Message("user", "Why?"))},
        {"tools": (Tool("note", "", ""),)},
        {"schema": "{}"},
    ],
    ids=["alone", "a system message", "a tool", "a schema"],
)
def test_a_model_is_told_to_think_though_only_the_templates_own_system_prompt_says_so(tmp_path, fields):
    own = "{% if messages[0].role != 'system' %}Be kind.{{ ' Use <think>.' if thinking }}\n{% endif %}"
    vocabulary = Vocabulary(tiny.make(tmp_path, template=own + tiny.TURNS)[1])
    for thinking in True, False, None:
        ids = Prompter(vocabulary).encode(replace(ask(thinking=thinking), **fields))
        assert b"".join(vocabulary.pieces[id] for id in ids).count(b"Use <think>.") == bool(thinking)


def test_a_model_is_not_told_to_think_in_the_middle_of_its_message(tmp_path):
    own = "{% if messages[0].role != 'system' %}Be kind.{{ ' Use <think>.' if thinking }}\n{% endif %}"
    vocabulary = Vocabulary(tiny.make(tmp_path, template=own + tiny.TURNS)[1])
    messages = Message("system", "You are a tutor."), Message("user", "Why?"), Message("assistant", "Well")
    ids = Prompter(vocabulary).encode(replace(ask(thinking=True), messages=messages))
    assert b"Use <think>." not in b"".join(vocabulary.pieces[id] for id in ids)


@pytest.mark.parametrize("path", [path for path in REAL if path.stem in ("Qwen3-Coder", "GLM-4.6")])
def test_a_template_that_writes_texts_without_escapes_never_lays_out_tools_or_calls(plain, path):
    prompt = prompts_of(plain, path.read_text())(replace(ask(tools=(LOOK,)), messages=conversation("UCR")[0]))
    assert "You may call" in prompt and '{"name":"look","arguments":{"at":"Word1b."}}' in prompt


COMMON_CALLS = tiny.TURNS.replace(
    "{{ m.content }}",
    "{{ m.content }}{% for c in m.tool_calls %}<tool_call>{{ c.function | tojson }}</tool_call>{% endfor %}",
)


@pytest.mark.parametrize("key", ["|turn|", "|end|>", "|end-|", "think", "/s", "s"])
def test_no_word_of_a_schema_becomes_markup_where_a_template_puts_it_in_brackets(plain, key):
    template = (
        "{% for t in tools %}{{ t.function.name }}: {{ t.function.description }}"
        "{% for fields in t.function.parameters.properties.values() %}{% for key in fields %}"
        "<{{ key | replace('-', '') }}>{% endfor %}{% endfor %}{% endfor %}"
    )
    prompter = Prompter(vocabulary_of(plain, template + COMMON_CALLS))

    def prompt(key):
        return prompter.encode(ask(tools=(Tool("pay", "", json.dumps({"properties": {"to": {key: 1}}})),)))

    def markup(key):
        return [id for id in prompt(key) if id in plain.markup]

    assert b"pay:" in b"".join(plain.pieces[id] for id in prompt("plain"))
    explained = Prompter(plain).encode(ask(tools=(LOOK,)))
    assert markup(key) == [id for id in explained if id in plain.markup]


def test_a_switch_that_makes_a_template_drop_the_tools_gets_them_explained(plain):
    template = "{{ tools | tojson if tools and '/bare' not in messages[0].content }}" + COMMON_CALLS
    for system, explained in ("Sell.", False), ("Sell. /bare", True):
        messages = Message("system", system), Message("user", "Hi")
        prompt = prompts_of(plain, template)(replace(ask(tools=(LOOK,)), messages=messages))
        assert LOOK.description in prompt and ("You may call" in prompt) == explained


def test_a_switch_that_a_template_looks_for_counts_only_as_a_word_of_its_own(plain):
    """SmolLM3's made "srcing.py" of a path."""
    template = "{{ 'On.' if '/think' in messages[0].content }}" + tiny.TURNS
    prompter = Prompter(
        vocabulary_of(plain, template.replace("m.content", "m.content.replace('/think', '')"))
    )

    def shown(system):
        return prompter.show(replace(ask(), messages=(Message("system", system), Message("user", "Hi"))))

    for text in "Edit src/thinking.py", "End with </think>", "/thinking", "See a/think":
        assert text in shown(text) and "On." not in shown(text)
    assert shown("Be brief. /think").startswith("On.")


def test_a_template_that_lays_out_tools_and_has_no_field_for_calls_gets_those_as_text(plain):
    """As SmolLM3's does. Told of its tools in our words, it often made up their results."""
    prompt_of = prompts_of(plain, "{{ 'Use <tool_call> for ' ~ tools if tools }}" + tiny.TURNS)
    prompt = prompt_of(replace(ask(tools=(LOOK,)), messages=conversation("UCR")[0]))
    assert prompt.startswith("Use <tool_call> for [{") and "You may call" not in prompt
    assert 'Word1a.<tool_call>{"name":"look","arguments":{"at":"Word1b."}}</tool_call>' in prompt
    assert "<tool_response>\nWord2a." in prompt and not list(faults(prompt_of, may_refuse=False))


@pytest.mark.parametrize(
    ("schema", "named"),
    [
        ({"properties": {"<|end|>": {}, "b": {}}}, True),
        ({"properties": {"<|end|>": {}}, "additionalProperties": False}, False),
        ({"properties": None}, False),
    ],
)
def test_a_model_that_could_copy_its_schema_is_shown_the_answers_keys(plain, schema, named):
    ids = Prompter(plain).encode(ask(schema=json.dumps(schema)))
    assert (b'such as "<|end|>", "b".' in b"".join(plain.pieces[id] for id in ids)) == named
    assert ids.count(plain.encode("<|end|>")[0]) == 2
