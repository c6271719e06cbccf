"""A template's date comes from the request, and from no clock."""

import pytest

from hearthnet.models.llama.prompts import Prompter
from tests.models.llama import tiny
from tests.models.llama.test_templates import prompts_of, vocabulary_of
from tests.models.support import ask

LEAP_DAY = 21_243
CLOCK = "{{ strftime_now('%d %b %Y') }}"


@pytest.mark.parametrize(
    ("date", "undated"),
    [
        (CLOCK, "01 Jan 2026"),
        (f"{{% if strftime_now is defined %}}{CLOCK}{{% else %}}26 Jul 2024{{% endif %}}", "26 Jul 2024"),
        ("{{ date_string | default('26 Jul 2024') }}", "26 Jul 2024"),
    ],
    ids=["Granite's", "Llama 3.2's", "Llama 3.1's"],
)
def test_a_template_gets_the_requests_day_and_without_one_the_date_that_self_tests_rest_on(
    plain, date, undated
):
    prompt_of = prompts_of(plain, date + tiny.TURNS)
    assert prompt_of(ask(day=LEAP_DAY)).startswith("29 Feb 2028")
    assert prompt_of(ask()).startswith(undated)


def test_the_opening_that_chats_share_ends_before_the_date(plain):
    prompter = Prompter(vocabulary_of(plain, "You are a guide. Today is " + CLOCK + tiny.TURNS))
    opening = prompter.opening()
    assert opening and all(prompter.encode(ask(day=day))[: len(opening)] == opening for day in (0, LEAP_DAY))
