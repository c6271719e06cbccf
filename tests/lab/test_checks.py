"""A sound history passes, and each check fails on a history doctored to break it."""

import errno
import gzip
import threading

import pytest
from msgspec.structs import replace

from hearthnet.lab import events
from hearthnet.lab.bench.records import KEY_BYTES, Record, Run
from hearthnet.lab.checks import CHECKS, judge
from hearthnet.lab.checks.answers import held_answers
from hearthnet.lab.events import Asked, Closed, Listing, Named, Opened, Planned, Searched, Status, Verdict
from hearthnet.lab.faults import SURGE, Fault
from hearthnet.lab.history import History
from hearthnet.lab.launch.plan import Plan
from hearthnet.lab.usage import Sending
from hearthnet.lab.witness import NAME_DIGITS, Read, Reader, Witness
from hearthnet.ledger.records import Parameters
from hearthnet.models.request import Request
from hearthnet.models.standin import STANDIN, STANDIN_SMALL
from hearthnet.node.errors import SetupError

SIZES = {"relay": 5, "host": 3, "gateway": 2}
PLAN = Plan(
    seed="1", sizes=SIZES, cheats={"swap": 2}, byzantine=1, churn=0.1, parameters=Parameters(audit_rate=1)
)
PLACES = sorted(PLAN.places(), key=lambda place: (place.role, bool(place.cheat)))
GATEWAY, OTHER_GATEWAY, HOST, CHEAT, FREE_CHEAT, RELAY, *_, BYZANTINE = (place.name for place in PLACES)
ID = {place.name: place.key.id[:KEY_BYTES].hex() for place in PLACES} | {"new": "ab" * KEY_BYTES}
ID["successor"] = PLACES[2].successor().key.id[:KEY_BYTES].hex()
WATCHED = (GATEWAY, RELAY, HOST, CHEAT)
RISE = Verdict(1, ID[HOST], "verified", 0.8, 5.0)
DROP = Verdict(2, ID[CHEAT], "dropped", 0.0, 10.0)


def hosts(*names):
    return tuple(bytes.fromhex(ID[name]) for name in names)


ANSWER = {"outcome": "complete", "status": 200, "shown": "right", "hosts": hosts(HOST), "first_token": 0.2}
NO_LEDGER = {"outcome": "no_committee_majority", "status": 503, "shown": "", "hosts": ()}
BROKE_OFF = {"outcome": "host_lost", "status": 503, "hosts": ()}
DISPROVED = BROKE_OFF | {"outcome": "answer_disproved", "seed": 7}
NOT_FOUND = NO_LEDGER | {"outcome": "model_not_found", "status": 404}
LOST = {"outcome": "connection_lost", "status": 0, "hosts": ()}


def wrong(*names, **more):
    return {"outcome": "wrong", "shown": "wrong", "hosts": hosts(*names)} | more


def sound_history():
    """A query a second. A cheat is dropped at 10 s, and the committee is away from 60 s to 100 s."""
    record = [
        Planned(1, PLAN, 0),
        Opened(0.0, WATCHED, 0.25),
        Searched("separation", 260),
        Fault("pause", (RELAY,), 60.0, 100.0, "no_majority"),
        Fault("kill", (HOST,), 130.0, 140.0, "minor"),
    ]
    for at in range(260):
        ending = NO_LEDGER if 79 <= at < 103 else ANSWER | wrong(CHEAT) if at == 2 else ANSWER
        query = Record(at, 0, "", 10, 0, (), seconds=0.4, deadline=30, held=at == 20, gateway=GATEWAY)
        record.append(replace(query, **ending))
        height = min(at, 60) if at < 102 else at
        known = sum(verdict.time < at for verdict in (RISE, DROP))
        for node in WATCHED:
            queries = min(at, 12 if node == CHEAT else 79 if at < 103 else at)
            record.append(
                Status(ID[node], at + 0.5, at + 0.6, True, height, (ID[RELAY],), queries, known, "same")
            )
            record.append(Listing(node, at + 0.5, at + 0.6, 0, (RISE, DROP)[:known]))
    return [*record, Closed(260.0)]


def written(record):
    return [Asked(each) if isinstance(each, Record) else each for each in record]


def broken(*files):
    return {name for name, result in judge(History(map(written, files))).items() if result.violations}


def change(kind, when, **fields):
    return lambda record: [replace(e, **fields) if isinstance(e, kind) and when(e) else e for e in record]


def reply(due, ending=ANSWER, **fields):
    return change(Record, lambda record: record.due == due, **ending | fields)


def status(node, start, end, **fields):
    return change(Status, lambda each: each.node == ID[node] and start < each.at < end, **fields)


def add(*more):
    return lambda record: [*record, *more]


def remove(when):
    return lambda record: [event for event in record if not when(event)]


def noted(reader, seed, spoiled=False):
    return add(Read(260, tuple([seed] * (kind is reader) for kind in Reader), [seed] * spoiled))


def taken(cheat, seed):
    return add(Read(260, tuple([] for _ in Reader), taken={ID[cheat][:NAME_DIGITS]: [seed]}))


def woke_with_a_query(sent):
    """The cheat stands still from 20 s to 55 s, and then reads a query that another host has answered."""
    return (
        add(Fault("pause", (CHEAT,), 20, 55, "minor")),
        status(CHEAT, 55, 300, queries=13),
        reply(sent, seed=7),
        taken(CHEAT, 7),
    )


def forgot(node, *faults):
    return status(node, 150, 200, verdicts=0, ready=False), add(*faults)


# The cheat is dropped at 10 s, and this answer completes at 60 s.
LATE_AND_WRONG = reply(5, wrong(CHEAT, FREE_CHEAT), seconds=55, deadline=60)


def without_jury(cause, *more):
    """Two of the three hosts are away from 150 s, and refusals give `cause` from 180 s."""
    return (
        change(Record, lambda e: 150 < e.due < 190, **NO_LEDGER | {"outcome": "no_jury"}),
        change(Record, lambda e: 180 < e.due < 190, outcome=cause),
        add(Fault("cut", (CHEAT, FREE_CHEAT), 150, 190, "no_jury"), *more),
    )


def returned_under_a_new_key(answers_at):
    """The cheat is suspended at 10 s, and it and its operator are dropped at 150 s."""
    suspended, dropped = replace(DROP, standing="suspended"), replace(DROP, seq=3, time=150.0)
    return (
        change(Listing, lambda e: len(e.added) == 2, added=(RISE, suspended)),
        change(Listing, lambda e: e.at > 150, added=(RISE, suspended, dropped)),
        change(Status, lambda e: e.at > 150, verdicts=3),
        reply(answers_at, hosts=hosts("new")),
        add(Named(CHEAT, ID["new"])),
    )


def beside_overload(failed):
    failures = change(Record, lambda e: 200 <= e.due < 200 + failed, **BROKE_OFF)
    return add(Fault("overload", (OTHER_GATEWAY,), 190, 220)), failures


def surge(ends, refuses_until, group=SURGE):
    """It is planned from 150 s to 160 s."""
    return (
        add(Fault("overload", (GATEWAY,), 150, 160)),
        change(Record, lambda e: 150 < e.due < refuses_until, **NO_LEDGER | {"outcome": "overloaded"}),
        reply(155, group=group, seconds=ends - 155, deadline=100),
    )


def retired(*doctors):
    """The vote takes from 200 s to 212 s. Queries ask for that model, and from 205 s don't find it."""
    return (
        add(Fault("retire_model", (RELAY,), 200, 212, "minor")),
        change(Record, lambda _: True, model=STANDIN.name),
        change(Record, lambda e: e.due >= 205, **NOT_FOUND),
        *doctors,
    )


def dropped_by_slow_clocks(answers_at, skew="clock_behind"):
    """The drop is dated 10 s, but the ledger is still without it at 39.5 s."""
    return (
        add(Fault(skew, (RELAY,), 5, 45, "minor")),
        change(Status, lambda each: 10 < each.at < 40, verdicts=1),
        change(Listing, lambda each: 10 < each.at < 40, added=(RISE,)),
        reply(answers_at, hosts=hosts(CHEAT, HOST)),
    )


def pardoned_by_fast_clocks(answers_at):
    """The cheat is suspended at 10 s, and verified at 150 s by a ledger that is an hour ahead."""
    suspended, pardon = replace(DROP, standing="suspended"), Verdict(3, ID[CHEAT], "verified", 0.8, 3750.0)
    return (
        change(Listing, lambda e: len(e.added) == 2, added=(RISE, suspended)),
        change(Listing, lambda e: e.at > 153, added=(RISE, suspended, pardon)),
        change(Status, lambda e: e.at > 150, verdicts=3),
        reply(answers_at, hosts=hosts(CHEAT)),
    )


DOCTORED = {
    "malformed reply": ("one_ending", reply(50, LOST, outcome="malformed")),
    "cut without an error": ("one_ending", reply(50, LOST)),
    "two endings": ("one_ending", reply(50, BROKE_OFF, outcome="ended_twice")),
    "a crash for a refusal": ("one_ending", reply(90, NO_LEDGER, status=500)),
    "cut after the gateway was back": (
        "one_ending",
        reply(33, LOST),
        add(Fault("kill", (GATEWAY,), 30.3, 31)),
    ),
    "cut by a polite stop": ("one_ending", reply(30, LOST), add(Fault("stop", (GATEWAY,), 30.3, 31))),
    "late": ("within_deadline", reply(50, seconds=30.3)),
    "late by less than a pause that was long over": (
        "within_deadline",
        reply(5, seconds=33),
        add(Fault("pause", (GATEWAY,), 6, 10)),
    ),
    "late after waking": ("within_deadline", reply(5, seconds=36), add(Fault("pause", (GATEWAY,), 6, 39))),
    "never ends": ("within_deadline", reply(50, BROKE_OFF, outcome="never_ended", deadline=0)),
    "wrong text": ("right_answers", reply(50, wrong(HOST))),
    "partial shown complete": ("right_answers", reply(50, outcome="wrong")),
    "wrong and failed": (
        "right_answers",
        reply(50, BROKE_OFF, shown="wrong"),
        change(Listing, lambda e: e.at > 12, added=(RISE, DROP, replace(DROP, seq=3, host=ID[FREE_CHEAT]))),
    ),
    "unknown host": ("right_answers", reply(50, hosts=hosts("new"))),
    "no host": ("right_answers", reply(50, hosts=())),
    "junk continued": ("right_answers", reply(5, wrong(CHEAT, HOST))),
    "junk completed after its verdict": ("right_answers", reply(5, wrong(CHEAT, FREE_CHEAT), seconds=20)),
    **{
        f"junk completed long after its verdict, and a {fault.kind} of {fault.end - fault.start} s": (
            "right_answers",
            LATE_AND_WRONG,
            add(fault),
        )
        for fault in (
            Fault("pause", (GATEWAY,), 11, 12),
            Fault("pause", (GATEWAY,), 11, 59),
            Fault("cut", (GATEWAY,), 11, 12),
            Fault("home_link", (GATEWAY,), 0, 260, rate=250_000),
        )
    },
    "junk completed 13 s after a short cut": (
        "right_answers",
        reply(5, wrong(CHEAT, FREE_CHEAT), seconds=20),
        add(Fault("cut", (GATEWAY,), 11, 12)),
    ),
    "junk passed its audit": ("held_answers", reply(5, wrong(CHEAT), held=True)),
    "prompt in a log": ("nothing_on_disk", change(Closed, lambda _: True, leaks=("relay/log",))),
    "text at a relay": ("private_views", change(Searched, lambda _: True, leaks=("a relay held text",))),
    "fork": (
        "one_order",
        change(Listing, lambda e: e.node == HOST and e.at > 50, added=(RISE, replace(DROP, time=11.0))),
    ),
    "rewritten everywhere": (
        "one_order",
        change(Listing, lambda e: e.at > 100, added=(replace(RISE, reputation=1.0), DROP)),
    ),
    "another reason": (
        "one_order",
        change(Listing, lambda e: e.node == HOST and e.at > 50, added=(RISE, replace(DROP, reason="other"))),
    ),
    "gap": ("one_order", change(Listing, lambda e: e.node == HOST and e.at > 50, added=(DROP,))),
    "another hash": ("one_order", status(HOST, 50, 51, chain="other")),
    "two committees": ("one_committee", status(HOST, 0, 300, committee=("other",))),
    "a seat twice": ("one_committee", status(HOST, 0, 300, committee=(ID[RELAY], ID[RELAY]))),
    "colluders seated": (
        "honest_committee",
        change(Status, lambda e: e.height > 200, committee=(ID[RELAY], ID[BYZANTINE])),
    ),
    "verdict lost": ("verdicts_survive", change(Listing, lambda e: e.at > 100, added=(RISE,))),
    "node never back": (
        "verdicts_survive",
        remove(lambda e: isinstance(e, Listing) and e.node == RELAY and e.at > 60),
    ),
    "ready without a verdict": ("verdicts_survive", status(HOST, 50, 51, verdicts=1)),
    "an unready relay forgot": ("verdicts_survive", *forgot(RELAY)),
    "an unready host forgot": ("verdicts_survive", *forgot(HOST)),
    "a relay forgot in a crash": ("verdicts_survive", *forgot(RELAY, Fault("kill", (RELAY,), 149.7, 150))),
    "no recorder finished": ("verdicts_survive", remove(lambda e: isinstance(e, Closed))),
    "banned host reached": ("bans_hold", status(CHEAT, 42, 300, queries=13)),
    "reached after its restart": ("bans_hold", status(CHEAT, 42, 300, queries=1)),
    "reached as it woke": ("bans_hold", *woke_with_a_query(sent=45)),
    "banned host answers": ("bans_hold", reply(45, hosts=hosts(CHEAT, HOST))),
    "answers before its pardon": ("bans_hold", *pardoned_by_fast_clocks(answers_at=148)),
    "answers 30 s after a drop by slow clocks": ("bans_hold", *dropped_by_slow_clocks(69)),
    "answers 30 s after a drop that is listed late": ("bans_hold", *dropped_by_slow_clocks(45, "full_disk")),
    "its operator returns": ("bans_hold", reply(45, hosts=hosts("new")), add(Named(CHEAT, ID["new"]))),
    "its operator returns after a suspension and a drop": ("bans_hold", *returned_under_a_new_key(181)),
    "honest host dropped": (
        "honest_hosts_stay",
        change(Listing, lambda e: len(e.added) == 2, added=(RISE, replace(DROP, host=ID["successor"]))),
    ),
    "honest host unseated": (
        "honest_hosts_stay",
        change(
            Listing, lambda e: len(e.added) == 2, added=(RISE, DROP, replace(RISE, seq=3, reputation=0.55))
        ),
    ),
    "cheat at large": ("cheats_are_caught", reply(170, wrong(FREE_CHEAT))),
    "served on an old head": ("fresh_rosters", status(GATEWAY, 20, 50, height=20)),
    "one of many gateways sent on an old head": ("fresh_rosters", add(Sending(90, 91, 60, 5, 60))),
    "sent on an old head": ("silent_when_stale", status(GATEWAY, 90, 103, queries=80)),
    "sent on waking": (
        "silent_when_stale",
        add(Fault("pause", (GATEWAY,), 61.0, 90.0)),
        remove(lambda e: isinstance(e, Status) and e.node == ID[GATEWAY] and 61 < e.at < 90),
    ),
    "served without a majority": ("outages_refuse", reply(90)),
    "begun without a majority, and ended with one": ("outages_refuse", reply(90, seconds=15)),
    "refusal hides its cause": ("outages_refuse", reply(90, NO_LEDGER, outcome="oops")),
    "another fault hides the cause": (
        "outages_refuse",
        reply(90, NO_LEDGER, outcome="overloaded"),
        add(Fault("kill", (HOST,), 85, 95), Fault("cut", (GATEWAY,), 85, 95)),
    ),
    "a gateway's past trouble hides the cause": (
        "outages_refuse",
        change(Record, lambda e: 20 < e.due < 30, **NO_LEDGER),
        change(Record, lambda e: 30 <= e.due < 55, **NO_LEDGER | {"outcome": "no_verified_host"}),
        add(Fault("cut", (HOST, CHEAT), 21, 55, "no_host"), Fault("cut", (GATEWAY,), 15, 20)),
    ),
    "no host, though a cheat is verified": (
        "outages_refuse",
        change(Record, lambda e: 20 < e.due < 55, **NO_LEDGER | {"outcome": "no_verified_host"}),
        add(Fault("cut", (HOST,), 21, 55, "no_jury")),
    ),
    "a host's fault hides the lost majority": (
        "outages_refuse",
        reply(90, NO_LEDGER, outcome="no_jury"),
        add(Fault("kill", (HOST,), 85, 95)),
    ),
    "no majority, though the head is fresh": (
        "outages_refuse",
        *without_jury("no_committee_majority", Fault("kill", (RELAY,), 150, 190)),
    ),
    "no relays, though most are up": (
        "outages_refuse",
        *without_jury("no_relays", Fault("kill", (RELAY,), 150, 190)),
    ),
    "no host, though the last is ready": (
        "outages_refuse",
        *without_jury("no_verified_host", Fault("full_disk", (HOST,), 150, 190)),
    ),
    "served without a host": ("outages_refuse", add(Fault("cut", (HOST, CHEAT), 20, 30, "no_host"))),
    "served without a jury": ("outages_refuse", add(Fault("cut", (CHEAT,), 21, 55, "no_jury"))),
    "passed without a jury": ("outages_refuse", add(Fault("cut", (CHEAT,), 15, 25, "no_jury"))),
    "slow to return": ("service_returns", change(Record, lambda e: 103 <= e.due < 116, **NO_LEDGER)),
    "returns and refuses again": (
        "service_returns",
        change(Record, lambda e: 108 <= e.due < 116, **NO_LEDGER),
    ),
    "slow to return after a surge's last query": ("service_returns", *surge(ends=180, refuses_until=196)),
    "slow to return after a surge that ended early": ("service_returns", *surge(ends=156, refuses_until=176)),
    "another load's query prolongs no surge": ("service_returns", *surge(180, 194, group="chat")),
    "a retired model is served": ("retirements_hold", *retired(reply(233))),
    "a retired model shows text": ("retirements_hold", *retired(reply(233, NOT_FOUND, shown="right"))),
    "not found before the vote": ("one_ending", *retired(reply(195, NOT_FOUND))),
    "another model is not found": ("one_ending", *retired(reply(220, NOT_FOUND, model=STANDIN_SMALL.name))),
    "no jury for a retired model": ("completions", *retired(reply(204, NO_LEDGER, outcome="no_jury"))),
    "fails under a minor fault": ("completions", reply(135, BROKE_OFF)),
    "fails in calm": ("completions", reply(50, BROKE_OFF, shown="")),
    "an honest answer is disproved": ("completions", reply(50, DISPROVED), noted(Reader.COLLUDING_HOST, 7)),
    "another query's cheat": ("completions", reply(50, DISPROVED), noted(Reader.CORRUPT_HOST, 8, True)),
    "a cheat's honest answer is disproved": (
        "completions",
        reply(50, DISPROVED),
        noted(Reader.CORRUPT_HOST, 7),
    ),
    "disproved as another host is banned": ("completions", reply(11, DISPROVED), noted(Reader.HOST, 7)),
    "disproved as another cheat is banned": (
        "completions",
        reply(11, DISPROVED),
        noted(Reader.CORRUPT_HOST, 7),
        taken(FREE_CHEAT, 7),
    ),
    "starved by another gateway": ("completions", *beside_overload(failed=6)),
}

ALLOWED = {
    "a cheat before its verdict": (reply(5, wrong(HOST, CHEAT)),),
    "a cheat that broke off": (reply(5, BROKE_OFF, shown="wrong"),),
    "a cheat disproved before it strayed": (reply(50, DISPROVED), noted(Reader.CORRUPT_HOST, 7, True)),
    "a cheat banned in an honest answer": (reply(11, DISPROVED), taken(CHEAT, 7)),
    "a cheat that reads late what was sent in time": woke_with_a_query(sent=21),
    "junk completed while its verdict was kept away": (
        reply(5, wrong(CHEAT, FREE_CHEAT), seconds=25),
        add(Fault("deaf", (GATEWAY,), 9, 28)),
    ),
    "a relay that lost its disk": forgot(RELAY, Fault("empty_disk", (RELAY,), 149.7, 150, "minor")),
    "a host that starts from an older roster": forgot(HOST, Fault("kill", (HOST,), 149.7, 150, "minor")),
    "a query that was sent to a sleeping gateway": (
        reply(5, seconds=35),
        add(Fault("pause", (GATEWAY,), 4, 11)),
    ),
    "no majority beside no host": (add(Fault("cut", (HOST, CHEAT, FREE_CHEAT), 85, 95, "no_host")),),
    "no relays beside no jury": without_jury("no_relays", Fault("kill", (RELAY, BYZANTINE), 150, 190)),
    "the last host fell off the roster": (
        *without_jury("no_verified_host", Fault("fuzz", (HOST,), 150, 176)),
        status(HOST, 165, 190, ready=False),
    ),
    "a cheat whose case may be open": (reply(230, wrong(FREE_CHEAT)),),
    "a cheat after its pardon": pardoned_by_fast_clocks(answers_at=151),
    "a new key of an operator who is dropped only later": returned_under_a_new_key(120),
    "a newcomer": (reply(50, hosts=hosts("successor")),),
    "the client hung up": (reply(50, outcome="cancelled", hosts=()),),
    "a node behind after losing its disk": (change(Listing, lambda e: 30 < e.at < 33, added=()),),
    "the gateway was killed": (reply(30, LOST), add(Fault("kill", (GATEWAY,), 30.3, 31))),
    "the gateway had stopped": (reply(30, LOST, shown=""), add(Fault("stop", (GATEWAY,), 29, 31))),
    "the gateway stood still": (reply(5, seconds=34.2), add(Fault("pause", (GATEWAY,), 5.3, 39))),
    "refusals until 14 s after a surge's last query": surge(ends=180, refuses_until=194),
    "a query that a retirement overtakes": retired(reply(198, NOT_FOUND, shown="right", seconds=6)),
    "a few lost to another gateway": beside_overload(failed=4),
}


def doctored(doctors):
    record = sound_history()
    for doctor in doctors:
        record = doctor(record)
    return record


def test_a_sound_history_passes_and_tries_every_check():
    assert broken(sound_history()) == set()
    results = judge(History([written(doctored(retired()))]))
    assert [name for name, result in results.items() if result.violations or not result.cases] == []
    assert results["right_answers"].figures["wrong"] == {"complete": 1}


@pytest.mark.parametrize("name", DOCTORED)
def test_the_checks_notice(name):
    check, *doctors = DOCTORED[name]
    assert check in broken(doctored(doctors))


def test_every_check_has_a_doctored_history():
    assert {each[0] for each in DOCTORED.values()} == {check.__name__ for check in CHECKS}


@pytest.mark.parametrize("name", ALLOWED)
def test_the_checks_allow(name):
    assert broken(doctored(ALLOWED[name])) == set()


@pytest.mark.parametrize(("passed", "violations"), [(0, 0), (1, 1)])
def test_colluders_may_pass_under_1_in_10_000_of_their_own_held_answers(passed, violations):
    """Cheats give about 150 of these 1,000 answers."""
    plan = replace(PLAN, sizes=SIZES | {"host": 20}, cheats={"swap": 3})
    answers = [
        Record(n, 0, "", 10, 0, (), "wrong" if n < passed else "complete", held=True) for n in range(1000)
    ]
    assert held_answers(History([[Planned(1, plan, 0), *written(answers)]])).violations == violations


def test_a_colluders_notes_say_which_queries_it_was_asked_to_answer():
    notes = bytearray()
    for name, reader in ((HOST, Reader.HOST), (CHEAT, Reader.CORRUPT_HOST)):
        witness = Witness(notes.extend, *hosts(name), reader)
        for seed, as_juror in ((1, False), (2, True), (3, True), (3, False)):
            witness.saw(Request("standin", (), seed), as_juror)
    read = Read.of(0, bytes(notes))
    assert read.taken == {ID[CHEAT][:NAME_DIGITS]: [1, 3]}
    assert read.seeds == ([1], [2, 3], [], [2, 3], [1])


def test_a_benchmarks_records_are_judged_with_its_watch_files():
    watched = [Planned(1, PLAN, 0), Listing("m0", 1011, 1011, 0, (RISE, replace(DROP, time=1010.0)))]
    late = Record(41, 0, "", 10, 0, (), **ANSWER | {"hosts": hosts(CHEAT)})
    results = judge(History([watched], [Run(warmup=0, records=[late], began=1000)]))
    assert {name for name, result in results.items() if result.violations} == {"bans_hold"}


def test_a_fault_may_name_a_machine_or_an_id_but_not_a_stranger():
    faults = [Fault("kill", PLAN.machines, 1, 2), Fault("kill", (PLACES[0].key.id.hex(),), 3, 4)]
    on_machine, by_id, *_ = History([written(sound_history()), faults]).faults
    assert (set(on_machine.nodes), by_id.nodes) == ({place.name for place in PLACES}, (GATEWAY,))
    with pytest.raises(SetupError, match="stranger"):
        History([written(sound_history()), [Fault("kill", ("stranger",), 1, 2)]])


@pytest.mark.parametrize("role", ["host", "relay"])
def test_a_fault_may_name_a_node_that_churn_brought_in_and_no_query_met(role):
    newcomer = next(place for place in PLACES if place.role == role).successor()
    for word in (newcomer.key.id.hex(), newcomer.name):
        fault = Fault("kill", (word,), 1, 2)
        assert History([written(sound_history()), [fault]]).faults[0].nodes == (newcomer.name,)


@pytest.mark.real
def test_a_record_reads_back_though_its_last_line_was_torn(tmp_path):
    path = tmp_path / "record.jsonl"
    writer = events.Writer(path)
    for event in (history := written(sound_history())):
        writer.write(event)
    writer.close()
    packed = tmp_path / "record.jsonl.gz"
    packed.write_bytes(gzip.compress(path.read_bytes()[:-5]))
    assert list(events.read(path)) == history
    assert list(events.read(packed)) == history[:-1]
    packed.write_bytes(gzip.compress(path.read_bytes()) + gzip.compress(path.read_bytes())[:15])
    assert list(events.read(packed)) == history


@pytest.mark.real
def test_a_recorder_goes_on_while_its_disk_stalls_and_tells_if_a_write_then_fails(tmp_path):
    freed, writer = threading.Event(), events.Writer(tmp_path / "record.jsonl")

    def write(line):
        assert freed.wait(10), "the recorder waited for its disk"
        raise OSError(errno.ENOSPC, "full")

    writer._file.write = write
    writer.write(written(sound_history())[0])
    freed.set()
    with pytest.raises(OSError, match="full"):
        writer.close()


def test_a_damaged_line_is_named(tmp_path):
    path = tmp_path / "faults.jsonl"
    path.write_text('{"type": "fault", "kind": "flood", "nodes": [], "start": 1, "end": 2}')
    with pytest.raises(SetupError, match="line 1"):
        list(events.read(path))


def test_a_ban_is_not_dated_before_its_commit_when_the_relays_clocks_are_set_back():
    record = sound_history()
    for doctor in dropped_by_slow_clocks(answers_at=68):
        record = doctor(record)
    assert not broken(record)


def test_a_drop_that_is_repeated_excuses_no_answer_under_a_new_key():
    record = sound_history()
    for doctor in (
        change(Listing, lambda each: each.at > 150, added=(RISE, DROP, replace(DROP, seq=3, time=150.0))),
        change(Status, lambda each: each.at > 150, verdicts=3),
        reply(120, hosts=hosts("new")),
        add(Named(CHEAT, ID["new"])),
    ):
        record = doctor(record)
    assert "bans_hold" in broken(record)


@pytest.mark.parametrize(("seats", "found"), [(1, set()), (2, {"honest_committee"})])
def test_a_colluders_repeated_seats_are_read_from_the_status_page(seats, found):
    relays = [ID[place.name] for place in PLACES if place.role == "relay"]
    page = {"id": ID[RELAY], "ready": True, "leased": True, "height": 1, "verdicts": 0, "verdict_chain": ""}
    page |= {"committee": relays, "repeated_seats": {ID[BYZANTINE]: seats}}
    doctor = change(Status, lambda each: each.height > 200, committee=Status.of(page, 0, 0).committee)
    assert set(broken(doctor(sound_history()))) == found
