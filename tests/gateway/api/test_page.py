"""The chat page in a real browser, with a host that writes whatever it likes."""

import json
import re
import threading
from contextlib import contextmanager
from dataclasses import replace

import pytest
from playwright.sync_api import expect

from hearthnet.gateway.outcome import AuditState, Claim, Failure
from hearthnet.gateway.refusals import HOST_BANNED, NO_LEASE, NO_PATH
from hearthnet.gateway.web.queries import MAX_QUERIES
from hearthnet.ledger.records import Standing, Verdict
from tests.gateway.api.front import HOST, LOST, MODEL, RELAY, complete
from tests.gateway.api.test_pdfs import SCAN, pdf, says

pytestmark = pytest.mark.real

expect.set_options(timeout=30_000)


@pytest.fixture
def page(browser):
    page = browser.new_page()
    errors = []
    page.on("pageerror", lambda error: errors.append(error))
    yield page
    page.close()
    assert not errors


def visit(page, front):
    reply = page.goto(front.url)
    expect(page.locator("#state")).to_have_text("Ready")
    return reply


def ask(page, question):
    expect(page.locator("#send")).to_be_visible()
    page.fill("#prompt", question)
    page.press("#prompt", "Enter")
    turn = page.locator("#turns > li").last
    expect(turn).to_contain_text(question)
    return turn


def test_an_answer_shows_its_host_cache_hit_and_audit_and_is_marked_when_disproved(page, front):
    ending = complete(audit=AuditState.PENDING)
    front.play("Wrong.", ending)
    visit(page, front)
    turn = ask(page, "First")
    expect(turn).to_contain_text(f"host {HOST.hex()[:8]}cache hit 64 of 100 tokensaudit pending")
    ending.audit = AuditState.FAILED
    expect(turn).to_contain_text("Jurors found this answer wrong")
    front.play("Right.", complete())
    expect(ask(page, "Second")).to_have_class("complete")
    expect(ask(page, "Third")).to_have_class("complete")
    assert [message.content for message in front.gateway.queries[2].request.messages] == [
        "First\n\nSecond",
        "Right.",
        "Third",
    ]


def test_a_long_system_prompt_that_is_read_again_brings_advice_until_it_hits(page, front):
    def chat(cached_tokens):
        front.play("Yes.", replace(complete(), prompt_tokens=2100, cached_tokens=cached_tokens))
        front.chat(
            messages=[{"role": "system", "content": "word " * 1600}, {"role": "user", "content": "?"}]
        ).read()

    chat(0)
    visit(page, front)
    expect(page.locator("#advice")).to_be_hidden()
    chat(0)
    expect(page.locator("#advice")).to_contain_text("about 2,000 tokens again")
    chat(2000)
    expect(page.locator("#advice")).to_be_hidden()


def test_a_failed_or_stopped_answer_is_marked(page, front):
    front.play("half an ans", LOST)
    visit(page, front)
    expect(ask(page, "First")).to_contain_text(f"This answer failed. {LOST.message}")
    expect(page.locator("#turns .facts")).to_contain_text(HOST.hex()[:8])
    expect(page.locator("#prompt")).to_have_value("First")
    front.play("endless", threading.Event())
    turn = ask(page, "Second")
    expect(turn).to_contain_text("endless")
    page.click("#stop")
    expect(turn).to_have_class("stopped")
    assert front.gateway.queries[1].cancelled.wait(30) and len(front.gateway.queries[1].request.messages) == 1


def test_an_answer_whose_host_is_banned_for_another_is_not_said_to_have_failed_its_audit(page, front):
    front.play("half an ans", HOST_BANNED)
    visit(page, front)
    expect(ask(page, "First")).to_contain_text("has just been banned")


def test_the_network_view_is_live_and_a_dropped_host_s_answer_is_marked(page, front):
    visit(page, front)
    turn = ask(page, "First")
    expect(page.locator("#hosts")).to_contain_text("verified")
    expect(page.locator("#committee")).to_have_text(RELAY.hex()[:8])
    verdict = Verdict(1, HOST, Standing.DROPPED, 0, 1_800_000_000_000, "a <b>wrong</b> answer")
    front.soon(lambda: front.gateway.ledger.judge(verdict))
    expect(page.locator("#hosts")).to_contain_text("dropped")
    expect(page.locator("#verdicts")).to_contain_text(verdict.reason)
    expect(turn).to_contain_text("host has since been dropped")
    expect(page.locator("#queries")).to_contain_text("host dropped")
    expect(ask(page, "Second")).to_have_class("distrusted")
    assert len(front.gateway.queries[1].request.messages) == 1


def test_a_host_s_text_stays_text_and_nothing_loads_from_elsewhere(page, front, open_front):
    elsewhere = open_front().url
    text = f"<img src={elsewhere}/a onerror=alert(1)> ![b]({elsewhere}/b) <script src={elsewhere}/c></script>"
    front.play(text, f"\n```html\n{text}\n```\n", complete())
    loaded = []
    page.on("request", lambda request: loaded.append(request.url))
    assert "default-src 'none'" in visit(page, front).headers["content-security-policy"]
    turn = ask(page, "<i>First</i>")
    expect(turn.locator("pre")).to_have_text(text)
    assert turn.locator("img, script, a, i").count() == 0
    assert all(url.startswith(f"{front.url}/") for url in loaded)


def test_a_page_from_elsewhere_can_not_ask(page, front, open_front):
    page.goto(f"{open_front().url}/verdicts?after=0")
    body = '{"model": "tiny", "messages": [{"role": "user", "content": "Hi"}]}'
    with page.expect_response(f"{front.url}/**") as reply:
        page.evaluate(
            "([url, body]) => fetch(url, {method: 'POST', mode: 'no-cors', body}).catch(() => {})",
            [f"{front.url}/v1/chat/completions", body],
        )
    assert reply.value.status == 403 and not front.gateway.queries


def test_the_page_asks_for_the_key_and_can_show_what_left(page, open_front):
    front = open_front(api_key="secret", show_requests=True)
    front.chat(
        {"Authorization": "Bearer secret"}, messages=[{"role": "system", "content": "Shell: zsh"}]
    ).read()
    page.goto(front.url)
    page.fill("#key", "wrong")
    page.press("#key", "Enter")
    expect(page.locator("#key-refused")).to_be_visible()
    page.fill("#key", "secret")
    page.press("#key", "Enter")
    page.click("#queries button")
    expect(page.locator("#query")).to_contain_text("Shell: zsh")
    expect(page.locator("#query")).to_contain_text("0.25 s asking host abababab (busy)")


def test_a_disproof_in_mid_stream_is_marked_and_in_view_after_a_long_question(page, front):
    front.play("Wrong.\n\n" * 60, Failure(503, "answer_disproved", "Failed its check."))
    visit(page, front)
    for number in range(5):
        turn = ask(page, f"Question {number}" + "\nmore" * 8)
        expect(turn).to_have_class("failed")
        front.gateway.queries[-1].trace.parts[0].audit = AuditState.FAILED
        expect(turn).to_have_class("disproved")
        expect(turn.locator(".warning")).to_be_in_viewport()
    assert len(front.gateway.queries[-1].request.messages) == 1


def test_markdown_is_rendered_and_can_be_copied(page, front):
    text = "# A\n**b** *c* snake_case_name `d`\n\n3. e\n   - f\n4. g\n\n"
    text += "|h|i|\n|-|-|\n|j|k|\n\n> l\n```\n**m**\n```"
    front.play(text, complete())
    page.context.grant_permissions(["clipboard-read", "clipboard-write"])
    visit(page, front)
    turn = ask(page, "First")
    found = {
        "h3": ["A"],
        "strong": ["b"],
        "em": ["c"],
        "ol ul li": ["f"],
        "td": ["j", "k"],
        "blockquote": ["l"],
    }
    for selector, texts in found.items():
        expect(turn.locator(selector)).to_have_text(texts)
    for button, copied in ((".code button", "**m**"), (".facts .copy", text)):
        turn.locator(button).click()
        expect(turn.locator(button)).to_have_text("Copied")
        assert page.evaluate("navigator.clipboard.readText()") == copied


def test_a_double_click_on_send_asks_once_and_the_focus_stays_in_the_message(page, front):
    front.play("endless", threading.Event())
    visit(page, front)
    page.fill("#prompt", "First")
    page.dblclick("#send")
    expect(page.locator("#turns > li.running")).to_contain_text("endless")
    expect(page.locator("#prompt")).to_be_focused()
    page.click("#stop")
    expect(page.locator("#turns > li")).to_have_class("stopped")
    expect(page.locator("#prompt")).to_be_focused()


def test_the_header_gives_the_cause_that_a_query_would_meet_and_notices_a_frozen_gateway(page, front):
    visit(page, front)
    front.gateway.cause = Failure(503, "no_relays", "No relay answers.")
    expect(page.locator("header")).to_contain_text("No relay answers.")
    thaw = threading.Event()
    front.soon(lambda: thaw.wait(60))
    expect(page.locator("#state")).to_have_text("Gateway not answering")
    thaw.set()


def test_an_answer_is_marked_when_its_audit_fails_after_many_other_queries(page, front):
    ending = complete(audit=AuditState.PENDING)
    front.play("Wrong.", ending)
    visit(page, front)
    turn = ask(page, "First")
    expect(turn).to_contain_text("audit pending")
    front.play("Right.", complete())
    for _ in range(MAX_QUERIES):
        front.chat().read()
    ending.audit = AuditState.FAILED
    expect(ask(page, "Second")).to_have_class("complete")
    assert [message.content for message in front.gateway.queries[-1].request.messages] == ["First\n\nSecond"]


def test_an_unchecked_answer_is_marked_when_its_host_is_suspended_for_wrong_answers(page, front):
    visit(page, front)
    turn = ask(page, "First")
    expect(turn).to_have_class("complete")
    front.soon(lambda: front.gateway.ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 1, "Wrong.")))
    expect(turn).to_have_class("distrusted")


def test_a_ban_that_came_and_went_while_the_tab_was_closed_takes_an_unchecked_answer_out(page, front):
    visit(page, front)
    expect(ask(page, "First")).to_have_class("complete")
    page.goto("about:blank")
    front.gateway.ledger.judge(Verdict(1, HOST, Standing.SUSPENDED, 0, 1, "Wrong."))
    for seq in range(2, 100):
        front.gateway.ledger.judge(Verdict(seq, HOST, Standing.VERIFIED, 0, seq, "Verified."))
    visit(page, front)
    expect(page.locator("#turns > li")).to_have_class("distrusted")
    expect(ask(page, "Second")).to_have_class("complete")
    expect(ask(page, "Third")).to_have_class("complete")
    assert [message.content for message in front.gateway.queries[-1].request.messages][::2] == [
        "First\n\nSecond",
        "Third",
    ]


def test_no_unchecked_answer_is_sent_on_while_the_verdicts_since_cannot_be_had(page, front):
    visit(page, front)
    expect(ask(page, "First")).to_have_class("complete")
    front.gateway.ledger.leased = lambda: False
    front.gateway.ledger.reachable = False
    front.gateway.cause = NO_LEASE
    expect(ask(page, "Second")).to_contain_text(NO_LEASE.message)
    assert len(front.gateway.queries) == 1


def test_an_unsent_draft_outlives_a_reload_and_a_sent_one_does_not_return(page, front):
    visit(page, front)
    with page.expect_response(lambda reply: "half a thought" in (reply.request.post_data or "")):
        page.fill("#prompt", "half a thought")
    page.reload()
    expect(page.locator("#prompt")).to_have_value("half a thought")
    assert "thought" not in page.evaluate("JSON.stringify([{...sessionStorage}, {...localStorage}])")
    expect(page.locator("#state")).to_have_text("Ready")
    expect(ask(page, "a whole one")).to_have_class("complete")
    page.reload()
    expect(page.locator("#turns")).to_contain_text("a whole one")
    expect(page.locator("#prompt")).to_have_value("")


def test_escape_closes_a_dialog_or_else_stops_the_answer(page, front):
    front.play("endless", threading.Event())
    visit(page, front)
    turn = ask(page, "First")
    page.click("#queries button")
    expect(page.locator("#query-dialog")).to_be_visible()
    page.keyboard.press("Escape")
    expect(page.locator("#query-dialog")).to_be_hidden()
    expect(turn).to_have_class("running")
    page.keyboard.press("Escape")
    expect(turn).to_have_class("stopped")
    assert front.gateway.queries[0].cancelled.wait(30)


@contextmanager
def frozen(page, front):
    thaw = threading.Event()
    front.soon(lambda: thaw.wait(120))
    try:
        expect(page.locator("#state")).to_have_text("Gateway not answering")
        yield
    finally:
        thaw.set()


def test_an_outage_is_named_however_long_the_gateway_waits_for_its_end(page, front):
    visit(page, front)
    expect(ask(page, "First")).to_have_class("complete")
    gateway = front.gateway
    gateway.cause = Failure(503, "no_relays", "No relay answers.")
    gateway.ledger.leased, gateway.ledger.reachable = lambda: False, False
    gateway.pauses_while_cut_off = lambda seconds: [5.0]
    expect(ask(page, "Second").locator(".warning")).to_contain_text("No relay answers.")


def test_a_reload_that_was_called_off_is_not_blamed_for_a_lost_connection(page, front):
    front.play("Half of an", threading.Event())
    visit(page, front)
    turn = ask(page, "First")
    expect(turn).to_contain_text("Half of an")
    with frozen(page, front):
        page.once("dialog", lambda dialog: dialog.dismiss())
        with page.expect_event("dialog"):
            page.evaluate("setTimeout(() => location.reload())")
    front.stop()
    front.start()
    expect(turn).to_contain_text("The connection to the gateway was lost")


def test_escape_does_not_wait_for_a_frozen_gateway(page, front):
    visit(page, front)
    expect(ask(page, "First")).to_have_class("complete")
    with frozen(page, front):
        page.evaluate("() => { AbortSignal.timeout = () => new AbortController().signal }")
        turn = ask(page, "Second")
        page.keyboard.press("Escape")
        expect(turn).to_have_class("stopped")


def needs_a_cookie(body=""):
    def guard(route):
        if route.request.header_value("cookie"):
            return route.continue_()
        return route.fulfill(status=403, body=body)

    return guard


@pytest.mark.parametrize("body", ["", '{"error": {"param": null}}'], ids=len)
def test_a_page_with_no_locks_is_answered_behind_a_proxy_that_needs_a_cookie(browser, front, body):
    front.play("An answer.", complete())
    with browser.new_context() as context:
        context.add_init_script("delete Navigator.prototype.locks; document.cookie = 'pass=1'")
        visit(tab := context.new_page(), front)
        tab.route("**/v1/chat/**", needs_a_cookie(body))
        expect(ask(tab, "First")).to_contain_text("An answer.")


@pytest.mark.parametrize(("secure", "login"), [(True, False), (False, False), (False, True)])
def test_six_tabs_that_answer_at_once_still_reach_their_gateway(browser, front, secure, login):
    front.play("Half of an", rest := threading.Event(), " answer.", complete())
    with browser.new_context() as context:
        if not secure:  # As on plain http from another machine.
            context.add_init_script("delete Navigator.prototype.locks")
        if login:
            context.add_init_script("document.cookie = 'pass=1'")
            context.route("**/v1/chat/**", needs_a_cookie())
        tabs = [context.new_page() for _ in range(6)]
        for tab in tabs:
            visit(tab, front)
        for tab in tabs:
            expect(ask(tab, "First")).to_contain_text(re.compile("Half of an|waiting for other tabs"))
        front.gateway.cause = Failure(503, "no_relays", "No relay answers.")
        expect(tabs[0].locator("#state")).not_to_have_text("Ready")
        assert tabs[0].inner_text("#state") == "Not ready"
        rest.set()
        for tab in tabs:
            expect(tab.locator(".complete .answer")).to_have_text("Half of an answer.")


@pytest.mark.parametrize("setting", ["", "delete Navigator.prototype.locks"], ids=["secure", "plain"])
def test_a_closed_tabs_place_passes_over_a_stopped_question_to_the_next(browser, front, setting):
    front.play("Half of an", rest := threading.Event(), " answer.", complete())
    with browser.new_context() as context:
        context.add_init_script(setting or ";")
        *answering, stopped, waiting = [context.new_page() for _ in range(7)]
        for tab in context.pages:
            visit(tab, front)
        for tab in answering:
            expect(ask(tab, "First")).to_contain_text("Half of an")
        for tab in stopped, waiting:
            expect(ask(tab, "First")).to_contain_text("waiting for other tabs")
        stopped.keyboard.press("Escape")
        expect(stopped.locator("#turns")).not_to_contain_text("waiting for other tabs")
        answering[2].close()
        expect(waiting.locator("#turns")).to_contain_text("Half of an")
        rest.set()


@pytest.mark.parametrize("fault", ["open = null", "open = () => ({})"], ids=["none", "stalled"])
def test_a_page_with_no_locks_and_no_databases_is_answered(browser, front, fault):
    front.play("An answer.", complete())
    with browser.new_context() as context:
        context.add_init_script(f"delete Navigator.prototype.locks; indexedDB.{fault}")
        visit(tab := context.new_page(), front)
        expect(ask(tab, "First")).to_contain_text("An answer.")


def test_a_button_keeps_the_focus_when_its_row_changes(page, front):
    front.play("Half of an", threading.Event())
    visit(page, front)
    turn = ask(page, "First")
    expect(turn).to_contain_text("Half of an")
    page.route("**/hearthnet/queries", lambda route: route.fulfill(json=[]))
    page.keyboard.press("Escape")
    turn.locator(".again").focus()
    page.unroute("**/hearthnet/queries")
    expect(turn).to_contain_text(f"host {HOST.hex()[:8]}")
    expect(turn.locator(".again")).to_be_focused()
    turn.locator(".raw").press("Enter")
    expect(turn.get_by_text("Formatted")).to_be_focused()


def test_a_stopped_answer_is_not_shown_as_passed(page, front):
    front.play("Half of an", threading.Event())
    visit(page, front)
    turn = ask(page, "First")
    expect(turn).to_contain_text("Half of an")
    front.gateway.queries[0].trace.parts[0].audit = AuditState.PASSED
    page.keyboard.press("Escape")
    expect(turn).to_contain_text("passed")
    assert not turn.locator(".good").count()


def test_a_failed_question_leaves_the_box_once_regenerate_has_answered_it(page, front):
    front.play(LOST)
    visit(page, front)
    turn = ask(page, "First")
    expect(turn).to_have_class("failed")
    expect(page.locator("#prompt")).to_have_value("First")
    front.play("At last.", complete())
    page.click(".again")
    expect(turn).to_have_class("complete")
    expect(page.locator("#prompt")).to_have_value("")


def test_a_changed_key_brings_no_advice_about_headers(page, open_front):
    page.goto(open_front(api_key="secret").url)
    page.fill("#key", "secret")
    page.press("#key", "Enter")
    expect(page.locator("#state")).to_have_text("Ready")
    expect(ask(page, "First")).to_have_class("complete")
    page.evaluate("sessionStorage.setItem('key', 'the old one')")
    expect(page.locator("#unkept")).to_contain_text("key")
    assert "Bearer" not in page.inner_text("#unkept")


def test_a_turn_s_buttons_are_large_enough_for_a_finger(page, front):
    page.set_viewport_size({"width": 390, "height": 800})
    visit(page, front)
    expect(ask(page, "First")).to_have_class("complete")
    assert min(each.bounding_box()["height"] for each in page.locator("#turns button").all()) >= 40


def test_the_losses_that_are_shown_follow_the_network(page, front):
    lines = ["It can lose two."]
    page.route("**/status?details", lambda route: route.fulfill(json={"details": lines}))
    visit(page, front)
    page.click("#margins summary")
    expect(page.locator("#margin-lines")).to_have_text("It can lose two.")
    lines[0] = "It can lose none."
    expect(page.locator("#margin-lines")).to_have_text("It can lose none.")
    with frozen(page, front):
        expect(page.locator("#margin-lines")).to_be_empty()


def test_the_header_is_not_ready_while_tool_calls_are_refused(page, front):
    visit(page, front)
    status = json.load(front.send("/status")) | {"held_refusals": {MODEL: "Too few jurors."}}
    page.route("**/status", lambda route: route.fulfill(json=status))
    expect(page.locator("#state")).to_have_text("Plain answers only")
    expect(page.locator("#cause")).to_have_text("Too few jurors.")


def test_a_list_shows_each_number_as_written_and_whole(browser, front):
    front.play("1914. War\n1939. Another\n7. Seven", complete())
    with browser.new_context() as context:
        visit(tab := context.new_page(), front)
        expect(ask(tab, "When?")).to_contain_text("Seven")
        markers = tab.locator(".answer li").evaluate_all(
            """(items) => items.map((item) => [
                getComputedStyle(item).listStyleType,
                parseFloat(getComputedStyle(item, "::marker").width),
                item.getBoundingClientRect().left - item.closest(".answer").getBoundingClientRect().left,
            ])"""
        )
    assert all(0 < width <= room for _, width, room in markers), markers
    assert [text for text, _, _ in markers] == ['"1914. "', '"1939. "', '"7. "']


@pytest.mark.parametrize(
    ("text", "shown", "tables"),
    [
        *((each, each, 0) for each in ("x[0]*2*3", "π*r*r", "5%*a*b", "10 *2*3")),
        *((each, each, 0) for each in ("/home/*/cache/*.tmp", "n!*x*y", "COUNT(*) or COUNT(*)")),
        ("A *small* and **bold** (*one*).", "A small and bold (one).", 0),
        ("| Job |\n|---|\n| Count | ✗ |", "✗", 0),
        ("Define __init__ first.", "__init__", 0),
        (r"Open \\server\* now.", r"\\server\*", 0),
        ("| Job | Run |\n|---|---|\n| Count | `ls | wc -l` |", "ls | wc -l", 0),
        ("> | Job | Run |\r\n> |---|---|\r\n> | Count | `ls \\| wc -l` |", "ls | wc -l", 1),
    ],
)
def test_markdown_takes_no_character_out_of_a_name_path_or_command(browser, front, text, shown, tables):
    front.play(text, complete())
    with browser.new_context() as context:
        visit(tab := context.new_page(), front)
        expect(ask(tab, "How?")).to_contain_text(shown)
        expect(tab.locator(".answer table")).to_have_count(tables)


def test_a_long_reading_shows_its_time_and_what_its_host_claims(page, front):
    read = threading.Event()
    front.play(read, "Done.", complete())
    page.set_viewport_size({"width": 360, "height": 640})
    visit(page, front)
    facts = ask(page, "Read this").locator(".facts")
    expect(facts).to_have_text(re.compile(r"^asking a host: \d+ s$"))
    front.gateway.queries[0].claimed = Claim(75, 3280)
    expect(facts).to_have_text(
        re.compile(r"^reading the prompt: \d+ s; the host expects 75 s for 3,280 tokens$")
    )
    expect(facts.locator(".badge")).to_be_in_viewport(ratio=1)
    front.gateway.queries[0].claimed = Claim(1, 3280)
    expect(facts).to_contain_text("the host expected 1 s")
    read.set()
    expect(facts).to_contain_text("cache hit")


def test_an_attached_file_becomes_text_in_the_message(page, front):
    visit(page, front)
    page.fill("#prompt", "Why?")
    for name, data in ("a.pdf", pdf(says("Green"))), ("b.txt", "grønn".encode()):
        page.set_input_files("#file", {"name": name, "mimeType": "", "buffer": data})
        expect(page.locator("#prompt")).to_have_value(re.compile(f"^{name}"))
    for name, data, why in ("c.pdf", pdf(SCAN), "page 1 is a scan"), ("d.png", b"\x89PNG", "neither"):
        page.set_input_files("#file", {"name": name, "mimeType": "", "buffer": data})
        expect(page.locator("#notice")).to_contain_text(re.compile(f"{name} was not attached.*{why}"))
    expect(page.locator("#prompt")).to_have_value("b.txt\ngrønn\n\na.pdf\n[Page 1]\nGreen\n\nWhy?")


@pytest.mark.parametrize("size", [(360, 640), (320, 568), (640, 360)])
@pytest.mark.parametrize("question", ["Hello", "A longer question. " * 20], ids=["short", "long"])
def test_the_failure_is_in_view_on_a_phone_in_an_outage(page, front, size, question):
    page.set_viewport_size({"width": size[0], "height": size[1]})
    visit(page, front)
    front.gateway.cause = outage = replace(NO_LEASE, message=f"{NO_LEASE.message} {NO_PATH.message}")
    front.play(outage)
    expect(page.locator("#cause")).to_have_text(outage.message)
    warning = ask(page, question).locator(".warning")
    expect(warning).to_contain_text("This answer failed")
    expect(page.locator("#prompt")).to_have_value(question)
    page.wait_for_timeout(200)
    # What is at the start of its first line.
    first = "(p, _, r = p.getBoundingClientRect()) => document.elementFromPoint(r.x + 20, r.y + 8) === p"
    assert warning.evaluate(first)
