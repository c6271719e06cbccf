"""What the chat page does with attachments, drafts and its list of chats."""

import threading

import pytest
from playwright.sync_api import expect

from hearthnet.gateway.outcome import AuditState
from tests.gateway.api.front import complete
from tests.gateway.api.test_page import ask, page, visit  # noqa: F401

pytestmark = pytest.mark.real

open_bug = pytest.mark.xfail(strict=True, raises=AssertionError)


@pytest.fixture
def tab(page, front):  # noqa: F811
    visit(page, front)
    return page


def attach(tab, name, data):
    tab.set_input_files("#file", {"name": name, "mimeType": "", "buffer": data})


def begin_reading(tab):
    """Attaches a PDF, and gives the function that lets its text arrive."""
    held = []
    tab.route("**/hearthnet/text", lambda route: held.append(route))
    attach(tab, "report.pdf", b"%PDF-")
    while not held:
        tab.wait_for_timeout(10)

    def finish():
        # The page gives the message the focus once it has dealt with the text.
        tab.evaluate("document.activeElement.blur()")
        held[0].fulfill(json={"text": "The figures"})
        expect(tab.locator("#prompt")).to_be_focused()

    return finish


def sent_last(front):
    return " ".join(message.content for message in front.gateway.queries[-1].request.messages)


def test_an_attachment_stays_out_of_a_chat_that_was_opened_while_it_was_read(tab):
    expect(ask(tab, "First")).to_have_class("complete")
    tab.click("#reset")
    expect(ask(tab, "Second")).to_have_class("complete")
    finish = begin_reading(tab)
    tab.click("#chats-open")
    tab.locator("#chats .open").filter(has_text="First").click()
    finish()
    assert "The figures" not in tab.input_value("#prompt")
    assert "report.pdf was not attached" in tab.inner_text("#notice")


def test_a_new_chat_says_at_once_that_the_file_being_read_is_left_out(tab):
    expect(ask(tab, "First")).to_have_class("complete")
    tab.fill("#prompt", "Sum it up.")
    finish = begin_reading(tab)
    tab.click("#reset")
    expect(tab.locator("#notice")).to_contain_text("report.pdf was not attached")
    finish()


def test_no_question_is_sent_without_the_attachment_that_is_being_read(tab, front):
    tab.fill("#prompt", "Sum it up.")
    finish = begin_reading(tab)
    tab.press("#prompt", "Enter")
    assert not tab.locator("#turns > li").count()
    finish()
    tab.press("#prompt", "Enter")
    expect(tab.locator("#turns > li")).to_have_class("complete")
    assert sent_last(front) == "report.pdf\nThe figures\n\nSum it up."


@open_bug
def test_an_attachment_outlasts_its_stopped_answer(tab, front):
    front.play("endless", threading.Event())
    attach(tab, "notes.txt", b"The figures")
    expect(tab.locator("#prompt")).not_to_have_value("")
    tab.press("#prompt", "Enter")
    expect(tab.locator("#turns > li")).to_contain_text("endless")
    tab.click("#stop")
    front.play("Yes.", complete())
    expect(ask(tab, "Be briefer.")).to_have_class("complete")
    assert "The figures" in sent_last(front)


@open_bug
def test_new_chat_leaves_a_draft_in_its_chat(tab):
    expect(ask(tab, "First")).to_have_class("complete")
    tab.fill("#prompt", "half a thought")
    tab.click("#reset")
    tab.click("#chats-open")
    tab.locator("#chats .open").filter(has_text="First").click()
    assert tab.input_value("#prompt") == "half a thought"


@open_bug
def test_a_very_long_draft_is_kept_whole_or_the_page_says_that_it_is_not(tab):
    paste = """(box) => {
        box.hidden = true;  // Laying it out would take seconds.
        box.value = "x".repeat(2 ** 20 + 1);
        box.dispatchEvent(new Event("input"));
    }"""
    with tab.expect_response(lambda reply: reply.request.method == "PUT") as saved:
        tab.locator("#prompt").evaluate(paste)
    tab.evaluate("async () => (await import('./keeping.js')).check()")
    assert len(saved.value.request.post_data_json["draft"]) > 2**20 or tab.locator("#unkept").is_visible()


def test_a_large_photo_is_not_called_a_long_prompt(tab):
    attach(tab, "photo.jpg", b"\xff\xd8\xff" * 400_000)
    expect(tab.locator("#notice")).to_contain_text("was not attached")
    assert "longer than a prompt" not in tab.inner_text("#notice")
    attach(tab, "long.txt", "ø".encode() * 600_000)
    expect(tab.locator("#notice")).to_contain_text("longer than a prompt")


def test_the_list_of_chats_shows_no_disproved_answer_unmarked(tab, front):
    ending = complete(audit=AuditState.PENDING)
    front.play("Sydney.", ending)
    turn = ask(tab, "The capital?")
    expect(turn).to_have_class("complete")
    ending.audit = AuditState.FAILED
    expect(turn).to_have_class("disproved")
    tab.click("#chats-open")
    assert "Sydney." not in tab.inner_text("#chats") or tab.locator("#chats .badge").count()
