"""The quick version of `hearthnet lab run ledger`."""

import logging
from collections import Counter

import pytest

from hearthnet.cli.main import main
from hearthnet.lab import catalog
from hearthnet.lab.checks import judge
from hearthnet.lab.history import History
from hearthnet.lab.ledgersim import life
from hearthnet.lab.ledgersim.mutants import MUTANTS
from hearthnet.lab.ledgersim.storm import Lopsided

# These can take hundreds of seeds to show, so `hearthnet lab run ledger --mutant all` looks for them.
# test_rare_mutants.py and test_replication.py in tests/ledger run each on the schedule that it needs.
RARE = (
    "simple-majority",
    "roll-of-bare-quorum",
    "roll-without-catching-up",
    "recovery-never-lapses",
    "withdraw-the-heard",
)


def judged(story, seed, **options):
    return judge(History([catalog.play(story, seed, **options)]))


def events_of(story, seeds, **options):
    """What happened in these runs, of which none may break a promise."""
    events = Counter()
    for seed in seeds:
        results = judged(f"ledger-{story}", seed, **options)
        assert [each.examples for each in results.values() if each.violations] == [], f"seed {seed}"
        events.update(results["referee"].figures)
    return events


def test_no_schedule_forks_loses_a_verdict_or_leaves_a_stale_lease():
    events = events_of("storm", range(72))
    assert all(events[name] > 10 for name in ("verdicts", "hand-overs", "twins", "old disks"))


@pytest.mark.parametrize("seed", [3, 5])
def test_a_follower_whose_entries_are_all_twins_that_die_is_served_by_one_that_stays(monkeypatch, seed):
    monkeypatch.setattr(Lopsided, "entries_of", lambda story, _: story.relays[-3:])
    story = Lopsided(seed)
    story.rage()
    story.followers[0].crash()
    story.end()
    assert not any(twin.ledger for twin in story.relays[-3:])
    assert story.calm() and story.referee.verdicts
    assert [bool(entry.ledger) for entry in story.followers[0].entries] == [True, False, False]


@pytest.mark.parametrize("story", [name for name in catalog.LEDGER if name not in ("storm", "life", "hosts")])
def test_no_story_forks_the_ledger_or_hands_it_over(story):
    assert events_of(story, range(8))["verdicts"]


def test_twins_and_lost_disks_fork_nothing_when_every_block_goes_in_pieces():
    events = events_of("coded-storm", range(100, 136))
    assert all(events[name] > 5 for name in ("verdicts", "hand-overs", "twins", "old disks"))


@pytest.mark.parametrize("story", ["lopsided", "restores", "ruins", "recovery", "partings", "absence"])
def test_restarts_and_recoveries_hold_when_every_block_goes_in_pieces(story):
    assert events_of(story, range(100, 104), coded=True)["verdicts"]


def test_a_campaign_plays_every_story():
    assert set(map(catalog.ledger_story, range(100))) == {f"ledger-{name}" for name in catalog.LEDGER}


def test_weeks_of_nights_guests_and_quitting_founders_hand_colluders_nothing():
    events = events_of("life", range(75, 100))
    assert sum(name.startswith("scenes of") for name in events) == 9 and events["juries held by colluders"]


def test_a_short_month_drops_every_cheat_and_no_one_else():
    events = life.month(seed=1, hosts=14, days=3)[0].figures
    assert events["dropped"] == events["cheats dropped"] == 3


@pytest.mark.parametrize("story", ["ledger-storm", "ledger-recovery"])
def test_a_seed_replays_exactly(caplog, story):
    def traced():
        caplog.clear()
        return catalog.play(story, 5), caplog.messages

    caplog.set_level(logging.DEBUG, "hearthnet.lab")
    assert traced() == traced() and len(caplog.messages) > 100


@pytest.mark.parametrize("mutant", [name for name in MUTANTS if name not in RARE])
def test_a_broken_safety_rule_is_noticed(mutant):
    seeds = range(300 if MUTANTS[mutant].story == "hosts" else 2000)
    with MUTANTS[mutant].apply():
        runs = (judged(catalog.ledger_story(seed, mutant), seed) for seed in seeds)
        assert any(each.violations for results in runs for each in results.values())


def test_the_checks_of_scenarios_judge_a_story_too():
    runs = [judged("ledger-storm", seed) for seed in range(4)]  # One storm in four has no verdict.
    assert any(each["one_order"].cases for each in runs) and all(each["one_committee"].cases for each in runs)


@pytest.fixture
def command(caplog):
    caplog.set_level(logging.WARNING, "hearthnet")  # So that the level which the command sets is undone.
    return lambda *words: main(["lab", "run", *words])


@pytest.mark.real
def test_the_command_names_the_seed_that_shows_a_mutant_and_fails_if_none_does(command, capsys):
    assert command("ledger", "--mutant", "notarize-twice", "--runs", "20") == 0
    assert "double vote" in capsys.readouterr().out
    assert command("ledger-hosts", "--mutant", "notarize-twice") == 1


@pytest.mark.parametrize(("option", "error"), [("hosts=2", ">= 5"), ("size=9", "options are: hosts, swing")])
def test_a_story_refuses_an_option_that_it_cannot_take(command, capsys, option, error):
    assert command("days", "--with", option)
    assert error in capsys.readouterr().err


@pytest.mark.parametrize("story", catalog.STORIES)
def test_the_command_knows_the_options_of_every_story(command, capsys, story):
    assert command(story, "--with", "no_such=1")
    assert "its options are" in capsys.readouterr().err
