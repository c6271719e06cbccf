"""What colluders could gain from a circle, short of passing a forgery: work, readers and jurors' time."""

from collections import Counter
from statistics import fmean

import pytest
from msgspec.structs import replace

from hearthnet.audit.escalation import PANEL_MAJORITY, Result
from hearthnet.ledger.thresholds import HELD_LEAD
from hearthnet.models.engine import Grade
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from tests.audit.support import Town, question
from tests.audit.test_agents import CONVERSATION, overhear, step
from tests.audit.test_circles import agent
from tests.audit.test_readers import rule, settle
from tests.gateway.rig import completed, tool_request

MODELS = (STANDIN, *(replace(STANDIN, name=f"model-{number}") for number in range(3)))


def test_no_host_draws_twice_its_share_of_a_models_calls():
    town = Town(hosts=48, jury_size=7, profile="mid", models=MODELS, audit_rate=0.0)
    calls, roster = [], town.gateway.ledger.roster
    for number in range(80):
        calls.append(town.ask(tool_request(f"Task {number}", number)))
        town.world.run(0.1)
    written = Counter(completed(town, each).hosts[0] for each in calls)
    shares = [written[each.id] for each in roster.hosts() if each.model == STANDIN.name]
    assert max(shares) < 2 * fmean(shares)


@pytest.mark.parametrize("lie", [Grade.FAIL, Grade.DOUBT])
def test_a_member_that_lies_at_every_step_has_no_juror_read_the_conversation_twice(lie):
    town = Town(hosts=30, jury_size=15, profile="mid", audit_rate=0.0)
    steps, heard = agent(town, 600), overhear(town)
    next(steps)
    rule(town, [heard[0][0]], lie)
    for _ in range(12):
        next(steps)
    town.world.run(10)
    readers = HELD_LEAD + 2 + PANEL_MAJORITY
    assert len(dict(heard)) <= readers
    assert town.total("model_audit_seconds") < readers * town.total("model_prefill_seconds")


def test_a_forger_is_convicted_though_its_friends_hear_all_of_a_conversations_fails_first():
    town = Town(hosts=30, jury_size=15, epoch_seconds=30, audit_rate=0.0)
    cheat, heard = town.honest[0], overhear(town)

    def check(number, model=STANDIN):
        result = settle(town, town.signed_answer(cheat, step(number), model), placement=CONVERSATION)
        town.world.run(2)
        return result

    check(0)
    rule(town, [heard[0][0]], Grade.DOUBT)
    check(1)
    rule(town, [juror for juror, hearing in heard if not hearing.held], Grade.PASS)
    assert check(2, STANDIN_SMALL) is Result.FAILED
    assert town.load(70, lambda: town.is_out(cheat), rate=1)


def test_jurors_keep_nothing_of_a_first_turn_without_tools_and_are_drawn_anew():
    town = Town(hosts=20, audit_rate=0.0)
    heard = overhear(town)
    for number in range(3):
        settle(town, town.signed_answer(town.honest[0], question(number)), placement=CONVERSATION)
    assert len(dict(heard)) > HELD_LEAD + 2 and not any(hearing.placement.salt for _, hearing in heard)


def test_liars_whom_a_lot_once_gave_to_one_model_get_no_honest_host_put_out():
    """Nine of sixty collude. The same seed gives the same first lists, so they can be put in the first."""
    size = {"hosts": 60, "jury_size": 11, "models": MODELS, "audit_rate": 1.0}
    first = Town(**size)
    pool = first.gateway.ledger.roster.epoch.jurors[STANDIN.name]
    liars = [host for host in first.hosts if first.node(host).number in pool][:9]
    town = Town(*["frame" * (host in liars) for host in first.hosts], **size)
    town.load(20)
    assert town.cheats == liars and not any(map(town.is_out, town.honest))
