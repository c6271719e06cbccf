"""What a gateway says of a prompt's length, against the model's own tokenizer."""

import pytest

from hearthnet.audit.scoring import tokens_to_score
from hearthnet.models.admission import count_tokens, most_tokens
from hearthnet.models.engine import Answer
from hearthnet.models.llama.prompts import Prompter
from hearthnet.models.request import Message, Request, Tool
from hearthnet.overlay.wire.transcript import Terms, Transcript

TOOL = Tool(
    "tide", "Gives the time of high water.", '{"type":"object","properties":{"town":{"type":"string"}}}'
)
PROSE = "The river rises in the hills, and reaches the sea after a long way through farms and towns. "
PLAIN = {
    "question": (["Name a river."], ()),
    "prose": ([PROSE * 30], ()),
    "figures": ([",".join(map(str, range(10_000, 10_300)))], ()),
    "short turns": (["Yes."] * 41, ()),
}
OTHERS = {"tools": (["Tide?"], (TOOL,)), "Georgian": (["მდინარე ზღვაში ჩაედინება. " * 20], ())}


@pytest.fixture
def counts(model, llama):
    def counts(texts, tools, pieces=()):
        turns = (Message("assistant" if n % 2 else "user", text) for n, text in enumerate(texts))
        request = Request(model.name, tuple(turns), seed=1, tools=tools)
        true = len(Prompter(llama.vocabulary).encode(request))
        print(true, count_tokens(model, request, pieces), most_tokens(model, request))
        return true, count_tokens(model, request, pieces), most_tokens(model, request)

    return counts


@pytest.mark.parametrize("name", PLAIN)
def test_the_count_of_a_plain_prompt_is_within_a_quarter(counts, name):
    true, counted, _ = counts(*PLAIN[name])
    assert counted == pytest.approx(true, rel=0.25)


@pytest.mark.parametrize("name", PLAIN | OTHERS)
def test_no_prompt_is_longer_than_its_deadline_allows_for(counts, name):
    true, _, most = counts(*(PLAIN | OTHERS)[name])
    assert true <= most


def test_a_juror_is_given_time_for_every_token_of_a_table_of_figures(model, llama):
    request = Request(model.name, (Message("user", PLAIN["figures"][0][0]),), seed=1)
    transcript = Transcript(Terms(bytes(32), bytes(32), request, model.digest), Answer((), 0, 1, None), b"")
    true = len(Prompter(llama.vocabulary).encode(request))
    assert tokens_to_score(transcript, model) == pytest.approx(true, rel=0.25)


SCRIPTS = {
    "Georgian": OTHERS["Georgian"],
    "Russian": (["Река впадает в море далеко от города. " * 20], ()),
    "Chinese": (["河流从山里流向大海。" * 40], ()),
    "alternating": ([((PROSE * 6)[:512] + "1234567," * 64) * 32], ()),
    "long and mixed": ([PROSE * 250 + "მდინარე ზღვაში ჩაედინება. " * 40], ()),
}


@pytest.mark.parametrize("name", PLAIN | SCRIPTS)
def test_with_the_vocabulary_a_count_in_any_script_is_within_an_eighth(counts, llama, name):
    true, counted, _ = counts(*(PLAIN | SCRIPTS)[name], llama.vocabulary.pieces)
    assert counted == pytest.approx(true, rel=0.125)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the vocabulary comes with the first answer")
def test_the_count_of_a_prompt_in_another_script_is_within_a_quarter(counts):
    true, counted, _ = counts(*OTHERS["Georgian"])
    assert counted == pytest.approx(true, rel=0.25)


@pytest.mark.parametrize("count", [1, 4, 30])
def test_the_count_of_a_prompt_with_tools_is_within_an_eighth(counts, llama, count):
    true, counted, _ = counts(["Tide?"], (TOOL,) * count, llama.vocabulary.pieces)
    assert counted == pytest.approx(true, rel=0.125)
