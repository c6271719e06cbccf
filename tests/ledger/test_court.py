import pytest
from msgspec.structs import replace

from hearthnet.ledger.jury import NEWCOMER_MS, audit_rate, jury
from hearthnet.ledger.records import Standing
from hearthnet.ledger.roster import Watched, serving
from hearthnet.ledger.state import draft
from hearthnet.ledger.state.ageing import lead_by_record
from hearthnet.ledger.state.gates import may_offer
from hearthnet.ledger.state.transactions import Dispute, Leave, Opinion, Privacy, decode_transaction
from tests.ledger.book_rig import Rig, key, names


@pytest.fixture
def rig():
    return Rig(hosts=70)


def watches(plan):
    return [change for change in plan.changes if isinstance(change, Watched)]


def test_27_of_45_convict_and_no_number_of_passes_outweighs_them(rig):
    jurors = rig.jurors("h0")
    assert len(jurors) == 45 and "h0" not in jurors
    rig.block(*rig.findings("h0", Opinion.PASS, jurors, case=b"p" * 32))
    rig.block(*rig.findings("h0", Opinion.FAIL, jurors[:26]))
    assert serving(rig.node("h0"))
    rig.block(*rig.findings("h0", Opinion.FAIL, jurors[26:27]))
    verdict = rig.verdicts[-1]
    assert (verdict.host, verdict.standing, verdict.reputation) == (key("h0").id, Standing.DROPPED, 0)
    assert "27 of its 45 jurors" in verdict.reason


def test_outsiders_repeats_and_other_epochs_do_not_add_up(rig):
    jurors = rig.jurors("h0")
    outsiders = [name for name in rig.present if name not in jurors]
    rig.block(*rig.findings("h0", Opinion.FAIL, outsiders + jurors[:26] * 2))
    rig.block(*rig.findings("h0", Opinion.FAIL, jurors[:26], case=b"d" * 32))
    rig.next_epoch()
    rig.block(*rig.findings("h0", Opinion.FAIL, rig.jurors("h0")[:26]))
    assert not rig.verdicts


def test_a_closed_epoch_is_not_judged(rig):
    fails = rig.findings("h0", Opinion.FAIL, rig.jurors("h0"))
    rig.next_epoch(2)
    assert rig.book.priority(fails[0]) is not None
    rig.next_epoch()
    assert not rig.block(*fails).used


def test_leaving_escapes_no_verdict_and_a_dropped_host_stays_dropped(rig):
    fails = rig.findings("h0", Opinion.FAIL, rig.jurors("h0"))
    rig.block(rig.signed("h0", Leave(rig.time)))
    rig.present.remove("h0")
    rig.next_epoch(2)
    rig.block(*fails)
    assert rig.standing("h0") is Standing.DROPPED
    assert not rig.block(rig.joining("h0"), rig.renewal("h0")).used
    rig.next_epoch(3)
    assert not rig.listed("h0") and not rig.block(rig.joining("h0")).used


def test_absent_jurors_never_lower_the_bar_for_a_drop():
    rig = Rig()
    rig.leave("h6", "h7")
    assert len(rig.block(*rig.findings("h0", Opinion.FAIL, ["h1", "h2", "h3", "h4"])).used) == 4
    assert rig.jury("h0").bar == 5 and [each.standing for each in rig.verdicts] == [Standing.SUSPENDED]


def test_a_hosts_own_operator_does_not_judge_it():
    rig = Rig()
    rig.block(rig.joining("sibling", operator="operator of h3"))
    assert sorted(rig.jurors("sibling")) == [name for name in names("h", 8) if name != "h3"]


def test_a_host_cannot_lower_its_audit_rate_by_any_number_of_passes():
    rig = Rig(hosts=70, epoch_seconds=NEWCOMER_MS / 6000)
    rig.block(rig.joining("guest"), rig.joining("friend", invitation=rig.invitation("h1", "friend")))
    rig.present += ["guest", "friend"]
    rig.next_epoch()
    rig.rule("guest", Opinion.ADMIT)
    rig.rule("friend", Opinion.ADMIT)
    rig.next_epoch(2)
    rates = []
    for _ in range(7):
        assert not rig.rule("guest", Opinion.PASS).used
        rates.append([audit_rate(rig.roster, rig.node(name), rig.time) for name in ("h0", "friend", "guest")])
        rig.next_epoch()
    assert rates == [[0.25, 0.25, 1 / 3]] * 3 + [[0.025, 0.25, 1 / 3]] + [[0.025, 0.025, 1 / 3]] * 3


def test_vouchers_lose_their_seats_even_after_the_verdict(rig):
    voucher = rig.jurors("h0")[-1]
    rig.rule("h0", Opinion.FAIL)
    rig.block(*rig.findings("h0", Opinion.PASS, [voucher], case=b"d" * 32))
    assert rig.node(voucher).reputation == 600
    rig.block(*rig.findings("h0", Opinion.PASS, [voucher]))
    assert rig.node(voucher).reputation == 500 and serving(rig.node(voucher))
    assert all(voucher not in rig.jurors(host) for host in names("h", 70))


def test_a_framer_loses_its_seat_to_a_quorum_and_regains_it_after_an_hour(rig):
    framer, *others = rig.jurors("h0")

    def dispute(passers):
        findings = rig.findings("h0", Opinion.PASS, passers) + rig.findings("h0", Opinion.FAIL, [framer])
        return rig.signed("anyone", Dispute.of([decode_transaction(each) for each in findings]))

    rig.block(dispute(others[:26]))
    assert rig.node(framer).reputation == 600
    rig.block(dispute(others[:27]))
    assert rig.node(framer).reputation == 500 and framer not in rig.jurors("h0")
    rig.next_epoch(6)
    assert rig.node(framer).reputation == 500
    rig.next_epoch()
    assert rig.node(framer).reputation == 1000 and any(framer in rig.jurors(host) for host in others)


def test_four_of_seven_unseat_three_framers():
    rig = Rig()
    framers, others = rig.jurors("h0")[:3], rig.jurors("h0")[3:]
    rig.block(*rig.findings("h0", Opinion.FAIL, framers), *rig.findings("h0", Opinion.PASS, others))
    assert rig.jurors("h0") == others


def test_a_dispute_cannot_put_words_in_a_jurors_mouth(rig):
    passes = rig.findings("h0", Opinion.PASS, rig.jurors("h0"))
    dispute = Dispute.of([decode_transaction(each) for each in passes])
    turned = replace(dispute, sides=tuple(replace(side, opinion=Opinion.FAIL) for side in dispute.sides))
    assert not rig.block(rig.signed("anyone", turned)).used


def test_doubts_make_a_suspect_and_only_suspend_even_on_the_jurors_own_probes(rig):
    doubts = rig.findings("h0", Opinion.DOUBT, rig.jurors("h0"))
    assert watches(rig.block(*doubts[:4])) == [Watched(rig.node("h0").number, 0)]
    assert not rig.node("h0").suspect
    rig.block(*doubts)
    assert rig.node("h0").suspect and not rig.verdicts
    rig.next_epoch()
    assert rig.node("h0").suspect
    rig.next_epoch()
    assert not rig.node("h0").suspect
    jurors = rig.jurors("h0")
    rig.block(
        *rig.findings("h0", Opinion.FAIL, jurors[:26]), *rig.findings("h0", Opinion.PROBE_DOUBT, jurors)
    )
    assert [verdict.standing for verdict in rig.verdicts] == [Standing.SUSPENDED]


def test_a_conviction_binds_the_operator(rig):
    for name in ("sibling", "sleeper"):
        rig.block(rig.joining(name, operator="operator of h0"))
        rig.rule(name, Opinion.ADMIT)
    rig.present.append("sibling")
    rig.next_epoch(8)
    assert not rig.listed("sleeper")
    rig.rule("h0", Opinion.FAIL)
    invitation = rig.invitation("h1", "again")
    rig.block(rig.joining("sleeper", operator="operator of h0"))
    rig.block(rig.joining("again", operator="operator of h0", invitation=invitation))
    assert rig.standing("sibling") is rig.standing("again") is Standing.DROPPED and not rig.listed("sleeper")
    assert "operator" in rig.verdicts[-1].reason and not rig.rule("again", Opinion.ADMIT).used


def test_one_fail_sets_a_small_jury_probing_but_not_a_full_one(rig):
    for network, expected in ((rig, 0), (Rig(), 1)):
        plan = network.block(*network.findings("h0", Opinion.FAIL, network.jurors("h0")[:1]))
        assert len(watches(plan)) == expected and not network.node("h0").suspect


def test_one_juror_calls_one_watch_an_epoch(rig):
    complaints = [rig.findings(host, Opinion.SILENT, ["h0"])[0] for host in names("h", 70)]
    assert len(watches(rig.block(*complaints))) == 1
    assert not rig.block(*complaints, seconds=601).used


def test_silence_suspends_twice_as_long_each_time_and_only_a_new_challenge_ends_it():
    rig = Rig()
    rig.block(rig.joining("slow"))
    rig.present.append("slow")
    old = list(rig.rule("slow", Opinion.ADMIT).used)
    for term in (1, 2, 4):
        old += rig.rule("slow", Opinion.SILENT).used
        rig.next_epoch(term)
        assert rig.standing("slow") is Standing.SUSPENDED and not rig.rule("slow", Opinion.ADMIT).used
        rig.next_epoch()
        assert rig.standing("slow") is Standing.PENDING and not rig.block(*old).used
        rig.rule("slow", Opinion.ADMIT)
        assert serving(rig.node("slow")) and not rig.block(*old).used
    assert [each.seq for each in rig.verdicts] == list(range(1, 8))


def test_a_suspended_host_returns_behind_new_doors():
    rig = Rig(relays=40)
    before = rig.node("h0").doors
    rig.rule("h0", Opinion.SILENT)
    rig.next_epoch(2)
    assert len(set(rig.node("h0").doors) - set(before)) >= 3


def sit_out(rig, host):
    """Returns the epochs until the suspended host has passed a new challenge."""
    began = rig.roster.epoch.number
    while rig.standing(host) is Standing.SUSPENDED:
        rig.next_epoch()
    rig.rule(host, Opinion.ADMIT)
    return rig.roster.epoch.number - began


@pytest.mark.parametrize("opinion", [Opinion.BLUNDER, Opinion.PROBE_DOUBT])
def test_a_host_that_was_suspended_for_wrong_answers_returns_checked_for_as_long_as_its_term(opinion):
    rig, terms, checks = Rig(hosts=20), [], []
    for _ in range(3):
        rig.rule("h0", opinion)
        terms.append(sit_out(rig, "h0"))
        began = rig.roster.epoch.number
        while lead_by_record(rig.follower.nodes[key("h0").id]) == 2 and rig.roster.epoch.number < 40:
            rig.next_epoch()
        checks.append(rig.roster.epoch.number - began)
    assert terms == checks == [2, 3, 5] and serving(rig.node("h0"))


def test_a_host_cannot_sit_its_checks_out():
    rig = Rig(hosts=20)
    rig.rule("h0", Opinion.BLUNDER)
    sit_out(rig, "h0")
    rig.leave("h0")
    rig.next_epoch(8)
    assert not rig.listed("h0")
    rig.block(rig.joining("h0"))
    assert lead_by_record(rig.node("h0")) == 2


def test_silence_brings_no_checks_and_forestalls_none():
    rig = Rig(hosts=20)
    rig.rule("h0", Opinion.SILENT)
    assert not lead_by_record(rig.node("h0"))
    rig.block(*rig.findings("h0", Opinion.FAIL, rig.jurors("h0")[: rig.jury("h0").bar - 1]))
    assert rig.standing("h0") is Standing.SUSPENDED and lead_by_record(rig.node("h0")) == 2


def test_terms_go_on_doubling_past_a_week():
    rig = Rig(hosts=20)
    rig.book._tables.accounts[host] = replace(rig.book._tables.accounts[host := key("h0").id], suspensions=12)
    rig.rule("h0", Opinion.BLUNDER)
    assert f"about {10 << 12} min" in rig.verdicts[-1].reason


def test_short_epochs_leave_time_to_judge():
    rig = Rig(epoch_seconds=5)
    fails = rig.findings("h0", Opinion.FAIL, rig.jurors("h0"))
    rig.next_epoch(30)
    assert jury(rig.roster, 0, rig.node("h0")).jurors
    rig.block(*fails)
    assert rig.standing("h0") is Standing.DROPPED


def test_a_jury_is_drawn_once_for_all_runs_of_a_block(monkeypatch):
    rig, drawn = Rig(hosts=60), []
    findings = rig.findings("h0", Opinion.FAIL, rig.jurors("h0")[:20])
    monkeypatch.setattr(draft, "jury", lambda *arguments: drawn.append(None) or jury(*arguments))
    assert all(rig.book.priority(each) is not None for each in findings)
    assert len(rig.block(*findings).used) == 20 and len(drawn) == 1


@pytest.mark.parametrize("same_block", [False, True])
def test_a_juror_who_has_just_left_is_not_heard_on_a_jury_drawn_before(same_block):
    rig = Rig(hosts=60)
    juror = rig.jurors("h0")[0]
    (finding,), leave = rig.findings("h0", Opinion.FAIL, [juror]), rig.signed(juror, Leave(rig.time))
    assert rig.book.priority(finding) is not None
    assert rig.block(leave, *[finding] * same_block).used == (leave,)
    assert not rig.block(finding).used


@pytest.mark.parametrize(
    ("own_relays", "fails", "suspended"), [(True, 2, True), (True, 1, False), (False, 2, False)]
)
def test_where_five_people_run_everything_the_jurors_who_may_hear_an_answer_suspend(
    own_relays, fails, suspended
):
    rig, people = Rig(hosts=0), range(5)
    for n in people:
        operator, invitation = f"operator of r{n}" * own_relays, rig.invitation("r0", f"h{n}")
        rig.block(rig.joining(f"h{n}", operator=operator, invitation=invitation))
    rig.block(*rig.findings("h0", Opinion.FAIL, rig.jurors("h0")[:fails]))
    assert rig.standing("h0") is (Standing.SUSPENDED if suspended else Standing.VERIFIED)


def test_blunders_suspend_one_in_fifty_members_an_epoch_and_drop_no_one():
    rig, accused = Rig(hosts=110), ["guest", "visitor", "caller", *names("h", 4)]
    for guest in accused[:3]:
        rig.block(rig.joining(guest))
        rig.rule(guest, Opinion.ADMIT)
        rig.present.append(guest)

    def suspended():
        for host in accused:
            rig.block(*rig.findings(host, Opinion.BLUNDER, rig.jurors(host)))
        return [host for host in accused if not serving(rig.node(host))]

    assert suspended() == suspended() == ["guest", "visitor", "h0", "h1"]
    assert rig.node("h2").suspect
    rig.next_epoch()
    assert suspended() == accused
    assert all(rig.standing(host) is Standing.SUSPENDED for host in accused)
    assert all(verdict.discredits for verdict in rig.verdicts if verdict.standing is Standing.SUSPENDED)


def test_under_a_quorums_blunders_suspend_no_one(rig):
    jurors = rig.jurors("h0")
    rig.block(*rig.findings("h0", Opinion.BLUNDER, jurors[:26]), *rig.findings("h0", Opinion.DOUBT, jurors))
    assert serving(rig.node("h0"))
    rig.block(*rig.findings("h0", Opinion.BLUNDER, jurors[26:27]))
    assert rig.standing("h0") is Standing.SUSPENDED


@pytest.mark.parametrize("others", [0, 1])
def test_a_barred_founders_relay_may_make_a_secret_only_if_no_other_founder_can(others):
    rig = Rig()
    founders = sorted(rig.roster.founders.everyone)
    relay = rig.node("r0")
    for operator in [relay.operator, *(each for each in founders if each != relay.operator)][
        : -others or None
    ]:
        rig.book._tables.barred[operator] = 0
    assert rig.decree(Privacy(True, 0)).used
    assert may_offer(rig.roster, relay.id, bytes(32)) is not bool(others)
