"""What a club's gateway does while the side of its address is short, or gone."""

from pathlib import Path

import pytest

from hearthnet.gateway.core import Gateway
from hearthnet.gateway.sides_report import SidesReport
from hearthnet.lab.privacy.sides import Onlooker
from hearthnet.ledger.follow import checkpoints
from hearthnet.ledger.records import Parameters
from hearthnet.ledger.roster import Departed
from hearthnet.node.folder import Folder
from hearthnet.node.losses import Losses, losses
from hearthnet.overlay.client import paths
from tests.gateway.rig import completed, failed, request, tool_request
from tests.overlay.clubs import TwinNetwork, sleep, start_afresh

HOUR, DAY = 3600, 86_400


class Club:
    """Everyone runs a host, and the first few a relay. All who may read have read."""

    def __init__(self, people=6, relays=4, twins=0, epoch_seconds=600.0, **options):
        self.options, self.asked = options, 0
        self.network = network = TwinNetwork.having(twins)(
            1,
            relays,
            people,
            profile="mid",
            shared_operators=True,
            parameters=Parameters(audit_rate=0.0, epoch_seconds=epoch_seconds),
            build_gateway=lambda _: lambda *given: Gateway(*given, **self.options),
        )
        self.onlooker, self.world = Onlooker(network), network.world
        *_, (self.name, self.machine) = network.machines.items()

    def start(self):
        self.network.start()
        return self.serves()

    @property
    def entries(self):
        return self.network.gateway.client.entries

    def operator(self, node):
        return self.network.applications[node].operator

    def serves(self, calls=6):
        for _ in range(calls):
            self.asked += 1
            completed(self.network, self.network.ask(tool_request(f"Look at {self.asked}.", self.asked)))
        return self

    def refusal(self):
        return failed(self.network, self.network.ask(request()))

    def block(self, *relays):
        """They stay listed, and only the gateway can't reach them."""
        self.world.heal()
        self.world.partition([self.machine], [self.network.machines[relay] for relay in relays])
        self.world.run(30)
        return self

    def wait(self, seconds):
        """All sleep through most of it. The gateway then looks at its sides, as it does every ten minutes."""
        for machine in self.world.machines.values():
            machine.sleep()
        self.world.run(seconds)
        for machine in self.world.machines.values():
            machine.resume()
        self.network.gateway.note_query()
        self.world.run(40)
        self.entries._choose()
        self.world.run(5)
        return self

    def idle(self, *sleeps, awake=45):
        """No one asks anything, in those sleeps or after them, but the gateway's page is open."""
        for seconds in sleeps:
            sleep(self.world, seconds)
            self.network.gateway.ledger.use()
            self.world.run(awake)
        return self

    def send_away(self, hosts):
        """Until they are unlisted, if epochs are short."""
        for host in hosts:
            self.network.machines[host].crash()
        roster = self.network.gateway.ledger.roster
        if not self.world.run_until(lambda: roster.nodes.keys().isdisjoint(hosts), 400):
            pytest.fail("they must be unlisted")
        return self

    def bring_back(self, hosts):
        for host in hosts:
            self.network.restart(host)
        self.world.run(90)
        return self

    def status(self):
        report = SidesReport(Folder(Path("gateway")), self.network.gateway)
        return " ".join([*report.lines(), *(problem.text for problem in report.problems())])

    def crossings(self):
        (sightings,) = self.onlooker.gateways.values()
        return sightings.crossings


def test_a_replacement_rests_while_an_entry_is_silent_and_reads_again_when_it_returns():
    club = Club().start()
    before = club.entries.barred
    club.block(club.entries.kept[0]).wait(1).serves()
    assert club.entries.barred == before
    (replacement,) = club.wait(HOUR).serves().entries.plan.resting
    assert club.entries.barred == before | {replacement.operator}
    assert club.block().wait(1).entries.barred == before and club.entries.may_read(replacement)


def test_after_a_week_it_takes_that_entrys_place_which_reads_after_another():
    club = Club().start()
    silent, working = club.entries.kept
    (replacement,) = club.block(silent).wait(1).wait(HOUR).entries.plan.resting
    assert set(club.wait(6 * DAY).serves().entries.kept) == {silent, working}
    assert set(club.wait(1.1 * DAY).serves().entries.kept) == {replacement.id, working}
    assert club.operator(silent) in club.block().wait(6 * DAY).serves().entries.barred
    assert club.operator(silent) not in club.wait(1.1 * DAY).serves().entries.barred
    assert set(club.entries.kept) == {replacement.id, working} and not club.crossings()


def test_an_entry_that_was_silent_before_the_gateway_was_off_for_a_week_keeps_its_place():
    club = Club().start()
    before = club.entries.kept
    club.block(before[0]).wait(1).wait(HOUR).machine.crash()
    club.world.heal()
    club.world.run(1)
    for machine in club.world.machines.values():
        machine.skew += 8 * DAY
    club.network.restart(club.name)
    assert club.wait(1).serves().entries.kept == before and len(club.entries.barred) == 2


def test_without_any_entry_it_refuses_and_names_the_command_which_moves_one_reader():
    club = Club().start()
    carriers = club.entries.sides.carriers
    refusal = club.block(*club.entries.kept).wait(HOUR).refusal()
    assert refusal.code == "no_relays" and "hearthnet start-afresh" in refusal.message
    assert club.entries.sides.carriers == carriers and not club.crossings()
    moved = start_afresh(club.network)
    assert club.wait(1).serves().entries.sides.carriers == carriers | {moved.operator}


def test_the_relay_that_was_moved_rests_again_once_the_old_entries_work():
    club = Club().start()
    before = club.entries.kept
    start_afresh(club.block(*before).network)
    club.wait(1).serves().block().wait(1).serves()
    assert club.wait(1).wait(1).entries.kept == before
    assert len(club.wait(7.1 * DAY).serves().entries.barred) == 2


@pytest.mark.parametrize("restarts", [False, True])
def test_entries_that_an_old_roster_lacks_are_still_asked_for_a_newer_one(restarts):
    """After a recovery, a gateway that catches up passes such a roster."""
    club = Club().start()
    ledger, before = club.network.gateway.ledger, club.entries.kept
    gone = [Departed(ledger.roster.nodes[relay].number) for relay in before]
    club.block(*before)
    ledger.roster.apply(gone)
    ledger._tell_watchers(gone)
    if restarts:
        checkpoints.save(club.machine.store, ledger.head, ledger.roster)
        club.world.run(1)
        club.network.restart(club.name)
    club.block()
    assert not club.entries.kept and club.entries.relay_links.open.keys() == set(before)


def test_without_any_entry_for_a_week_it_serves_again_by_itself():
    club = Club().start()
    club.block(*club.entries.kept).wait(1).wait(HOUR).wait(7.1 * DAY).wait(1)
    assert not club.serves().crossings()


def test_so_it_does_for_a_user_who_asks_once_a_day():
    club = Club().start()
    club.block(*club.entries.kept).idle(HOUR, HOUR)
    for days in 8, 1:
        club.idle(days * DAY, awake=1).refusal()
        club.world.run(75)
    assert not club.serves().crossings()


def test_so_it_does_after_a_crash_though_no_lease_dates_its_readers():
    club = Club().start()
    club.block(*club.entries.kept).network.restart(club.name)
    club.wait(1).wait(HOUR).wait(7.1 * DAY).wait(1)
    assert not club.serves().crossings()


def test_weeks_for_which_it_was_off_do_not_add_to_that_week():
    club = Club().start()
    club.block(*club.entries.kept).machine.crash()
    for machine in club.world.machines.values():
        machine.skew += 21 * DAY
    club.network.restart(club.name)
    club.wait(1).wait(HOUR).wait(7.1 * DAY).wait(1)
    assert club.entries.linked


@pytest.mark.parametrize("asks", [False, True])
def test_a_line_that_is_down_before_and_after_a_holiday_costs_no_entry(asks):
    """A user who asks gets the line back within a minute. One who doesn't may leave it down for weeks."""
    club = Club(people=5).start()
    before = club.entries.sides.carriers
    club.block(*club.network.relays).idle(HOUR, HOUR)
    club.wait(8 * DAY) if asks else club.idle(8 * DAY, 8 * DAY, awake=90)
    assert club.block().serves().entries.sides.carriers == before == club.entries.barred


def test_an_entry_that_was_given_up_is_kept_if_it_answers_before_its_successor():
    club = Club().start()
    before, others = club.entries.kept, club.network.relays.keys() - club.entries.kept
    club.block(*club.network.relays).wait(1).wait(HOUR).wait(7.1 * DAY).wait(1)
    assert club.entries.kept != before
    assert club.block(*others).serves().entries.kept == before and not club.crossings()


@pytest.mark.parametrize("named", [False, True])
def test_an_operators_other_relay_takes_the_place_of_its_first_within_entries(named):
    club = Club(relays=6, twins=3).start()
    (entry,) = club.entries.kept
    (twin,) = (it for it in club.network.relays if it != entry and club.operator(it) == club.operator(entry))
    if named:
        club.options["entries"] = [relay.hex() for relay in club.network.relays if relay != twin]
        club.network.restart(club.name)
    club.block(entry)
    if named:
        assert club.refusal().code == "no_relays" and twin not in club.entries.sides.record.addresses
    else:
        assert club.serves().wait(HOUR).entries.kept == [twin] and len(club.entries.barred) == 1


def test_a_short_drop_of_the_line_bars_no_host_later():
    club = Club(people=5).start()
    club.world.isolate([club.machine])
    readings = [club.network.ask(tool_request(seed=seed)) for seed in range(6)]
    if not club.world.run_until(lambda: club.entries.in_doubt, 12):
        club.entries.doubt()  # It is luck whether three hosts go unheard before the links close.
    for reading in readings:
        reading.query.cancel()
    assert len(club.block().idle(700, 700, 700).entries.barred) == 2
    club.serves()


def test_hosts_that_return_from_a_holiday_read_again():
    club = Club(epoch_seconds=30.0).start()
    owners = set(map(club.operator, club.network.relays)) - club.entries.barred
    away = [host for host in club.network.hosts if club.operator(host) in owners]
    club.send_away(away).wait(8 * DAY).block(*club.network.relays).block()
    assert len(club.bring_back(away).serves().entries.barred) == 2


@pytest.mark.parametrize("full_disk", [False, True])
def test_among_five_a_reader_on_holiday_costs_no_juror_afterwards(full_disk):
    club = Club(people=5, epoch_seconds=30.0).start()
    before, club.machine.store.full = club.entries.barred, full_disk
    away = [host for host in club.network.hosts if club.operator(host) not in before][:1]
    assert len(club.send_away(away).wait(HOUR).wait(8 * DAY).bring_back(away).entries.barred) == 2
    club.serves()


def test_on_a_full_disk_hosts_that_were_away_read_again():
    club = Club(epoch_seconds=30.0).start()
    away = [host for host in club.network.hosts if club.operator(host) not in club.entries.barred][:2]
    club.machine.store.full = True
    club.send_away(away).bring_back(away).serves()


@pytest.mark.parametrize("days", [-60, 60])
@pytest.mark.parametrize("listed", [False, True])
def test_a_wrong_date_delays_no_replacement_and_shortens_no_rest(days, listed):
    club = Club(people=7, relays=5, epoch_seconds=30.0)
    club.machine.skew = days * DAY
    lost, _ = club.start().entries.kept
    club.block(lost) if listed else club.send_away([lost])
    assert len(club.wait(1).wait(HOUR).wait(6.8 * DAY).serves().entries.usable()) == 1
    assert len(club.wait(0.3 * DAY).serves().entries.usable()) == 2 and not club.crossings()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="It looks like entries that are gone.")
def test_a_user_who_goes_on_asking_over_a_line_that_is_dead_for_a_week_loses_no_juror():
    club = Club(people=5).start()
    club.block(*club.network.relays).wait(1).wait(HOUR).wait(7.1 * DAY).wait(1)
    assert len(club.block().entries.barred) == 2


def club_whose_entries_moved():
    """While the gateway was off."""
    club = Club().start()
    club.machine.crash()
    for entry in club.entries.kept:
        club.network.machines[entry].crash()
        club.network.move(entry)
        club.network.restart(entry)
        club.world.run(30)
    club.network.restart(club.name)
    return club


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only readers' relays could tell it.")
def test_a_clubs_gateway_finds_entries_that_have_all_moved_by_itself():
    assert club_whose_entries_moved().wait(1).wait(1).entries.linked


def test_a_gateway_whose_entries_have_moved_names_a_join_file_and_finds_them_in_a_later_checkpoint():
    club = club_whose_entries_moved()
    network, before = club.network, club.entries.kept
    assert 0 < (message := club.refusal().message).index("join file") < message.index("start-afresh")
    own = next(iter(network.hosts.values())).ledger
    network.gateway.ledger.take(*checkpoints.read(network.genesis, checkpoints.pack(own.head, own.roster)))
    club.world.run(15)
    assert club.serves().entries.kept == before and len(club.entries.barred) == 2


def swallow_replies(monkeypatch, club):
    """Its present entries stay linked, and bring back nothing until they are taken out of the result."""
    entries, on_cell = set(club.entries.kept), paths.Path.on_cell

    def swallowed(path, *cell):
        return (club.world.current is club.machine and path.entry.id in entries) or on_cell(path, *cell)

    monkeypatch.setattr(paths.Path, "on_cell", swallowed)
    return entries


def test_entries_that_all_swallow_replies_are_relieved_after_a_week(monkeypatch):
    club = Club().start()
    swallow_replies(monkeypatch, club)
    club.refusal()
    (replacement,) = club.wait(1).wait(HOUR).entries.plan.resting
    assert replacement.id in club.wait(7.1 * DAY).wait(1).serves().entries.kept
    assert not club.crossings()


def test_so_are_four_entries(monkeypatch):
    club = Club(people=12, relays=8).start()
    swallow_replies(monkeypatch, club)
    club.refusal()
    assert club.wait(1).wait(HOUR).entries.plan.resting


def test_their_replacement_reads_again_once_they_carry_replies(monkeypatch):
    club = Club().start()
    before, swallowing = club.entries.barred, swallow_replies(monkeypatch, club)
    club.refusal()
    assert club.wait(1).wait(HOUR).entries.barred > before
    swallowing.clear()
    assert club.serves().wait(1).entries.barred == before


@pytest.mark.parametrize("person", range(4))
def test_a_trusted_jurors_operator_runs_no_entry(person):
    club = Club()
    juror = list(club.network.applications)[4 + person]
    club.options["trusted"] = frozenset([juror])
    assert club.operator(juror) not in club.start().entries.barred
    assert len(club.entries.kept) == 2


def test_a_trusted_juror_that_was_an_entry_reads_after_a_week_and_status_says_why():
    club = Club().start()
    operator = club.operator(club.entries.kept[0])
    (juror,) = (host.id for host in club.network.gateway.ledger.roster.hosts() if host.operator == operator)
    club.options["trusted"] = frozenset([juror])
    club.network.restart(club.name)
    assert "that juror may not read yet" in club.wait(1).status()
    assert "may not read yet" not in club.wait(1).wait(7.1 * DAY).serves().status()
    assert not club.crossings()


def test_status_counts_an_operator_that_only_the_record_shows():
    club = Club().start()
    roster = club.network.gateway.ledger.roster
    assert losses(roster, 1, club.entries.plan) == Losses(answers=1, held=1)
    start_afresh(club.network)
    club.wait(1).serves().wait(1).wait(1)
    assert losses(club.network.gateway.ledger.roster, 1, club.entries.plan) == Losses(answers=1, held=0)
    assert "1 no longer see it, and will read again within 8 days" in club.status()


def test_five_people_are_told_that_tool_calls_can_stop():
    club = Club(people=5).start()
    (said,) = losses(club.network.gateway.ledger.roster, 1, club.entries.plan).lines()
    assert said == "Answers go on with any 1 person off. Tool calls can stop if one person is off."


def test_no_relay_is_dialled_before_the_disk_has_its_side():
    club = Club()
    club.machine.store.full = True
    for node in club.network.machines:
        club.network.restart(node)
    club.world.run(60)
    assert not club.machine.bytes_sent and "can't write" in club.refusal().message
    club.machine.store.full = False
    club.wait(1).serves()


def test_a_full_disk_stops_no_query_even_after_a_restart():
    club = Club().start()
    club.machine.store.full = True
    club.serves().network.restart(club.name)
    club.wait(DAY).serves()


def test_a_gateway_whose_named_entries_have_read_says_to_empty_the_setting_which_restores_it():
    club = Club().start()
    others = [relay.id.hex() for relay in club.entries._order if not club.entries.knows_address(relay)]
    for club.options in {"entries": others}, {}:
        club.network.restart(club.name)
        club.world.run(30)
        assert ("empty the setting `entries`" in club.network.gateway.trouble) == bool(club.options)
    club.serves()
