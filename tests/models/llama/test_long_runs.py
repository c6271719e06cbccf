"""llama.cpp splits text into words with `std::regex`, which recurses for each character of a word."""

import json
import subprocess
import sys
import threading
from unicodedata import category

import pytest

from hearthnet.models.llama import threads
from hearthnet.models.llama.prompts import Prompter
from hearthnet.models.llama.vocabulary import Vocabulary
from hearthnet.models.request import MAX_REQUEST_BYTES, RequestError
from tests.models.llama import tiny
from tests.models.support import ask

# An overflow ends the whole process, so it gets one of its own.
COUNT = """
import pathlib, sys
from hearthnet.models.llama.vocabulary import Vocabulary
print(len(Vocabulary(pathlib.Path(sys.argv[1])).encode(sys.stdin.read())))
"""


@pytest.mark.parametrize(
    ("splitter", "text"),
    [
        ("tekken", "ACGT" * (MAX_REQUEST_BYTES // 4)),
        ("gpt-4o", " " * 70_000),
        ("deepseek-v3", "!" * 70_000),
        ("bloom", json.dumps("\x01" * 20_000)),
    ],
    ids=["letters", "spaces", "marks", "escapes"],
)
def test_a_run_of_any_length_is_tokenized(tmp_path, splitter, text):
    command = [sys.executable, "-c", COUNT, tiny.byte_vocabulary(tmp_path, splitter)]
    done = subprocess.run(command, input=text, capture_output=True, text=True)
    assert (done.returncode, done.stdout) == (0, f"{len(text)}\n")


@pytest.mark.parametrize("most", [0, 255 << 20])
def test_a_system_that_has_no_such_stack_still_tokenizes_a_long_text(tmp_path, monkeypatch, most):
    def stack_size(size):
        if size > most:
            raise ValueError("size not valid")  # As Windows says from 256 MB.
        return threading.stack_size(size)

    monkeypatch.setattr(threads, "stack_size", stack_size)
    text = "A few words. " * 50_000
    assert len(Vocabulary(tiny.byte_vocabulary(tmp_path, "tekken")).encode(text)) == len(text)


def refusal(folder, splitter, text):
    """The code of a prompt's refusal, if any. The slow part is left out."""
    vocabulary = Vocabulary(tiny.byte_vocabulary(folder, splitter))
    vocabulary.tokenize = lambda text: [0]
    try:
        Prompter(vocabulary).encode(ask(text))
    except RequestError as error:
        return error.code


@pytest.mark.parametrize(
    ("splitter", "unit", "count", "end", "code"),
    [
        ("superbpe", "1", 70_000, "", "long_run"),
        ("superbpe", "1" * 5000 + ",", 20, "", "long_run"),
        ("superbpe", "3.14159, ", 100_000, "", None),
        ("tekken-num3", "1", 70_000, "", "long_run"),
        ("tekken", "1", 70_000, "", None),
        ("deepseek-llm", " ", 70_000, "1", "long_run"),
        ("deepseek-llm", " ", 70_000, "a", None),
        ("jais-2", "\t", 500_000, "a", "long_run"),
        ("jais-2", "\t", 500_000, "\n", None),
    ],
    ids=lambda value: repr(value)[:16],
)
def test_only_runs_that_would_take_many_seconds_are_refused(tmp_path, splitter, unit, count, end, code):
    assert refusal(tmp_path, splitter, unit * count + end) == code


def test_a_run_of_other_numerals_that_would_take_minutes_is_refused(tmp_path):
    assert refusal(tmp_path, "tekken-num3", "²" * 200_000)


def test_every_numeral_that_this_python_knows_counts_and_no_common_letter(tmp_path):
    numerals = "".join(each for each in map(chr, range(sys.maxunicode)) if category(each).startswith("N"))
    assert refusal(tmp_path, "tekken-num3", numerals * 20) == "long_run"
    assert not refusal(tmp_path, "tekken-num3", "河流рекаनदी" * 10_000)


@pytest.mark.parametrize("run", ["1" * 8000, " " * 8000 + "1"], ids=["digits", "blanks"])
def test_a_short_prompt_with_a_long_run_is_tokenized_off_the_hosts_loop(driver, llama, run):
    ready = []
    assert llama.prepare(ask("3.14159, " * 800), lambda: None, None) is None
    assert llama.prepare(ask(run), lambda: ready.append(True), None)
    driver.run_until(lambda: ready)
