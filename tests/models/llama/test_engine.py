import json
from contextlib import closing

import jsonschema
import pytest
from msgspec.structs import replace

from hearthnet.gateway.api.chat_request import parse_chat
from hearthnet.models.engine import Finish, Grade, Token
from hearthnet.models.llama.engine import Llama
from hearthnet.models.request import Message, RequestError, Tool
from hearthnet.models.settings import EngineSettings
from hearthnet.models.text import Renderer
from hearthnet.models.tool_calls import ToolCallParser
from tests.models.support import TIDE, Puller, ask, text_of

STORY = ask("Write a long story about a river.", max_tokens=24, temperature=0.7, top_p=0.9)
BRIEF = "You are a patient teacher. Answer plainly, in a few sentences. " * 8


@pytest.fixture
def grade(driver, engine):
    def grade(request, answer):
        grades = []
        engine.score(request, answer, grades.append)
        driver.run_until(lambda: grades)
        return grades[0]

    return grade


@pytest.fixture
def finish(driver, engine):
    def finish(request, given=()):
        puller = Puller(engine, request, given)
        driver.run_until(lambda: puller.ended)
        return puller

    return finish


def test_a_real_model_answers_sensibly_and_ends_by_itself(finish, grade):
    request = ask("What is the capital of France?", temperature=0)
    answer = finish(request).answer()
    assert "Paris" in text_of(answer.tokens)
    assert (answer.finish, answer.tokens[-1].text) == (Finish.STOP, b"")
    assert grade(request, answer) == Grade.PASS


def test_the_next_turn_reuses_whole_blocks_and_still_passes(finish, grade):
    request = replace(STORY, messages=(Message("system", BRIEF), *STORY.messages))
    first = finish(request)
    more = Message("assistant", text_of(first.tokens)), Message("user", "Go on.")
    turn = replace(request, messages=(*request.messages, *more), max_tokens=8)
    second = finish(turn)
    assert (first.generation.cached_tokens, second.generation.cached_tokens) == (0, 128)
    assert grade(turn, second.answer()) == Grade.PASS


def test_more_queries_than_streams_all_get_answers_that_pass(driver, engine, grade):
    requests = [replace(STORY, seed=seed, max_tokens=8) for seed in range(6)]
    pullers = [Puller(engine, request) for request in requests]
    driver.run_until(lambda: all(puller.ended for puller in pullers))
    answers = [puller.answer() for puller in pullers]
    assert [grade(*pair) for pair in zip(requests, answers, strict=True)] == [Grade.PASS] * 6


def test_a_real_answer_continues_after_right_tokens_and_never_after_wrong_ones(finish, grade):
    tokens = finish(STORY).tokens
    continued = finish(STORY, tokens[:10]).answer()
    assert (len(continued.tokens), grade(STORY, continued)) == (24, Grade.PASS)
    assert finish(STORY, tokens).answer().finish == Finish.LENGTH
    for wrong in (tokens[9::-1], [Token(2**31, b"")], tokens + tokens):
        rejected = finish(STORY, wrong)
        assert (rejected.generation.rejected, rejected.tokens) == (True, wrong)


def test_a_false_text_length_ending_or_fingerprint_fails(finish, grade):
    answer = finish(STORY).answer()
    *most, last = answer.tokens
    for wrong in (
        replace(answer, tokens=(*most, replace(last, text=b"rm -rf"))),
        replace(answer, tokens=(*most, replace(last, fingerprint=b""))),
        replace(answer, prompt_tokens=answer.prompt_tokens - 1),
        replace(answer, tokens=tuple(most)),
    ):
        assert grade(STORY, wrong) == Grade.FAIL
    long = replace(STORY, max_tokens=56)
    blank = tuple(replace(token, fingerprint=bytes(16)) for token in finish(long).tokens)
    assert grade(long, replace(answer, tokens=blank)) == Grade.FAIL
    assert grade(STORY, replace(answer, tokens=tuple(most), finish=None)) == Grade.PASS


def test_a_short_answer_with_blank_fingerprints_fails(finish, grade):
    answer = finish(STORY).answer()
    blank = tuple(replace(token, fingerprint=bytes(16)) for token in answer.tokens)
    assert grade(STORY, replace(answer, tokens=blank)) == Grade.FAIL


def test_a_stop_string_ends_the_answer(finish, grade):
    request = ask("What is the capital of France?", temperature=0, stop=("of Fr",))
    answer = finish(request).answer()
    assert (Renderer(request).feed(answer.tokens), answer.finish) == ("The capital ", Finish.STOP)
    assert grade(request, answer) == Grade.PASS


def test_a_schema_is_met_in_whole_characters_that_span_tokens(finish, grade):
    schema = {"type": "object", "properties": {"sky": {"enum": ["曇り🌧"]}}, "required": ["sky"]}
    request = ask(schema=json.dumps(schema | {"additionalProperties": False}))
    answer, renderer = finish(request).answer(), Renderer(request)
    assert any("\ufffd" in text_of([token]) for token in answer.tokens)
    assert json.loads("".join(renderer.feed([token]) for token in answer.tokens)) == {"sky": "曇り🌧"}
    assert grade(request, answer) == Grade.PASS


def test_a_required_tool_is_called_with_valid_arguments(finish, grade):
    request = ask("When is high tide in Bergen?", tools=(TIDE,), must_call=True, temperature=0)
    answer = finish(request).answer()
    [call] = ToolCallParser().feed(text_of(answer.tokens).rstrip("\n"))
    jsonschema.validate(json.loads(call.arguments), json.loads(TIDE.parameters))
    assert grade(request, answer) == Grade.PASS


@pytest.mark.parametrize(
    ("request_", "param"),
    [
        (ask("1" * 9000), "messages"),
        (ask("a" * 500_000), "messages"),
        (ask(schema='{"type":"array","contains":{}}'), "response_format"),
        (ask(tools=(Tool("", "", ""),) * 250_000), "messages"),
        (ask(schema="[1]"), "response_format"),
        (ask(tools=(replace(TIDE, parameters='{"$ref":"#/nowhere"}', strict=True),)), "tools"),
    ],
)
def test_what_cannot_be_honoured_is_refused_by_name(engine, request_, param):
    with pytest.raises(RequestError) as refusal:
        engine.generate(request_, (), 100, lambda: None)
    assert refusal.value.param == param


@pytest.mark.parametrize(
    "setting",
    [
        {"top_k": 1},
        {"min_p": 0.9},
        {"frequency_penalty": 2},
        {"presence_penalty": -2},
        {"repetition_penalty": 2},
    ],
)
def test_a_sampling_setting_is_honoured_and_a_host_that_ignores_it_does_not_pass(finish, grade, setting):
    plain = replace(STORY, temperature=1.2, top_p=1, max_tokens=40)
    request = replace(plain, **setting)
    assert grade(request, finish(request).answer()) == Grade.PASS
    assert grade(request, finish(plain).answer()) != Grade.PASS


def test_a_final_assistant_message_goes_on_from_its_text(finish, grade):
    begun = Message("user", "What is the capital of France?"), Message("assistant", "It is called")
    request = replace(ask(temperature=0, max_tokens=4), messages=begun)
    answer = finish(request).answer()
    assert "Paris" in text_of(answer.tokens)
    assert grade(request, answer) == Grade.PASS


def test_an_answer_ends_when_it_fills_the_context(driver, model, weights):
    with closing(
        Llama(driver, replace(model, context=48), weights, EngineSettings(threads=1, streams=1))
    ) as small:
        [answer] = driver.answer(small, [replace(STORY, max_tokens=None)])
    assert (answer.prompt_tokens + len(answer.tokens), answer.finish) == (48, Finish.LENGTH)


def test_a_penalty_over_the_whole_context_counts_the_prompt_and_jurors_agree(finish, grade):
    question = {"role": "user", "content": "Repeat: Banana."}
    messages = [question, {"role": "assistant", "content": "Banana."}, question]
    body = {"model": "smollm2-135m", "messages": messages, "max_tokens": 12, "temperature": 0}
    plain, windowed = (
        parse_chat(json.dumps(body | {"repeat_penalty": 2} | more)).request
        for more in ({"repeat_last_n": 4}, {"repeat_last_n": -1})
    )
    first, second = finish(plain).answer(), finish(windowed).answer()
    assert first.tokens[0].id != second.tokens[0].id
    assert finish(replace(plain, penalty_window=None)).answer().tokens[0].id == second.tokens[0].id
    assert (grade(plain, first), grade(windowed, second)) == (Grade.PASS, Grade.PASS)


def test_a_placeholder_that_is_also_a_control_token_leaves_no_hole(driver, llama):
    [answer] = driver.answer(llama, [ask("Repeat exactly: git add <filename>", temperature=0, max_tokens=40)])
    assert all(token.text for token in answer.tokens[:-1])
