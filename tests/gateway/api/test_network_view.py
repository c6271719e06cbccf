"""The side panel of the gateway's page shows only what is known, and all of that."""

import pytest
from playwright.sync_api import expect

from hearthnet.gateway.refusals import NO_LEASE
from hearthnet.ledger.records import UNSEATED, UNSEATED_REPUTATION, Standing, Verdict
from hearthnet.ledger.roster import Rekeyed
from hearthnet.node.condition import Cause, Problem
from tests.gateway.api.front import HOST

pytestmark = pytest.mark.real

expect.set_options(timeout=30_000)


@pytest.fixture
def page(browser):
    with browser.new_page() as page:
        yield page


def test_every_verdict_can_be_reached_once_and_in_order(page, front):
    for seq in range(1, 121):
        front.gateway.ledger.judge(Verdict(seq, HOST, Standing.VERIFIED, 1000, seq, f"Number {seq}"))
    page.goto(front.url)
    for shown in (50, 100):
        expect(page.locator("#verdicts li")).to_have_count(shown)
        page.click("#older")
    expect(page.locator("#verdicts .reason")).to_have_text([f"Number {seq}" for seq in range(120, 0, -1)])
    expect(page.locator("#older")).to_be_hidden()


def test_a_page_that_stays_open_keeps_only_the_newest_verdicts_at_hand(page, front):
    def judge():
        for seq in range(1, 511):
            front.gateway.ledger.judge(Verdict(seq, HOST, Standing.VERIFIED, 1000, seq, f"Number {seq}"))

    page.goto(front.url)
    expect(page.locator("#verdicts")).to_have_attribute("data-empty", "None yet.")
    expect(page.locator("#standings")).to_have_text("1 verified")
    front.soon(judge)
    reasons = page.locator("#verdicts .reason")
    expect(reasons.first).to_have_text("Number 510")
    expect(reasons).to_have_count(500)
    page.click("#older")
    expect(reasons).to_have_text([f"Number {seq}" for seq in range(510, 0, -1)])


def test_a_problem_is_shown_as_text_with_its_remedy_until_it_passes(page, front):
    command = "hearthnet status --network --dir '/home/<i>me'"
    front.gateway.problems = [Problem(Cause.NEAR_HALT, "One <b>loss</b>.", "Look:", command, since=1)]
    page.goto(front.url)
    expect(page.locator("#problems")).to_contain_text("One <b>loss</b>.Since ")
    expect(page.locator("#problems :is(p, code)")).to_have_text(["Look:", command])
    front.gateway.problems = []
    expect(page.locator("#problems")).to_be_empty()


def test_a_host_is_called_verified_only_while_it_is_known_to_be_there(page, front):
    ledger = front.gateway.ledger
    page.goto(front.url)
    expect(page.locator("#standings")).to_have_text("1 verified")
    front.soon(lambda: ledger.roster.apply([Rekeyed(ledger.roster.nodes[HOST].number, b"")]))
    expect(page.locator("#hosts .badge")).to_have_text("away")
    ledger.leased = lambda: False
    expect(page.locator("#standings")).to_have_text("1 unknown")
    expect(page.locator("#as-of")).to_contain_text("present state is unknown")


def test_the_losses_that_the_network_survives_are_fetched_anew_and_shown_as_text(page, front):
    lines = []
    page.route(
        lambda url: url.endswith("/status?details"), lambda route: route.fulfill(json={"details": lines})
    )
    page.goto(front.url)
    for line in ("Answers go on with any 1 person off.", "Answers <b>can stop</b> if one person is off."):
        lines[:] = [line]
        page.click("#margins summary")
        expect(page.locator("#margin-lines p")).to_have_text([line])
        page.click("#margins summary")
        expect(page.locator("#margin-lines")).to_be_empty()


def test_a_lowered_reputation_is_not_green(page, front):
    front.gateway.ledger.judge(Verdict(1, HOST, Standing.VERIFIED, UNSEATED_REPUTATION, 1, UNSEATED))
    page.goto(front.url)
    for badge in ("#verdicts .badge", "#hosts .badge"):
        expect(page.locator(badge)).to_have_text("off juries")
        expect(page.locator(badge)).to_have_class("badge wary")


def test_send_stays_in_view_on_a_phone_in_an_outage(page, front):
    page.set_viewport_size({"width": 360, "height": 640})
    front.gateway.problems = [Problem(Cause.HALTED, NO_LEASE.message)]
    page.goto(front.url)
    expect(page.locator("#cause")).to_have_text(NO_LEASE.message)
    page.evaluate("scrollTo(0, 0)")
    expect(page.locator("#send")).to_be_in_viewport(ratio=1)
