"""What the chat page does with attachments, drafts and its list of chats."""

import json
import re
import threading
from contextlib import ExitStack, contextmanager

import pytest
from playwright.sync_api import expect

from hearthnet.gateway.api.bodies import MAX_FILE_BYTES
from hearthnet.gateway.outcome import AuditState, Failure
from hearthnet.gateway.web import chats
from hearthnet.ledger.records import Standing, Verdict
from tests.gateway.api.front import HOST, LOST, complete
from tests.gateway.api.test_page import ask, page, visit  # noqa: F401

pytestmark = pytest.mark.real

PATIENT = "AbortSignal.timeout = () => new AbortController().signal"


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


def settle(tab):
    """Waits until the page has saved what it can."""
    tab.evaluate("async () => (await import('./keeping.js')).check()")


def reload(tab):
    settle(tab)
    tab.reload()
    expect(tab.locator("#state")).to_have_text("Ready")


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


@pytest.mark.parametrize("state", ["stopped", "interrupted", "disproved", "distrusted"])
def test_an_attachment_outlasts_an_answer_that_does_not_stand(tab, front, state):
    ending = complete(audit=AuditState.PENDING)
    front.play("Unsound", threading.Event() if state in ("stopped", "interrupted") else ending)
    attach(tab, "notes.txt", b"The figures")
    expect(tab.locator("#prompt")).not_to_have_value("")
    tab.press("#prompt", "Enter")
    expect(turn := tab.locator("#turns > li")).to_contain_text("Unsound")
    if state == "stopped":
        tab.click("#stop")
    elif state == "interrupted":
        reload(tab)
    elif state == "disproved":
        ending.audit = AuditState.FAILED
    else:
        front.soon(lambda: front.gateway.ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 1, "Wrong.")))
    expect(turn).to_have_class(state)
    expect(turn).to_contain_text("your question stays in")
    tab.click("#chats-open")
    expect(tab.locator("#chats .badge")).to_have_count(1)
    tab.click("#chats-close")
    front.play("Yes.", complete())
    expect(last := ask(tab, "Be briefer.")).to_contain_text("Yes.")
    expect(last).to_have_class("complete")
    assert sent_last(front) == "notes.txt\nThe figures\n\n\n\nBe briefer."


def test_a_question_that_is_asked_again_is_sent_once(tab, front):
    front.play("endless", threading.Event())
    expect(ask(tab, "Why?")).to_contain_text("endless")
    tab.click("#stop")
    front.play("Because.", complete())
    expect(ask(tab, "Why?")).to_have_class("complete")
    assert sent_last(front) == "Why?"


def test_a_question_that_failed_is_said_to_be_left_out(tab, front):
    front.play(LOST)
    expect(ask(tab, "First")).to_contain_text("left out of the conversation, with your question")
    front.play("Yes.", complete())
    expect(ask(tab, "Second")).to_have_class("complete")
    assert sent_last(front) == "Second"


@pytest.mark.parametrize("state", ["failed", "disproved"])
def test_a_question_that_was_called_left_out_stays_out(tab, front, state):
    front.play("Wrong.", Failure(503, "answer_disproved", "Failed its check."))
    expect(turn := ask(tab, "About Jane Doe")).to_have_class("failed")
    expect(tab.locator("#prompt")).to_have_value("About Jane Doe")
    if state == "disproved":
        front.gateway.queries[-1].trace.parts[0].audit = AuditState.FAILED
    expect(turn).to_have_class(state)
    reload(tab)
    front.play("Yes.", complete())
    expect(ask(tab, "About someone")).to_have_class("complete")
    assert sent_last(front) == "About someone"
    turn = tab.locator("#turns > li").first
    assert "left out of the conversation, with your question" in turn.inner_text()


@pytest.mark.parametrize("sent", [True, False])
def test_an_editor_says_that_hosts_get_the_earlier_words_only_if_they_do(tab, front, sent):
    front.play("Yes.", complete() if sent else LOST)
    ask(tab, "First").locator(".edit").click()
    assert ("hosts get" in tab.inner_text(".editor .note")) == sent


def test_a_file_that_is_attached_at_the_second_try_is_not_called_left_out(tab):
    for name in "other.txt", "notes.txt":
        attach(tab, name, "Café".encode("cp1252"))
        expect(tab.locator("#notice")).to_contain_text(f"{name} was not attached")
    attach(tab, "notes.txt", "Café".encode())
    expect(tab.locator("#prompt")).to_have_value("notes.txt\nCafé\n\n")
    assert "notes.txt" not in (notice := tab.inner_text("#notice")) and "other.txt" in notice


def test_no_file_s_notice_takes_the_place_of_another_s(tab):
    finish = begin_reading(tab)
    for name in "a.png", "b.png":
        attach(tab, name, b"\x89PNG")
        expect(tab.locator("#notice")).to_contain_text(f"{name} was not attached")
    assert "Reading report.pdf" in tab.inner_text("#notice")
    finish()
    assert tab.inner_text("#notice").count("was not attached") == 2
    expect(ask(tab, "Without them")).to_have_class("complete")
    expect(tab.locator("#notice")).to_be_hidden()


def test_a_file_that_is_being_read_follows_its_draft_when_an_answer_is_regenerated(tab):
    expect(ask(tab, "First")).to_have_class("complete")
    tab.fill("#prompt", "Sum it up.")
    finish = begin_reading(tab)
    tab.click(".again")
    finish()
    assert tab.input_value("#prompt") == "report.pdf\nThe figures\n\nSum it up."


def test_regenerating_a_failed_turn_keeps_its_unsent_edit(tab, front):
    front.play(LOST)
    expect(ask(tab, "First")).to_have_class("failed")
    tab.click("#turns .edit")
    tab.fill(".editor textarea", "First, rewritten")
    tab.click(".again")
    tab.click("#earlier")
    assert tab.input_value(".editor textarea") == "First, rewritten"


@pytest.mark.parametrize("asked", [True, False])
def test_new_chat_leaves_a_draft_in_its_chat(tab, asked):
    if asked:
        expect(ask(tab, "First")).to_have_class("complete")
    tab.fill("#prompt", "half a thought")
    tab.click("#reset")
    assert tab.input_value("#prompt") == ""
    reload(tab)
    tab.click("#chats-open")
    tab.click("#chats .open")
    assert tab.input_value("#prompt") == "half a thought"


def test_a_system_prompt_that_is_typed_before_the_chat_has_come_replaces_none(tab):
    tab.click("#system-box summary")
    tab.fill("#system", "Be brief.")
    settle(tab)
    held = []
    tab.route("**/hearthnet/chats", lambda route: held.append(route))
    tab.add_init_script(PATIENT)
    tab.reload()
    tab.click("#system-box summary")
    tab.fill("#system", "Rhyme.")
    tab.unroute("**/hearthnet/chats")  # That lets the held ones go on.
    expect(tab.locator("#system")).to_have_value("Be brief.\nRhyme.")


def paste(tab, size):
    tab.locator("#prompt").evaluate(
        """(box, size) => {
            box.hidden = true;  // Laying it out would take seconds.
            box.value = "Long ".padEnd(size, "x");
            box.dispatchEvent(new Event("input"));
        }""",
        size,
    )
    settle(tab)


def test_a_very_long_draft_is_kept_whole_or_the_page_says_that_it_is_not(tab):
    paste(tab, chats.MAX_CHAT_BYTES)
    expect(tab.locator("#unkept")).to_contain_text(re.compile("latest of “Long x.*only the start"))
    paste(tab, size := chats.MAX_CHAT_BYTES - 1000)
    expect(tab.locator("#unkept")).to_be_hidden()
    kept = "async () => (await (await fetch(`hearthnet/chats/${sessionStorage.chat}`)).json()).draft.length"
    assert tab.evaluate(kept) == size


def test_a_cut_copy_from_another_tab_replaces_no_whole_draft(context, front):
    visit(first := context.new_page(), front)
    paste(first, chats.MAX_CHAT_BYTES)
    visit(second := context.new_page(), front)
    second.click("#chats-open")
    second.click("#chats .open")
    second.fill("#prompt", "Short")
    settle(second)
    settle(first)
    assert first.locator("#prompt").evaluate("(box) => box.value.length") == chats.MAX_CHAT_BYTES


def test_a_full_gateway_s_warning_names_each_chat_that_is_not_kept(tab, monkeypatch):
    monkeypatch.setattr(chats, "MAX_ALL_BYTES", 7000)
    for question in "First", "Second", "Third":
        tab.click("#reset")
        expect(ask(tab, question)).to_have_class("complete")
    expect(tab.locator("#unkept")).to_contain_text("the latest of “Third”, “Second”. The gateway's memory")


@pytest.fixture
def context(browser):
    with browser.new_context() as context:
        yield context


@contextmanager
def hidden(tab):
    """A headless browser hides no tab. Meanwhile a minute passes."""
    tab.evaluate("Object.defineProperty(document, 'hidden', { value: true, configurable: true })")
    settle(tab)
    yield
    tab.evaluate("const now = Date.now; Date.now = () => now() + 60_000; delete document.hidden")


def test_a_tab_that_was_hidden_says_what_a_restart_lost(context, front):
    visit(tab := context.new_page(), front)
    expect(ask(tab, "First")).to_have_class("complete")
    # What is under way must not fetch the other tab's changes.
    tab.route("**/hearthnet/chats/*", lambda route: route.abort())
    with hidden(tab):
        visit(other := context.new_page(), front)
        other.click("#chats-open")
        other.click("#chats .open")
        expect(ask(other, "Further")).to_have_class("complete")
        other.click("#reset")
        expect(ask(other, "Second")).to_have_class("complete")
        other.close()
        front.stop()
        front.start()
        tab.unroute("**/hearthnet/chats/*")
    expect(tab.locator("#notice")).to_contain_text("One chat is lost. The last changes to “First” are lost.")


def test_a_hidden_tab_gives_back_a_chat_that_another_has_called_lost(context, front):
    visit(tab := context.new_page(), front)
    expect(ask(tab, "First")).to_have_class("complete")
    with hidden(tab):
        front.stop()
        front.start()
        visit(other := context.new_page(), front)
        expect(other.locator("#chats-open")).to_have_text("Chats (1)")
        expect(other.locator("#notice")).to_be_hidden()


@contextmanager
def asleep(tab):
    """It learns nothing and saves nothing meanwhile."""
    with hidden(tab):
        tab.evaluate("""() => {
            const [real, woken] = [fetch, new Promise((resolve) => (window.wake = resolve))];
            window.fetch = (path, options) => woken.then(() => real(path, { ...options, signal: null }))}""")
        yield
    tab.evaluate("wake()")
    settle(tab)


def drafts(tab):
    settle(tab)
    return sorted(tab.evaluate("async () => (await import('./keeping.js')).all().map(({ draft }) => draft)"))


@pytest.mark.parametrize("third_tab", [False, True])
@pytest.mark.parametrize(
    "typed",
    [["Hel"], [""], ["Help", "Help m", "Help me"], ["Help", ""]],
    ids=["none", "less", "more", "more and then less"],
)
def test_a_sleeping_tab_s_text_outlasts_a_restart_whatever_becomes_of_an_older_copy(
    context, front, typed, third_tab
):
    visit(sleeper := context.new_page(), front)
    sleeper.fill("#prompt", "Hel")
    settle(sleeper)
    visit(other := context.new_page(), front)
    other.click("#chats-open")
    other.click("#chats .open")
    with ExitStack() as sleeping:
        with asleep(other):
            sleeper.fill("#prompt", "Hello, all of it")
            sleeping.enter_context(asleep(sleeper))
            front.stop()
            front.start()
            if third_tab:
                visit(third := context.new_page(), front)
                expect(third.locator("#notice")).to_contain_text("One chat is lost")
        expect((third if third_tab else other).locator("#notice")).to_contain_text(
            "changes to “Hel” are lost"
        )
        for draft in typed:
            if draft != "Hel":
                other.fill("#prompt", draft)
        settle(other)
    kept = sorted(filter(None, ["Hello, all of it", typed[-1]]))
    # A third tab may give back the older copy that it holds.
    older = ["Hel", "Help"] if typed == ["Help", ""] else ["Hel"]
    for each in sleeper, other:
        assert drafts(each) in [kept, *(sorted([draft, *kept]) for draft in older if third_tab)]
    assert sleeper.input_value("#prompt") == "Hello, all of it"
    expect(other.locator("#notice")).to_be_hidden()


def test_a_chat_whose_last_changes_are_lost_is_called_so_once_and_goes_on_as_one(tab, front):
    tab.fill("#prompt", "Hel")
    settle(tab)
    path = f"/hearthnet/chats/{tab.evaluate('sessionStorage.chat')}"
    tab.route("**/hearthnet/chats/*", lambda route: route.abort())
    tab.fill("#prompt", "Hello")
    tab.on("dialog", lambda dialog: dialog.accept())
    tab.goto("about:blank")
    tab.unroute("**/hearthnet/chats/*")
    visit(tab, front)
    expect(tab.locator("#notice")).to_contain_text("The last changes to “Hel” are lost")
    reload(tab)
    tab.fill("#prompt", "Help")
    assert drafts(tab) == ["Help"] and tab.locator("#notice").is_hidden()
    reload(tab)
    assert drafts(tab) == [tab.input_value("#prompt")] == ["Help"] and tab.locator("#notice").is_hidden()
    assert b'"Hel"' not in front.send(path).read()


def lose_a_change(tab, front):
    tab.route("**/hearthnet/chats/*", lambda route: route.abort())
    tab.fill("#prompt", "Lost")
    tab.goto("about:blank")
    tab.unroute("**/hearthnet/chats/*")
    visit(tab, front)
    expect(tab.locator("#notice")).to_contain_text("The last changes to “First” are lost")


def test_what_is_left_of_a_chat_outlasts_a_change_that_a_full_gateway_refuses(tab, front, monkeypatch):
    monkeypatch.setattr(chats, "MAX_ALL_BYTES", 7000)
    tab.on("dialog", lambda dialog: dialog.accept())
    expect(ask(tab, "First")).to_have_class("complete")
    lose_a_change(tab, front)
    tab.fill("#prompt", "Long. " * 1000)
    expect(tab.locator("#unkept")).to_contain_text("is full")
    reload(tab)
    expect(tab.locator("#turns > li")).to_contain_text("First")


def test_another_tab_follows_what_is_left_of_a_chat_and_does_not_bring_it_back(context, front):
    visit(tab := context.new_page(), front)
    tab.on("dialog", lambda dialog: dialog.accept())
    expect(ask(tab, "First")).to_have_class("complete")
    visit(other := context.new_page(), front)
    with asleep(other):
        lose_a_change(tab, front)
        tab.fill("#prompt", "Second")
        settle(tab)
    assert drafts(other) == ["Second"]
    with asleep(other):
        tab.click("#chats-open")
        for _ in range(2):
            tab.click("#chats .delete")
    assert drafts(other) == drafts(tab) == []


def test_a_pdf_that_is_too_large_is_called_so_and_is_not_read(tab, front, tmp_path):
    with (path := tmp_path / "atlas.pdf").open("wb") as file:
        file.write(b"%PDF-")
        file.truncate(3 << 30)
    tab.set_input_files("#file", path)
    expect(tab.locator("#notice")).to_contain_text(f"not attached. It is over {MAX_FILE_BYTES >> 20} MiB")
    reply = front.send("/hearthnet/text", b"%PDF-".ljust(MAX_FILE_BYTES + 1))
    message = json.load(reply)["error"]["message"]
    assert reply.status == 413 and "file is over 32 MiB" in message and "/hearthnet/text" not in message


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
