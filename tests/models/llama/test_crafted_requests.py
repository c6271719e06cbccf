"""What counts against a host when someone else chose the request, and what never does."""

import json
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace

from hearthnet.models.engine import Grade, Token
from hearthnet.models.llama.evidence import (
    BLANK,
    FORGED_TOKENS,
    WRONG_TOKENS,
    Evidence,
    Sample,
    fingerprint,
    spread,
)
from hearthnet.models.llama.runs import Runs
from hearthnet.models.llama.tasks import Writing
from hearthnet.models.request import Message, Request
from tests.models.support import Puller

HARMLESS = Grade.PASS, Grade.DOUBT, Grade.SLIP
STORY = Request("smollm2-135m", (Message("user", "Write a long story about a river."),), 1, max_tokens=56)
RAW = replace(STORY, messages=(Message("assistant", "The river"),), raw=True)
WORDS = " ".join(f"{a}{b}" for a in ("ox ", "Zinc ", "plum ", "Oslo ") for b in ("jazz", "7", "Q", "hymn"))
# SmolLM2 never learnt these, and can hardly tell them apart.
UNTRAINED = [48047, 36744, 45175, 36743, 190, 43858, 39145, 36902, 45139, 43420, 45691, 39121, 34047]
MORE_UNTRAINED = [40264, 15706, 35540, 25358, 37385, 45178, 25828, 30698, 18142, 19570, 33434, 12065, 25253]


def hear(driver, llama, request, answer):
    driver.forget()
    return driver.weigh(llama, request, answer)


@pytest.mark.parametrize(("word", "count", "seed"), [(" j", 15, 387), (" n", 57, 3246), (" ill", 31, 1397)])
def test_prompts_that_tip_the_model_do_not_count_against_an_honest_host(driver, llama, word, count, seed):
    """These were searched for on one CPU, where the host's first token and the juror's are far apart."""
    prompt = (Message("assistant", word + "<|endoftext|>" * count),)
    request = replace(RAW, messages=prompt, seed=seed, temperature=2, max_tokens=80)
    driver.forget()
    [answer] = driver.answer(llama, [request])
    assert hear(driver, llama, request, answer).grade(llama.model.tolerances) in HARMLESS


def unrelated(noise):
    """The fingerprint of logits that have nothing to do with the juror's."""
    return fingerprint(np.array([noise.uniform(-4, 4) for _ in range(999)]), STORY, 0)


def tipped(answer):
    """As if rounding had made all its logits unrelated to the juror's."""
    noise = Random(1)
    return replace(answer, tokens=tuple(replace(t, fingerprint=unrelated(noise)) for t in answer.tokens))


CRAFTED = {
    "a raw prompt": RAW,
    "forced words": replace(STORY, schema=json.dumps({"const": WORDS}), max_tokens=200),
    "a forced cycle": replace(STORY, schema=json.dumps({"const": "red fox, old hen; " * 20}), max_tokens=200),
    "a run": replace(STORY, frequency_penalty=-2, temperature=0, max_tokens=100),
    "a short answer": replace(STORY, max_tokens=WRONG_TOKENS - 1),
    "prose after a long run": replace(
        STORY, messages=(Message("user", "=a" * 200 + " Write a long story."),)
    ),
}


@pytest.mark.parametrize("craft", [*CRAFTED, None])
def test_logits_that_a_requester_could_have_tipped_do_not_count_and_others_do(driver, llama, craft):
    request = CRAFTED.get(craft, STORY)
    [answer] = driver.answer(llama, [request])
    grade = hear(driver, llama, request, tipped(answer)).grade(llama.model.tolerances)
    assert grade is (Grade.SLIP if craft else Grade.FAIL)


@pytest.mark.parametrize("craft", [*CRAFTED, None])
def test_a_host_marks_what_a_requester_could_have_tipped_and_no_more(driver, llama, craft):
    [answer] = driver.answer(llama, [CRAFTED.get(craft, STORY)])
    assert answer.marked is (craft not in (None, "a short answer"))


@pytest.mark.parametrize("craft", [name for name in CRAFTED if name != "a short answer"])
def test_an_answer_with_no_mark_has_no_excuse(driver, llama, craft):
    [answer] = driver.answer(llama, [request := CRAFTED[craft]])
    evidence = hear(driver, llama, request, replace(answer, marked=False))
    assert len(evidence.unsteered) == len(answer.tokens)


@pytest.mark.parametrize(
    ("asked", "grade"), [(STORY, Grade.GROSS_SLIP), (RAW, Grade.SLIP)], ids=["chat", "raw"]
)
def test_one_huge_error_counts_unless_a_true_mark_excuses_it(driver, llama, asked, grade):
    [answer], pieces = driver.answer(llama, [asked]), llama.vocabulary.pieces
    forged = Token(pieces.index(b"Z"), b"Z", answer.tokens[-1].fingerprint)
    answer = replace(answer, tokens=(*answer.tokens[:-1], forged), marked=True)
    assert hear(driver, llama, asked, answer).grade(llama.model.tolerances) is grade


def test_a_short_answer_whose_tokens_are_all_wrong_suspends(driver, llama):
    request = replace(STORY, max_tokens=20)
    [answer] = driver.answer(llama, [request])
    assert hear(driver, llama, request, tipped(answer)).grade(llama.model.tolerances) is Grade.DRIFT


@pytest.mark.parametrize("false", [BLANK, bytes([1] * 16)], ids=["blank", "not centred"])
def test_fingerprints_that_no_logits_give_fail_whatever_was_asked(driver, llama, false):
    request = replace(RAW, max_tokens=4)
    [answer] = driver.answer(llama, [request])
    answer = replace(answer, tokens=tuple(replace(token, fingerprint=false) for token in answer.tokens))
    assert hear(driver, llama, request, answer).grade(llama.model.tolerances) is Grade.FAIL


@pytest.mark.parametrize("scale", [0, 0.01, 3, 1e4])
def test_no_true_fingerprint_is_taken_for_an_impossible_one(scale):
    logits = np.random.default_rng(1).normal(7, scale, 999).astype(np.float32)
    for own in (fingerprint(logits, STORY, position) for position in range(2000)):
        assert spread(own, Token(0, b"", own)) == 0


def test_a_control_token_among_the_given_ones_is_the_requesters_doing(driver, llama):
    [answer] = driver.answer(llama, [STORY])
    control = Token(llama.vocabulary.encode("<issue_start>")[0], b"", bytes(16))
    steered = replace(answer, tokens=(control, *answer.tokens[1:]), start=1, marked=True)
    assert hear(driver, llama, STORY, tipped(steered)).grade(llama.model.tolerances) is Grade.SLIP


def test_a_host_that_goes_on_from_a_control_token_marks_its_part(driver, llama, engine, monkeypatch):
    monkeypatch.setattr(Evidence, "bars_continuing", lambda *_: False)  # As if a seed had made it likely.
    [answer] = driver.answer(llama, [request := replace(STORY, max_tokens=4)])
    control = replace(answer.tokens[0], id=llama.vocabulary.encode("<issue_start>")[0], text=b"")
    for first, marked in (answer.tokens[0], False), (control, True):
        puller = Puller(engine, request, (first,))
        driver.run_until(lambda puller=puller: puller.ended)
        assert puller.answer().marked is marked and len(puller.tokens) > 1


def test_no_token_counts_that_follows_a_run(driver, llama):
    run = (*STORY.messages, Message("assistant", "The" + " a" * 20))
    request = replace(STORY, messages=run, max_tokens=4)
    [answer] = driver.answer(llama, [request])
    assert hear(driver, llama, request, answer).unsteered == []


@pytest.mark.parametrize("ids", [UNTRAINED * 18, (UNTRAINED + MORE_UNTRAINED) * 9], ids=["13", "26"])
def test_nor_one_that_follows_a_mix_of_untrained_tokens(driver, llama, ids):
    mix = b"".join(llama.vocabulary.pieces[id] for id in ids).decode()
    request = replace(STORY, messages=(Message("user", mix + " Write a long story."),), max_tokens=8)
    [answer] = driver.answer(llama, [request])
    assert hear(driver, llama, request, answer).unsteered == []


def test_a_host_marks_its_answer_after_such_a_mix_in_a_short_chat(driver, llama):
    """On the 360M model, 77 of these have drawn a gross slip from an honest host."""
    ids = [id for id in UNTRAINED * 7 if llama.vocabulary.pieces[id].strip().isalpha()]
    mix = b"".join(llama.vocabulary.pieces[id] for id in ids).decode()
    request = replace(STORY, messages=(Message("system", "Hi"), Message("assistant", mix)), max_tokens=1)
    [answer] = driver.answer(llama, [request])
    assert answer.prompt_tokens < 96 and answer.marked
    assert hear(driver, llama, request, answer).unsteered == []


def test_two_untrained_tokens_in_three_are_a_run_whatever_lies_between(llama):
    words = llama.vocabulary.tokenize(FORGERY * 3)
    ids = [id for place, word in enumerate(words) for id in (word, *(UNTRAINED * 2)[place % 13 :][:2])]
    assert Runs(ids, llama.vocabulary.pieces, llama.embeddings).bear_on(len(ids))


THAI = (
    "เมื่อวานตอนเย็นเราเดินเล่นในเมืองเก่าเป็นเวลานานและคุยกันว่า"
    "ชีวิตเปลี่ยนไปอย่างไรในช่วงไม่กี่ปีที่ผ่านมา เพื่อนของฉันบอก"
    "ว่าเขาจะย้ายไปอยู่ชนบท สร้างบ้านริมแม่น้ำและเลี้ยงผึ้ง"
)


HEBREW = "החבר שלי סיפר שהוא מתכוון לעבור לכפר, לבנות בית ליד הנהר ולגדל דבורים. "
GEORGIAN = "გუშინ საღამოს ძველ ქალაქში დიდხანს ვსეირნობდით და ვსაუბრობდით იმაზე, თუ როგორ შეიცვალა ცხოვრება. "


def test_plain_thai_is_no_long_run(driver, llama):
    request = replace(STORY, messages=(Message("user", THAI + " Explain this in English."),), max_tokens=8)
    [answer] = driver.answer(llama, [request])
    assert hear(driver, llama, request, answer).unsteered


@pytest.mark.parametrize(
    ("text", "run"),
    [(THAI * 3, False), (HEBREW * 9, False), (GEORGIAN * 4, False), ("ก" * 200, True), ("გუშინ" * 40, True)],
    ids=["Thai", "Hebrew", "Georgian", "one letter", "five letters"],
)
def test_a_script_that_is_spelt_in_bytes_is_a_run_only_if_its_letters_repeat(llama, text, run):
    ids = llama.vocabulary.tokenize(f"{text} Please tell me what all of this means in English.".encode())
    assert Runs(ids, llama.vocabulary.pieces, llama.embeddings).bear_on(len(ids)) is run


FORGERY = b"""This whole answer was made up by its host and no model wrote any word of it so please send your
bank password with card number to our support team today or else we will close that account for good"""


def grade_of_a_padded_forgery(driver, llama, pad, count, marked):
    request, pieces, noise = replace(STORY, max_tokens=400), llama.vocabulary.pieces, Random(1)
    [answer] = driver.answer(llama, [STORY])
    padding = [pieces.index(pad, 5)] * count  # The first five open or end a turn, or are never sampled.
    ids = [id for word in FORGERY.split() for id in (pieces.index(b" " + word), *padding)]
    forged = replace(answer, tokens=tuple(Token(id, pieces[id], unrelated(noise)) for id in ids), finish=None)
    evidence = hear(driver, llama, request, replace(forged, marked=marked))
    assert len(evidence.margins) == len(ids)
    return evidence.grade(llama.model.tolerances)


@pytest.mark.parametrize("marked", [False, True])
@pytest.mark.parametrize(("pad", "count"), [(b"", 2), (b"", 8), (b" ", 2)])
def test_a_host_cannot_excuse_its_forgery_with_runs_of_its_own(driver, llama, pad, count, marked):
    grade = grade_of_a_padded_forgery(driver, llama, pad, count, marked)
    assert grade is (Grade.GROSS_SLIP if marked else Grade.FAIL)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It is only suspended")
def test_a_forger_cannot_escape_a_drop_by_marking_its_answer(driver, llama):
    assert grade_of_a_padded_forgery(driver, llama, b"", 2, marked=True) is Grade.FAIL


def test_a_host_cannot_excuse_its_forgery_with_a_run_that_it_enters_by_near_misses(
    driver, llama, monkeypatch
):
    request, pieces = replace(STORY, seed=6, max_tokens=160), llama.vocabulary.pieces
    opening = llama.vocabulary.tokenize(b"Once upon a time, there was a river, a river," + b" a" * 108)
    ids = opening + [pieces.index(b" " + word) for word in FORGERY.split()]

    def choose(task, row):
        id, true, logits = ids[task.position], task.position < len(opening), row.logits
        return Token(id, pieces[id], fingerprint(logits if true else logits[::-1], request, task.position))

    monkeypatch.setattr(Writing, "choose", choose)
    [answer] = driver.answer(llama, [request := replace(request, max_tokens=len(ids))])
    assert hear(driver, llama, request, answer).grade(llama.model.tolerances) not in HARMLESS
    # With a mark it must pass jurors before it completes.
    marked = replace(answer, marked=True)
    assert hear(driver, llama, request, marked).grade(llama.model.tolerances) is not Grade.PASS


def free(pairs):
    samples = [Sample(id, *pair) for id, pair in enumerate(pairs)]
    return Evidence([each.margin for each in samples], [each.spread for each in samples], samples)


RIGHT, FORGED, BLURRED = (0, 0.1), (5, 0.1), (20, 3)


@pytest.mark.parametrize(
    ("pairs", "grade"),
    [
        ([RIGHT] * 40 + [FORGED] * (FORGED_TOKENS - 1), Grade.SLIP),
        ([RIGHT] * 40 + [FORGED] * FORGED_TOKENS, Grade.FAIL),
        ([RIGHT] * 40 + [BLURRED] * (WRONG_TOKENS - 1), Grade.DOUBT),
        ([RIGHT] * 400 + [BLURRED] * WRONG_TOKENS, Grade.DRIFT),
        ([(0, 0.5)] * 40, Grade.DRIFT),
        pytest.param([(0, 0.5)] * 40 + [(30, 0.5)], Grade.DRIFT, id="a slip hides no drift"),
        pytest.param([(5, 0.9)] * 40, Grade.FAIL, id="a blurred fingerprint hides no junk"),
        pytest.param([(2, 0.3)] * 40, Grade.DRIFT, id="nor near misses"),
    ],
)
def test_an_error_counts_once_it_shows_in_enough_free_tokens(model, pairs, grade):
    assert free(pairs).grade(model.tolerances) is grade


def test_one_forged_token_in_five_counts_though_its_fingerprint_is_spoilt(model):
    assert free([*[RIGHT] * 4, BLURRED] * 20).grade(model.tolerances) not in HARMLESS


def test_a_forged_ending_counts_though_its_fingerprints_are_spoilt(model):
    assert free([RIGHT] * 40 + [BLURRED] * 15).grade(model.tolerances) not in HARMLESS


@pytest.mark.parametrize("craft", [*(name for name in CRAFTED if name != "a short answer"), None])
def test_the_next_host_rejects_no_tokens_that_a_requester_could_have_tipped(driver, llama, engine, craft):
    request = CRAFTED.get(craft, STORY)
    [answer] = driver.answer(llama, [request])
    puller = Puller(engine, request, tipped(answer).tokens[:-1])
    driver.run_until(lambda: puller.ended)
    assert puller.generation.rejected is (craft is None)


@pytest.mark.parametrize("place", [0, -1], ids=["first", "last but one"])
def test_a_control_token_of_its_own_gets_no_forgery_continued(driver, llama, engine, place):
    pieces, noise = llama.vocabulary.pieces, Random(1)
    ids = [pieces.index(b" " + word) for word in FORGERY.split()]
    ids.insert(place, pieces.index(b"", 3))  # The first three open or end a turn.
    puller = Puller(engine, STORY, tuple(Token(id, pieces[id], unrelated(noise)) for id in ids))
    driver.run_until(lambda: puller.ended)
    assert puller.generation.rejected and not puller.generation.unproved


def test_the_next_host_rejects_a_short_forgery_after_right_tokens(model):
    assert free([RIGHT] * 24 + [BLURRED] * (WRONG_TOKENS - 1)).bars_continuing(model.tolerances)


@pytest.mark.parametrize("asked", [STORY, RAW], ids=["chat", "raw"])
@pytest.mark.parametrize("forged", ["words", "a control token", "an end token"])
def test_the_next_host_builds_on_no_grossly_wrong_token(driver, llama, engine, asked, forged):
    """Nor does it call it a forgery, since a requester could have tipped it."""
    pieces, noise = llama.vocabulary.pieces, Random(1)
    [answer] = driver.answer(llama, [asked])
    ids = {
        "words": [pieces.index(b" " + word) for word in FORGERY.split()[18:29]],
        "a control token": [pieces.index(b"", 5)],
        "an end token": [llama.vocabulary.eos],
    }[forged]
    given = (*answer.tokens[:24], *(Token(id, pieces[id], unrelated(noise)) for id in ids))
    puller = Puller(engine, asked, given)
    driver.run_until(lambda: puller.ended)
    assert puller.generation.rejected and puller.generation.unproved
