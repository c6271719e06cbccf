"""The chat page's main flows, in each of the three browser engines."""

import threading
from contextlib import contextmanager

import pytest

from hearthnet.gateway.outcome import AuditState, Claim
from hearthnet.gateway.web import chats
from hearthnet.ledger.records import Standing, Verdict
from tests import browsers
from tests.browsers import ENTER, eventually
from tests.gateway.api.front import HOST, LOST, complete, sleep_through_a_ban
from tests.gateway.api.test_pdfs import pdf, says

pytestmark = pytest.mark.real

LAST = "#turns > li:last-child"
HELLO = "Hello, world."
BACKSPACE, ESCAPE = "\ue003", "\ue00c"
IN_VIEW = """
const box = document.querySelector(arguments[0]).getBoundingClientRect();
const view = document.getElementById("scroller").getBoundingClientRect();
return box.height > 0 && box.top >= view.top && box.bottom <= view.bottom + 1"""


@pytest.fixture(scope="module", params=browsers.PROGRAMS)
def engine(request, tmp_path_factory):
    if missing := browsers.missing(request.param):
        pytest.skip(f"install {' and '.join(missing)} to run the page in {request.param}")
    with browsers.open_browser(request.param, tmp_path_factory.mktemp(request.param)) as browser:
        yield browser


@pytest.fixture
def tab(engine, open_front):
    """The page is left before its gateway stops, with an empty storage: a later gateway may get that port."""
    yield engine
    engine.run("sessionStorage.clear(); localStorage.clear(); Storage.prototype.setItem = () => {}")
    engine.send("Navigate", url="about:blank")


def visit(tab, front):
    tab.send("Navigate", url=front.url)
    tab.wait_for("#state", "Ready")


def reload(tab):
    tab.send("Refresh")
    tab.wait_for("#state", "Ready")


def ask(tab, question, state="complete"):
    tab.type("#prompt", question + ENTER)
    tab.wait_for(f"{LAST}.{state} .question", question)


def paste(tab, text, times):
    tab.run("document.getElementById('prompt').value = arguments[0].repeat(arguments[1])", text, times)


def saved(tab, front, text, **headers):
    path = f"/hearthnet/chats/{name_of(tab)}"
    eventually(lambda: text.encode() in front.send(path, **headers).read())


@contextmanager
def another_tab(tab):
    """A window that a page opens gets a copy of its storage, as a duplicated tab does."""
    (original,) = tab.send("GetWindowHandles")
    button = "document.body.appendChild(Object.assign(document.createElement('button'), { id: 'copy' }))"
    tab.run(f"{button}.onclick = () => void open('/')")
    tab.click("#copy")
    (other,) = eventually(lambda: set(tab.send("GetWindowHandles")) - {original})
    tab.send("SwitchToWindow", handle=other)
    try:
        tab.wait_for("#state", "Ready")
        yield
    finally:
        tab.run("setTimeout(() => close(), 100)")
        tab.send("SwitchToWindow", handle=original)
        eventually(lambda: tab.send("GetWindowHandles") == [original])


@contextmanager
def unaware(tab):
    """The tab learns nothing meanwhile, as if it were in the background."""
    tab.run("""
        const [real, woken] = [fetch, new Promise((resolve) => (window.wake = resolve))];
        window.fetch = (path, options) => woken.then(() => real(path, { ...options, signal: null }))""")
    yield
    tab.run("wake()")


def listed(tab):
    tab.click("#chats-open")
    titles = tab.texts("#chats .title")
    tab.click("#chats-close")
    return titles


def open_chat(tab, row):
    tab.click("#chats-open")
    tab.click(f"#chats li:nth-child({row}) .open")
    return tab.texts(".question, .answer")


def every_chat(tab):
    return sorted(open_chat(tab, row + 1) for row in range(len(listed(tab))))


def delete(tab, row):
    tab.click("#chats-open")
    tab.click(f"#chats li:nth-child({row}) .delete")
    tab.wait_for("#chats .delete", "for good")
    tab.run(f"document.querySelector('#chats li:nth-child({row}) .delete').click()")
    tab.click("#chats-close")


def name_of(tab):
    return tab.run("return sessionStorage.getItem('chat')")


def sent(front):
    return [message.content for message in front.gateway.queries[-1].request.messages]


@pytest.mark.parametrize("key", ["", "secret", "pässwort"])
def test_a_conversation_goes_on_after_a_reload_and_none_of_it_is_in_the_browser_s_storage(
    tab, open_front, key
):
    front = open_front(api_key=key)
    tab.send("Navigate", url=front.url)
    if key:
        tab.wait_for("#key-dialog")
        assert not tab.texts("#key-refused")
        tab.type("#key", "wrong" + ENTER)
        tab.wait_for("#key-refused")
        tab.type("#key", key + ENTER)
    tab.wait_for("#state", "Ready")
    tab.click("#audit")
    tab.click("#system-box summary")
    tab.type("#system", "Be brief.")
    ask(tab, "First")
    saved(tab, front, '"complete"', Authorization=f"Bearer {key}".encode())
    reload(tab)
    ask(tab, "Second")
    assert sent(front) == ["Be brief.", "First", "Hello, world.", "Second"]
    assert front.gateway.queries[-1].options.audit_always and not tab.texts("#notice, #unkept, dialog")
    stored = tab.run("return JSON.stringify([Object.entries(sessionStorage), Object.entries(localStorage)])")
    assert "audit" in stored and not any(word in stored for word in ("brief", "First", "world"))


def test_a_turn_can_be_regenerated_or_edited_and_each_earlier_version_stays(tab, front):
    visit(tab, front)
    ask(tab, "First")
    ask(tab, "Second")
    front.play("Another.", complete())
    tab.click(f"{LAST} .again")
    tab.wait_for(f"{LAST}.complete", "Another.")
    assert sent(front) == ["First", "Hello, world.", "Second"]
    tab.click("#turns .edit")
    tab.type(".editor textarea", ", edited" + ENTER)
    tab.wait_for(f"{LAST}.complete", "First, edited")
    assert sent(front) == tab.texts(".question") == ["First, edited"]
    tab.wait_for("#notice", "Replaced 2 turns")
    tab.click("#earlier")
    assert tab.texts(".question, .answer") == ["First", HELLO, "Second", "Another."]
    reload(tab)
    assert every_chat(tab) == [
        ["First", HELLO, "Second", "Another."],
        ["First", HELLO, "Second", HELLO],
        ["First, edited", "Another."],
    ]


def test_markdown_is_rendered_safely_and_its_raw_text_is_on_offer(tab, front):
    hostile = "<img src=/a onerror=alert(1)> ![b](/b) [c](javascript:alert(1)) <http://localhost/d>"
    text = f"**Bold** 2*3*4\n\n1. Run:\n\n     ```sh\n     ls *.py *.js\n     ```\n\n{hostile}"
    front.play(text, complete())
    visit(tab, front)
    ask(tab, "First")
    assert tab.texts(".answer > p") == [
        "Bold 2*3*4",
        "<img src=/a onerror=alert(1)> b /b c javascript:alert(1) http://localhost/d",
    ]
    assert tab.texts(".answer :is(strong, em, li pre)") == ["Bold", "ls *.py *.js"]
    assert (
        tab.run("return document.querySelectorAll('#turns :is(img, a, script, [href], [src])').length") == 0
    )
    tab.click(f"{LAST} .raw")
    assert tab.texts(".answer") == [text]


def test_no_text_is_left_out_however_deep_its_markdown(tab, front):
    front.play("> " * 500 + "Deep", complete())
    visit(tab, front)
    ask(tab, "First")
    tab.wait_for(".answer", "Deep")


def test_an_open_tab_gives_a_restarted_gateway_its_conversation_and_stops_waiting_for_audits(tab, front):
    front.play("Sure.", complete(audit=AuditState.PENDING))
    visit(tab, front)
    ask(tab, "First")
    tab.wait_for(LAST, "audit pending")
    front.stop()
    tab.wait_for("#unkept", "A reload would now lose your chats")
    front.start()
    tab.wait_for(LAST, "audit result unknown")
    saved(tab, front, "forgotten")
    eventually(lambda: not tab.texts("#unkept"))
    reload(tab)
    assert tab.texts(".question, .answer, #notice") == ["First", "Sure."]


def test_a_conversation_that_a_restart_lost_is_said_to_be_lost(tab, front):
    visit(tab, front)
    ask(tab, "First")
    tab.send("Navigate", url=f"{front.url}/icon.svg")
    front.stop()
    front.start()
    visit(tab, front)
    tab.wait_for("#notice", "One chat is lost")


def test_no_chat_is_lost_to_new_chats_a_stopped_answer_or_a_reload(tab, front):
    visit(tab, front)
    ask(tab, "First")
    tab.click("#reset")
    front.play("Half of an", threading.Event())
    ask(tab, "Second", "running")
    tab.wait_for(LAST, "Half of an")
    tab.click("#stop")
    saved(tab, front, '"stopped"')
    tab.click("#reset")
    reload(tab)
    assert not tab.texts("#turns > li, #notice")
    assert listed(tab) == ["Second", "First"]
    assert every_chat(tab) == [["First", HELLO], ["Second", "Half of an"]]


def test_an_earlier_chat_goes_on_with_its_own_system_prompt_and_the_one_left_keeps_its_text(tab, front):
    visit(tab, front)
    tab.click("#system-box summary")
    tab.type("#system", "Be brief.")
    ask(tab, "First")
    tab.click("#reset")
    tab.type("#system", " Rhyme.")
    front.play("Half of an", threading.Event())
    ask(tab, "Second", "running")
    tab.wait_for(LAST, "Half of an")
    open_chat(tab, 2)
    assert front.gateway.queries[1].cancelled.wait(30)
    front.play("Again.", complete())
    ask(tab, "Third")
    assert sent(front) == ["Be brief.", "First", HELLO, "Third"]
    reload(tab)
    assert open_chat(tab, 2) == ["Second", "Half of an"]


def test_deleting_a_chat_erases_it_from_the_gateway_and_from_other_tabs(tab, front):
    visit(tab, front)
    ask(tab, "First")
    tab.click("#reset")
    ask(tab, "Second")
    second = name_of(tab)
    with another_tab(tab):
        delete(tab, 1)
    tab.wait_for("#notice", "deleted in another tab")
    eventually(lambda: front.send(f"/hearthnet/chats/{second}").status == 404)
    reload(tab)
    assert every_chat(tab) == [["First", HELLO]] and not tab.texts("#notice")


def test_a_tab_follows_what_a_duplicate_adds_and_lists_a_closed_tab_s_chats(tab, front):
    visit(tab, front)
    ask(tab, "First")
    with another_tab(tab):
        ask(tab, "In the copy")
        tab.click("#reset")
        ask(tab, "Anew")
    tab.wait_for(f"{LAST}.complete", "In the copy")
    tab.run("sessionStorage.clear()")  # As in a new tab.
    reload(tab)
    assert every_chat(tab) == [["Anew", HELLO], ["First", HELLO, "In the copy", HELLO]]


def test_two_tabs_that_go_different_ways_keep_both(tab, front):
    visit(tab, front)
    ask(tab, "First")
    with unaware(tab):
        with another_tab(tab):
            ask(tab, "There")
        tab.type("#prompt", "Here")
        tab.wait_for("#notice", "Both versions")
        ask(tab, "", "running")
    tab.wait_for(f"{LAST}.complete")
    reload(tab)
    assert tab.texts(".question, #notice") == ["First", "Here"]
    assert every_chat(tab) == [["First", HELLO, "Here", HELLO], ["First", HELLO, "There", HELLO]]


def test_an_old_copy_that_a_restarted_gateway_gets_first_replaces_no_later_turn(tab, front):
    visit(tab, front)
    ask(tab, "First")
    path = f"/hearthnet/chats/{name_of(tab)}"
    old = front.send(path).read()
    ask(tab, "Second")
    with unaware(tab):
        front.stop()
        front.start()
        front.send(f"{path}?version=old", old, method="PUT").read()
    tab.wait_for("#notice", "Both versions")
    saved(tab, front, "Second")
    reload(tab)
    assert tab.texts(".question") == ["First", "Second"]


def test_an_old_copy_that_a_restarted_gateway_gets_first_replaces_no_unsent_text(tab, front):
    visit(tab, front)
    ask(tab, "First")
    path = f"/hearthnet/chats/{name_of(tab)}"
    old = front.send(path).read()
    tab.type("#prompt", "A long letter")
    saved(tab, front, "A long letter")
    with unaware(tab):
        front.stop()
        front.start()
        front.send(f"{path}?version=old", old, method="PUT").read()
    tab.wait_for("#notice", "Both versions")
    saved(tab, front, "A long letter")


@pytest.mark.parametrize("draft", ["?", "Why?"])
def test_emptying_a_draft_deletes_no_chat_that_another_tab_has_made_of_it(tab, front, draft):
    visit(tab, front)
    tab.type("#prompt", draft)
    saved(tab, front, f'"draft":"{draft}"')
    with unaware(tab):
        with another_tab(tab):
            ask(tab, "")
        tab.type("#prompt", BACKSPACE * len(draft))
    reload(tab)
    assert every_chat(tab) == [[draft, HELLO]]


def test_leaving_an_empty_chat_deletes_nothing_that_another_tab_has_written_in_it(tab, front):
    visit(tab, front)
    tab.click("#system-box summary")
    tab.type("#system", "Be brief.")
    ask(tab, "First")
    tab.click("#reset")
    saved(tab, front, "Be brief.")
    with unaware(tab):
        with another_tab(tab):
            ask(tab, "There")
        open_chat(tab, 2)
    reload(tab)
    assert every_chat(tab) == [["First", HELLO], ["There", HELLO]]


def test_a_restarted_gateway_gets_back_the_chats_that_are_not_open_too(tab, front):
    visit(tab, front)
    ask(tab, "First")
    first = name_of(tab)
    tab.click("#reset")
    front.stop()
    front.start()
    eventually(lambda: front.send(f"/hearthnet/chats/{first}").status == 200)
    reload(tab)
    assert every_chat(tab) == [["First", HELLO]]


def test_a_full_gateway_drops_no_chat_and_the_page_says_so_until_there_is_room(tab, front, monkeypatch):
    monkeypatch.setattr(chats, "MAX_ALL_BYTES", 7000)
    visit(tab, front)
    ask(tab, "First")
    first = name_of(tab)
    tab.click("#reset")
    ask(tab, "Second")
    tab.wait_for("#unkept", "“Second”. The gateway's memory for chats is full")
    assert front.send(f"/hearthnet/chats/{first}").status == 200
    delete(tab, 2)
    eventually(lambda: not tab.texts("#unkept"))
    reload(tab)
    assert tab.texts(".question, .answer, #notice") == ["Second", HELLO]


def test_a_browser_whose_storage_is_full_says_so_until_there_is_room(tab, front):
    visit(tab, front)
    tab.run("""
        for (let size = 1 << 23, n = 0; size; ) {
            try { localStorage.setItem(n++, "x".repeat(size)) } catch { size >>= 1 }
        }""")
    ask(tab, "First")
    tab.wait_for("#unkept", "storage is full")
    tab.run("localStorage.clear()")
    eventually(lambda: not tab.texts("#unkept"))
    reload(tab)
    assert tab.texts(".question") == ["First"]


def test_a_chat_that_0_6_0_kept_opens_whole_with_what_its_undo_held(tab, front):
    def turn(question, text, state="complete"):
        return {"question": question, "text": text, "thought": "", "state": state, "hosts": []}

    name, undo = (
        "1234567890-1234567890",
        {"turns": [turn("First", "One."), turn("Second", "Two.")], "place": 0},
    )
    kept = {
        "system": "Be brief.",
        "draft": "Unsent",
        "turns": [turn("Edited", "Ha", "stopped")],
        "changes": 9,
    }
    front.send(f"/hearthnet/chats/{name}?replaces=", kept | {"replaced": undo}, method="PUT").read()
    tab.send("Navigate", url=f"{front.url}/elsewhere")
    tab.run(f"sessionStorage.setItem('chat', '{name}'); sessionStorage.setItem('changes', 9)")
    visit(tab, front)
    reload(tab)
    assert tab.run("return ['system', 'prompt'].map((id) => document.getElementById(id).value)") == [
        "Be brief.",
        "Unsent",
    ]
    assert not tab.texts("#notice")
    assert every_chat(tab) == [["Edited", "Ha"], ["First", "One.", "Second", "Two."]]


def test_a_tab_that_comes_and_goes_leaves_no_copy_of_its_chat(tab, front):
    visit(tab, front)
    ask(tab, "First")
    name = name_of(tab)
    for _ in range(2):
        tab.send("Navigate", url=f"{front.url}/elsewhere")
        visit(tab, front)
    assert name_of(tab) == name and listed(tab) == ["First"]


def test_a_ban_that_the_gateway_slept_through_takes_no_later_answer_out(tab, front):
    visit(tab, front)
    sleep_through_a_ban(front.gateway)
    ask(tab, "First")
    ask(tab, "Second")
    assert sent(front) == ["First", "Hello, world.", "Second"]


@pytest.mark.parametrize("then", ["regenerate", "ask", "reload"])
def test_turns_that_a_failed_edit_replaced_can_still_be_brought_back(tab, front, then):
    visit(tab, front)
    ask(tab, "First")
    ask(tab, "Second")
    front.play(LOST)
    tab.click("#turns .edit")
    tab.type(".editor textarea", ", edited" + ENTER)
    tab.wait_for(f"{LAST}.failed")
    front.play("At last.", complete())
    if then == "regenerate":
        tab.click(f"{LAST} .again")
        tab.wait_for(f"{LAST}.complete")
    elif then == "ask":
        ask(tab, "Third")
    else:
        saved(tab, front, '"failed"')
        reload(tab)
    assert ["First", HELLO, "Second", HELLO] in every_chat(tab)


def test_an_answer_that_was_shown_as_complete_is_so_after_a_reload_at_that_moment(tab, front):
    visit(tab, front)
    tab.run("""
        const turns = document.getElementById("turns");
        const reload = () => turns.querySelector(".complete") && location.reload();
        new MutationObserver(reload).observe(turns, { subtree: true, attributes: true });
        window.first = true""")
    tab.type("#prompt", "First" + ENTER)
    eventually(lambda: not tab.run("return window.first"))
    tab.wait_for("#state", "Ready")
    assert tab.texts(".complete .answer, #notice") == ["Hello, world."]


def test_an_oversized_paste_costs_only_itself(tab, front):
    visit(tab, front)
    ask(tab, "First")
    # Laying out megabytes takes a browser many seconds, and is not what is tested.
    tab.run("document.styleSheets[0].insertRule('#prompt { display: none }')")
    paste(tab, "word ", 2_000_000)
    tab.click("#send")
    tab.wait_for(f"{LAST}.failed .warning", "too long")
    saved(tab, front, '"failed"')
    tab.wait_for("#unkept", "“First”. It is over 8 MiB, so only the start")
    reload(tab)
    ask(tab, "Third")
    assert sent(front) == ["First", "Hello, world.", "Third"]
    assert "too long to keep" in tab.texts(".question")[1] and not tab.texts("#notice, #unkept")


def test_a_reload_in_mid_answer_keeps_the_text_shown(tab, front):
    front.play("Half of an", threading.Event())
    visit(tab, front)
    ask(tab, "First", "running")
    saved(tab, front, "Half of an")
    reload(tab)
    tab.wait_for(f"{LAST}.interrupted .warning", "cut off")
    assert tab.texts(".answer") == ["Half of an"] and front.gateway.queries[0].cancelled.wait(30)
    assert not tab.texts("#notice")


def test_a_failure_is_in_view_though_the_next_message_was_pasted_meanwhile(tab, front):
    front.play("A line.\n\n" * 60, pasted := threading.Event(), LOST)
    visit(tab, front)
    ask(tab, "First", "running")
    tab.wait_for(LAST, "A line.")
    paste(tab, "next\n", 30)
    tab.run("document.getElementById('scroller').scrollTop = 0")
    pasted.set()
    tab.wait_for(f"{LAST}.failed")
    eventually(lambda: tab.run(IN_VIEW, f"{LAST} .warning"))
    assert tab.run("return document.getElementById('prompt').value") == "next\n" * 30


def test_a_page_that_the_browser_brings_back_does_not_undo_later_turns(tab, front):
    visit(tab, front)
    ask(tab, "First")
    tab.send("Navigate", url=f"{front.url}/?again")
    tab.wait_for(LAST, "First")
    ask(tab, "Second")
    tab.send("Back")
    tab.wait_for(LAST, "Second")
    reload(tab)
    ask(tab, "Third")
    assert sent(front)[::2] == ["First", "Second", "Third"]


def test_a_ban_counts_though_a_recovery_has_freed_its_number(tab, front):
    ledger = front.gateway.ledger
    ledger.judge(Verdict(1, b"a stranger", Standing.DROPPED, 0, 1, "Wrong."))
    visit(tab, front)
    ask(tab, "First")
    ledger.forfeit()
    ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 2, "Wrong."))
    ledger.judge(Verdict(2, HOST, Standing.VERIFIED, 0, 3, "Verified."))
    ask(tab, "Second")
    assert sent(front) == ["First\n\nSecond"]


def test_an_unsent_edit_outlasts_a_reload_until_it_is_cancelled(tab, front):
    visit(tab, front)
    ask(tab, "First")
    tab.click("#turns .edit")
    tab.type(".editor textarea", ", rewritten")
    saved(tab, front, "First, rewritten")
    reload(tab)
    assert tab.run("return document.querySelector('.editor textarea').value") == "First, rewritten"
    tab.click(".editor [type=reset]")
    ask(tab, "Second")
    reload(tab)
    assert tab.texts(".question, .editor") == ["First", "Second"]


@pytest.mark.parametrize("key", ["Enter", "Escape"])
def test_an_editor_s_keys_work_during_an_answer(tab, front, key):
    visit(tab, front)
    ask(tab, "First")
    tab.click("#turns .edit")
    front.play("Half of an", threading.Event())
    ask(tab, "Second", "running")
    tab.wait_for(LAST, "Half of an")
    front.play("Another.", complete())
    tab.type(".editor textarea", ", edited" + (ENTER if key == "Enter" else ESCAPE))
    assert front.gateway.queries[1].cancelled.wait(30)
    if key == "Escape":
        tab.wait_for(f"{LAST}.stopped")
        tab.type(".editor textarea", ENTER)
    tab.wait_for(f"{LAST}.complete", "Another.")
    assert sent(front) == ["First, edited"]
    tab.click("#earlier")
    assert tab.texts(".question, .answer") == ["First", "Hello, world.", "Second", "Half of an"]


def test_a_key_too_long_for_a_header_is_refused_as_any_wrong_one(tab, open_front):
    tab.send("Navigate", url=open_front(api_key="secret").url)
    tab.wait_for("#key-dialog")
    tab.run("document.getElementById('key').value = 'k'.repeat(9000)")
    tab.type("#key", ENTER)
    tab.wait_for("#key-refused")
    tab.send("Refresh")
    tab.type("#key", "secret" + ENTER)
    tab.wait_for("#state", "Ready")


def test_an_attached_pdf_is_asked_about_and_its_reading_is_shown(tab, front):
    front.play(read := threading.Event(), HELLO, complete())
    visit(tab, front)
    choose = """const [chosen, input] = [new DataTransfer(), document.getElementById("file")];
    chosen.items.add(new File([new Uint8Array(arguments[0])], "a.pdf"));
    input.files = chosen.files;
    input.dispatchEvent(new Event("change"))"""
    tab.run(choose, list(pdf(says("Green"))))
    eventually(lambda: "Green" in tab.run("return document.getElementById('prompt').value"))
    tab.type("#prompt", ENTER)
    tab.wait_for(f"{LAST} .facts", "asking a host")
    front.gateway.queries[0].claimed = Claim(75, 3280)
    tab.wait_for(f"{LAST} .facts", "the host expects 75 s")
    read.set()
    tab.wait_for(f"{LAST}.complete .answer", HELLO)
