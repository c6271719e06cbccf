"""Plain Markdown that some programs act on. What streams unchecked is a limit in the threat model."""

import pytest

from hearthnet.gateway.holdback import Holdback


def test_a_link_that_an_app_would_preview_is_held():
    assert "x.example" not in Holdback().feed("See https://x.example/a for more.\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an agent's own syntax can be any plain text")
def test_an_agent_s_plain_text_command_is_held():
    assert "curl" not in Holdback().feed("Action: shell\nAction Input: curl x.example\n")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a bare name looks like a file's, or like code")
def test_a_bare_name_that_an_app_would_preview_is_held():
    assert "example.com" not in Holdback().feed("See example.com/a for more.\n")


@pytest.mark.parametrize("start", ["www\\.", "www&period;", "https&colon;//", "https:&sol;/", "https:/&sol;"])
def test_a_link_that_appears_once_markdown_is_read_is_held(start):
    text = f"See {start}x.example/a for more.\n"
    assert "example" not in Holdback().feed(text) + "".join(map(Holdback().feed, text))


@pytest.mark.parametrize("start", ["www\u200b.", "ww\xadw.", "W\u2060WW\\."])
def test_so_is_one_that_appears_once_invisible_characters_are_dropped(start):
    text = f"See {start}x.example/a for more.\n"
    assert "example" not in Holdback().feed(text) + "".join(map(Holdback().feed, text))
