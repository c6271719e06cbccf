"""Which answers are drawn."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from hearthnet.audit.lottery import ALARM_SECONDS, Lottery, looks_like_junk
from hearthnet.lab.scripted import ScriptedLedger
from hearthnet.lab.world import World
from hearthnet.ledger.jury import NEWCOMER_MS
from hearthnet.ledger.records import Node, Parameters, Role, Standing, Verdict
from hearthnet.ledger.roster import Judged
from hearthnet.models.engine import Answer, Finish, Token
from hearthnet.models.standin import STANDIN, reference
from hearthnet.overlay.wire.transcript import Terms, Transcript
from tests.audit.support import question

REQUEST = question(1, max_tokens=100)
ANSWER = reference(STANDIN, REQUEST)


def host(number=0, member=True, verified_at=-NEWCOMER_MS, **fields):
    return Node(bytes([number]) * 32, number, Role.HOST, bytes(32), member, verified_at=verified_at, **fields)


def lottery(hosts=(), **parameters):
    roster = ScriptedLedger(STANDIN, hosts).roster
    roster.founded, roster.parameters = -NEWCOMER_MS, Parameters(**parameters)
    watchers = []
    ledger = SimpleNamespace(roster=roster, time=0, watch=watchers.append, watchers=watchers)
    return Lottery(World(1).machine("gateway"), ledger), ledger


def share_drawn(drawer, node, answer=ANSWER, cancelled=False):
    transcript = Transcript(Terms(node.id, bytes(32), REQUEST, STANDIN.digest), answer, bytes(64))
    return sum(drawer.draws(node, transcript, cancelled) for _ in range(2000)) / 2000


@pytest.mark.parametrize(
    ("node", "rate"),
    [(host(verified_at=0), 0.25), (host(member=False), 1 / 3), (host(), 0.025), (host(suspect=True), 0.25)],
)
def test_the_rate_follows_age_and_membership_unless_the_network_fixes_it(node, rate):
    assert share_drawn(lottery()[0], node) == pytest.approx(rate, rel=0.3)
    assert share_drawn(lottery(audit_rate=1.0)[0], node) == 1


def test_broken_off_and_wrongly_ended_answers_are_always_drawn_unless_the_user_left():
    drawer, _ = lottery(audit_rate=0.0)
    broken = replace(ANSWER, tokens=ANSWER.tokens[:10], finish=None)
    assert share_drawn(drawer, host(), broken) == 1
    assert share_drawn(drawer, host(), replace(broken, finish=Finish.LENGTH)) == 1
    assert share_drawn(drawer, host(), broken, cancelled=True) == 0


@pytest.mark.parametrize(
    ("text", "junk"),
    [
        (b"buy now! " * 100, True),
        (bytes(range(256)), True),
        (b"".join(token.text for token in ANSWER.tokens), False),
        ("".join(chr(0x4E00 + index * 37 % 997) for index in range(2000)).encode(), False),
        (b"Yes.", False),
    ],
    ids=["loop", "bytes", "prose", "cut characters", "short"],
)
def test_junk_is_told_from_text(text, junk):
    tokens = tuple(Token(0, text[start : start + 4]) for start in range(0, len(text), 4))
    assert looks_like_junk(Answer(tokens, 0, 1, Finish.LENGTH)) is junk


@pytest.mark.parametrize(("members", "rate"), [(True, 0.1), (False, 0.025)])
def test_a_wave_of_convicted_members_raises_every_rate_for_a_while(members, rate):
    dropped = [host(number, member=members) for number in range(1, 4)]
    drawer, ledger = lottery(dropped)
    ledger.watchers[0]([Judged(Verdict(1, node.id, Standing.DROPPED, 0, 0, "")) for node in dropped])
    assert drawer.rate(host()) == rate
    ledger.time = ALARM_SECONDS * 1000
    assert drawer.rate(host()) == 0.025
