"""What `assess` may and may not conclude, in states that a running network takes minutes to reach."""

import asyncio
import random
from types import SimpleNamespace
from unittest.mock import MagicMock, Mock

import pytest
from msgspec.structs import replace

from hearthnet.host import service as host_service
from hearthnet.lab.launch.nodes import GENESIS, write_folder
from hearthnet.lab.launch.plan import Plan
from hearthnet.lab.world import World
from hearthnet.ledger.follow import checkpoints, marks
from hearthnet.ledger.follow.follower import Follower
from hearthnet.ledger.records import Standing, Verdict
from hearthnet.ledger.roster import Amended, Averaged, Departed, Judged, Listed, Rekeyed, Restricted, Roster
from hearthnet.ledger.state.book import genesis_image
from hearthnet.ledger.state.transactions import AddModel
from hearthnet.net.link import OTHER_VERSION
from hearthnet.node import service
from hearthnet.node.condition import Cause, Contact, Problem, assess
from hearthnet.node.files import write_json
from hearthnet.node.folder import Folder
from hearthnet.node.listed import ListedService
from hearthnet.node.page import render
from hearthnet.node.verdicts import OwnVerdicts
from hearthnet.node.visit import Visit
from tests.ledger.book_rig import Rig

PLAN = Plan(seed="condition", sizes={"relay": 5, "host": 12, "gateway": 1}, first_port=2000)
LINKED = Contact(linked=True)


@pytest.fixture
def folders(tmp_path):
    write_json(tmp_path / GENESIS, PLAN.genesis())
    places = {place.role: place for place in PLAN.places()}
    for place in places.values():
        write_folder(tmp_path, PLAN, place)
    return {role: Folder(tmp_path / place.name) for role, place in places.items()}


@pytest.fixture
def ledger(folders):
    genesis = folders["host"].genesis
    roster = Roster(genesis, genesis_image(genesis))
    roster.apply([Averaged(12, 5), *(Rekeyed(number, b"key") for number in list(roster.numbered))])
    return SimpleNamespace(
        roster=roster,
        height=9,
        time=5000,
        leaping=False,
        forked_at=lambda: None,
        leased=lambda: True,
        watch=lambda _: None,
    )


def causes(*arguments, **more):
    return [problem.cause for problem in assess(*arguments, **more)]


def keep_hosts(roster, count):
    roster.apply([Rekeyed(host.number, b"") for host in roster.hosts()[count:]])


@pytest.mark.real
def test_a_dropped_host_that_is_unlisted_finds_its_reason_among_all_the_verdicts(folders, ledger):
    host, other = folders["host"], bytes(32)
    history = [Verdict(seq, other, Standing.VERIFIED, 1000, seq, "Verified.") for seq in range(1, 8)]
    history[4] = Verdict(5, host.key.id, Standing.DROPPED, 0, 7000, "Dropped: it cheated.")
    ledger.roster.apply([*map(Judged, history), Departed(ledger.roster.nodes[host.key.id].number)])
    ledger.verdicts = lambda after, done: done(history[after : after + 2])
    own = OwnVerdicts(ledger, host.key.id)
    asyncio.run(own.fetch())
    waiting = Problem(Cause.WAITING, "Asking to be listed.")
    (problem,) = assess(host, ledger, LINKED, verdict=own.decisive, own=[waiting])
    assert (problem.cause, problem.text, problem.since) == (Cause.DROPPED, "Dropped: it cheated.", 7)


@pytest.mark.parametrize("proven", [False, True])
def test_a_host_is_told_of_no_ban_that_a_recovery_may_have_given_up(folders, ledger, proven):
    host, follower = folders["host"], Mock(Follower, foreign=False, is_proven=proven, leased=lambda: False)
    follower.roster = ledger.roster
    ledger.roster.apply([Judged(Verdict(1, host.key.id, Standing.DROPPED, 0, 7000, "Dropped: it cheated."))])
    assert (Cause.DROPPED in causes(host, follower, Contact(False))) == proven


@pytest.mark.parametrize("role", ["relay", "host", "gateway"])
def test_a_ledger_that_has_yet_to_begin_is_not_said_to_need_a_recovery(folders, ledger, role):
    ledger.leased = lambda: False
    for ledger.height, halted in (0, False), (1, True):
        told = " ".join(assess(folders[role], ledger, LINKED)[0].lines())
        assert ("has halted" in told, "hearthnet recover" in told) == (halted, halted)


@pytest.mark.parametrize("kept", ["floor", "checkpoint"])
def test_a_relay_that_has_lost_its_blocks_does_not_take_the_ledger_for_new(folders, ledger, kept):
    relay, ledger.height, ledger.leased = folders["relay"], 0, lambda: False
    head = replace(checkpoints.read(relay.genesis, b"")[0], height=27)
    if kept == "floor":
        relay.mark_path.write_bytes(marks.pack(marks.Mark(block=marks.Reached(head, bytes(32), 0))))
    else:
        relay.checkpoint_path.write_bytes(checkpoints.pack(head, ledger.roster))
    problem = assess(relay, ledger, LINKED)[0]
    assert "has halted" in problem.text and "hearthnet recover" in problem.remedy and not problem.since


def test_an_unlisted_founder_is_told_that_it_is_expelled_and_never_that_it_is_uninvited(folders, ledger):
    relay, roster = folders["relay"], ledger.roster
    roster.apply([Departed(roster.nodes[relay.key.id].number)])
    assert causes(relay, ledger, LINKED) == []
    roster.apply([Amended(replace(roster.founders.amendments, expelled=(relay.operator.id,)))])
    assert causes(relay, ledger, LINKED) == [Cause.DROPPED]


@pytest.mark.parametrize(("present", "more"), [(0, "invite 4 more"), (2, "invite 2 more"), (4, "")])
def test_the_vote_that_is_offered_would_reopen_the_network(folders, ledger, present, more):
    keep_hosts(ledger.roster, present)
    (problem,) = assess(folders["relay"], ledger, LINKED)
    assert more in problem.remedy and ("invite" in problem.remedy) == bool(more)
    size = int(problem.command.removeprefix("hearthnet network shrink --hosts ").split()[0])
    ledger.roster.apply([Averaged(size, 5)])
    assert size > 0 and not ledger.roster.closed


def test_without_a_lease_only_the_links_are_spoken_of_whatever_the_roster_says(folders, ledger):
    draw, ledger.leased = random.Random(1), lambda: False
    for present in range(12, -1, -1):
        keep_hosts(ledger.roster, present)
        for folder in folders.values():
            linked, spare = draw.random() < 0.5, draw.choice([None, -1, 0, 5])
            assert causes(folder, ledger, Contact(linked), spare) == [
                Cause.HALTED if linked else Cause.CUT_OFF
            ]
            assert causes(folder, ledger, Contact(linked, waited=1), spare) == [Cause.CATCHING_UP]


def test_a_node_that_is_cut_off_does_not_blame_the_network_while_its_lease_lasts(folders, ledger):
    keep_hosts(ledger.roster, 3)
    for folder in folders.values():
        assert causes(folder, ledger, Contact(linked=False), spare_seats=-2) == [Cause.CUT_OFF]


class Linked(ListedService):
    all_well = "Well."
    waiting = stop = None

    def links(self):
        return True, ""


def linked(folder, ledger, ready):
    program = SimpleNamespace(ledger=ledger, ready=ready, runtime=World(1).machine("10.0.0.1"))
    return Linked(folder, program, holds=bool, presence=None)


@pytest.mark.parametrize(
    ("how", "cause"), [("pause", Cause.CATCHING_UP), ("sleep", Cause.CATCHING_UP), ("resume", Cause.HALTED)]
)
def test_time_that_a_node_spent_paused_is_no_sign_of_a_halt(folders, ledger, how, cause):
    ledger.spare_seats = lambda: 1
    node = linked(folders["host"], ledger, ready=True)
    machine = node.program.runtime
    machine.call_later(10, lambda: None)  # As its follower has, to ask for the next block.
    assert not node.problems()
    getattr(machine, how)()
    machine.world.run(60)
    machine.resume()
    ledger.leased = lambda: False
    assert [problem.cause for problem in node.problems()] == [cause]


@pytest.mark.parametrize("ready", [True, False])
def test_a_warning_in_the_log_says_whether_the_node_does_its_part(folders, ledger, caplog, ready):
    ledger.spare_seats = lambda: 0
    node = linked(folders["host"], ledger, ready)
    node.waiting, node._logged = lambda: "Waiting.", set()
    with caplog.at_level("INFO", service.log.name):
        node.report()
    assert "one loss from halting" in caplog.text
    assert ("Well." in caplog.text) == ready


def test_problems_come_worst_first(folders, ledger):
    keep_hosts(ledger.roster, 3)
    own = [Problem(Cause.CANNOT_JUDGE, ""), Problem(Cause.WAITING, ""), Problem(Cause.COPIED, "")]
    found = causes(folders["host"], ledger, LINKED, spare_seats=0, own=own)
    assert found == [Cause.COPIED, Cause.CLOSED, Cause.CANNOT_JUDGE, Cause.NEAR_HALT]


def test_a_node_with_another_operator_key_than_the_ledger_s_says_so(folders, ledger):
    host = folders["host"]
    host.operator = folders["relay"].operator
    (problem,) = assess(host, ledger, LINKED, own=[Problem(Cause.WAITING, "Linking to its doors.")])
    assert "wrong operator key" in problem.text and "--operator" in problem.command


def test_a_relay_that_gets_blocks_and_is_not_listed_names_its_invitation(folders, ledger):
    relay, ledger.leased = folders["relay"], lambda: False
    relay.key = folders["gateway"].key
    (problem,) = assess(relay, ledger, Contact(linked=True, waited=1))
    assert "quota" in problem.text and problem.command.endswith(relay.key.id.hex())


@pytest.mark.parametrize("invitation", [b"", b"one that it has used"])
@pytest.mark.parametrize("leased", [False, True])
def test_a_member_s_relay_that_returns_late_is_not_sent_for_an_invitation(
    folders, ledger, leased, invitation
):
    relay, ledger.leased, ledger.spare_seats = folders["relay"], lambda: leased, lambda: 1
    relay.key, relay.invitation = folders["gateway"].key, invitation
    node = linked(relay, ledger, ready=False)
    node.waiting = lambda: "Asking to be listed."
    assert "network invite" in render(node, "").text
    node.known_member = lambda: True
    assert "invit" not in render(node, "").text


def test_a_host_that_a_restricted_network_does_not_list_is_not_told_to_wait_for_a_place(folders, ledger):
    host, own = folders["host"], [Problem(Cause.WAITING, "It can wait for a place.")]
    host.key = folders["gateway"].key
    host.write_invitation(b"a link that another has used")
    assert assess(host, ledger, LINKED, own=own) == own
    ledger.roster.apply([Restricted(True)])
    (problem,) = assess(host, ledger, LINKED, own=own)
    assert "been used" in problem.text and problem.command.endswith(host.key.id.hex())


def test_a_node_whose_relays_run_another_release_is_not_sent_to_its_connection(folders, ledger):
    (problem,) = assess(folders["relay"], ledger, Contact(False, OTHER_VERSION))
    assert "release" in problem.text and "connection" not in problem.text + problem.remedy


def test_a_relay_that_is_fetching_a_snapshot_tells_of_no_halt(folders, ledger):
    ledger.leased, ledger.leaping = lambda: False, True
    node = linked(folders["relay"], ledger, ready=False)
    node.waiting = lambda: "Waiting."
    node.problems()
    node.program.runtime.world.run(60)
    assert [problem.cause for problem in node.problems()] == [Cause.CATCHING_UP]
    node.program.runtime.world.run(60)
    ledger.leaping = False
    assert [problem.cause for problem in node.problems()] == [Cause.HALTED]


def test_a_command_that_is_fetching_a_snapshot_tells_of_no_halt(folders, ledger):
    ledger.leased, ledger.leaping = lambda: False, True
    visitor = SimpleNamespace(
        ledger=ledger, linked=True, some_relays=lambda: True, _relay_links=SimpleNamespace(trouble="")
    )
    assert causes(folders["host"], ledger, Visit.contact(visitor)) == [Cause.CATCHING_UP]


@pytest.mark.parametrize(("epoch_seconds", "minutes"), [(20, 4), (300, 20)])
def test_a_change_of_model_is_said_to_take_as_long_as_it_does(folders, ledger, epoch_seconds, minutes):
    rig = Rig(epoch_seconds=epoch_seconds)
    rig.decree(AddModel(replace(rig.roster.models[rig.node("h0").model], name="other")))
    rig.block(rig.joining("h0", model="other"))
    began = rig.time
    while rig.node("h0").moving:
        rig.next_epoch()
    assert minutes - 1 < (rig.time - began) / 60_000 <= minutes + 0.5
    host, roster = folders["host"], ledger.roster
    host.config = replace(host.config, model=next(iter(roster.models)))
    roster.parameters = rig.roster.parameters
    roster.apply([Listed(replace(roster.nodes[host.key.id], model="earlier"))])
    assert f" {minutes} minutes" in assess(host, ledger, LINKED)[0].remedy


def test_no_vote_is_advised_that_has_carried_and_can_do_no_more(folders, ledger):
    keep_hosts(ledger.roster, 1)
    ledger.roster.apply([Averaged(1, 5, ledger.roster.parameters.min_jurors)])
    (problem,) = assess(folders["relay"], ledger, LINKED)
    assert "shrink" not in problem.command and "invite" in problem.remedy


def test_a_host_saves_its_totals_as_it_begins_to_rest(monkeypatch):
    monkeypatch.setattr(host_service, "reason_to_rest", lambda *_: "It has used its data for today.")
    host = MagicMock()
    host.folder.paused = False
    host._rests.follow.side_effect = InterruptedError
    with pytest.raises(InterruptedError):
        host_service.HostService._look(host)
    assert host._totals.save.called


def test_a_paused_host_that_is_expelled_is_offered_no_way_back(folders, ledger):
    host, roster = linked(folders["host"], ledger, ready=True), ledger.roster
    ledger.spare_seats = lambda: 1
    host.own_problems = lambda: [Problem(Cause.RESTING, "Paused.", "To serve again:", "hearthnet resume")]
    assert render(host, "resume").text.count("resume") == 2
    roster.apply([Amended(replace(roster.founders.amendments, expelled=(host.folder.operator.id,)))])
    roster.apply([Listed(replace(roster.nodes[host.id], standing=Standing.DROPPED))])
    text = render(host, "resume").text
    assert "That is for good" in text and "resume" not in text


def test_a_relay_says_whether_it_has_a_seat(folders, ledger):
    relay = linked(folders["relay"], ledger, ready=True)
    ledger.spare_seats = lambda: 1
    relay.id = ledger.roster.epoch.committee[0].id
    assert "this relay has one" in " ".join(relay.details())
    relay.id = bytes(32)
    assert "this relay has none" in " ".join(relay.details())


def test_a_founders_own_relay_is_told_if_its_tree_has_no_room_for_its_return(folders, ledger):
    folder, roster = folders["relay"], ledger.roster
    roster.parameters = replace(roster.parameters, founder_quota=0)
    own = roster.nodes[folder.key.id]
    guests = (replace(own, id=bytes([n]) * 32, number=100 + n) for n in range(20))
    roster.apply([Departed(own.number), *map(Listed, guests)])
    remedy = f"hearthnet network exempt {own.tree.hex()}"
    assert remedy in [problem.command for problem in assess(folder, ledger, LINKED)]
