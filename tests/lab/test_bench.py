"""The benchmark's own honesty: open loop, endless waits, checked answers, shards that add up."""

import json
import subprocess
import sys
from collections import Counter
from functools import partial
from hashlib import sha256

import pytest
from msgspec.structs import replace

from hearthnet.gateway.outcome import AuditState, Completion, Failure
from hearthnet.lab.bench.player import Player
from hearthnet.lab.bench.records import Run
from hearthnet.lab.bench.report import report, samples_of
from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import (
    Said,
    Shard,
    Turn,
    prose,
    read_workload,
    unrelated_prose,
    write_workload,
)
from hearthnet.lab.cheats import witnessed_host
from hearthnet.lab.witness import Read, Reader
from hearthnet.lab.world import World
from hearthnet.models.engine import Finish
from hearthnet.models.outline import Outline
from hearthnet.models.prefixes import BLOCK_TOKENS
from hearthnet.models.request import Message, Request
from hearthnet.models.standin import STANDIN, STANDIN_SMALL, reference
from hearthnet.node.errors import SetupError
from tests.gateway.rig import town


class FixedGateway:
    """Gives the first token after a second, and ends after five."""

    def __init__(self, runtime, model, refuse):
        self.runtime, self.model, self.refuse = runtime, model, refuse
        self.asked = []

    def ask(self, request, options, listener):
        self.asked.append((self.runtime.now(), request))
        if self.refuse(request):
            self.runtime.call_later(0, lambda: listener.on_failure(Failure(503, "overloaded", "")))
            return
        text = b"".join(token.text for token in reference(self.model, request).tokens).decode()
        done = Completion(Finish.LENGTH, (b"host",), 0, 0, 0, AuditState.NOT_DRAWN)
        self.runtime.call_later(1, lambda: listener.on_text(text))
        self.runtime.call_later(5, lambda: listener.on_complete(done))


def play(turns, model=STANDIN, refuse=lambda request: False, kind=FixedGateway):
    world = World(1)
    gateway = kind(world.machine("10.0.0.1"), model, refuse)
    player = Player(gateway.runtime, STANDIN, iter(turns), lambda user: gateway)
    player.start()
    assert world.run_until(lambda: player.done, 1000)
    return Run(warmup=0, records=player.records), gateway.asked


def turn(at, conversation, text="hello"):
    return Turn(at=at, user="u", conversation=conversation, messages=(Said("user", text),), max_tokens=128)


def test_a_turn_waits_only_for_its_time_and_its_own_conversation():
    _, asked = play([turn(0, "a"), turn(1, "a"), turn(2, "b"), turn(20, "a")])
    assert [(at, len(request.messages)) for at, request in asked] == [(0, 1), (2, 1), (5, 3), (20, 5)]
    assert asked[2][1].messages[1].content.encode() == b"".join(
        token.text for token in reference(STANDIN, asked[0][1]).tokens
    )


def test_a_refusal_is_an_endless_wait():
    turns = [turn(n, f"c{n}", "no" if n < 2 else "yes") for n in range(100)]
    figures = report(play(turns, refuse=lambda request: request.messages[0].content == "no")[0])
    assert (figures["completed"], figures["failed"]) == (98, {"overloaded": 2})
    assert (figures["ttft_seconds"]["p50"], figures["ttft_seconds"]["p99"]) == (1, None)


def test_the_phases_add_up_to_the_added_time_and_name_what_the_slowest_waited_for():
    notes = bytearray()
    network = town(gateways=2, builds=[partial(witnessed_host, notes.extend, None, ())] * 8)
    # Two users send one long text. A cache could have held it, and the hosts don't share it.
    text, gateways = prose("text", 8000), dict(zip("uv", network.gateways.values(), strict=True))
    turns = [turn(0, "a", text), replace(turn(20, "b", text), user="v"), turn(40, "c")]
    player = Player(network.world.machine("load"), STANDIN, iter(turns), gateways.get)
    player.start()
    assert network.world.run_until(lambda: player.done, 200)
    run = Run(warmup=0, records=player.records, reads=[Read.of(0, bytes(notes))])
    figures = report(run)
    slowest = figures["added_ttft_phases"]["slowest_hundredth"]
    assert (figures["added_ttft_phases"]["queries"], slowest["causes"]) == (3, {"reread_shared": 1})
    added = figures["added_ttft_seconds"]["p99"]
    assert sum(slowest["mean_seconds"].values()) == pytest.approx(added, abs=0.01)
    assert slowest["mean_seconds"]["paths"] > 0


def test_hosts_note_what_they_hold_and_evict_and_a_slow_query_keeps_its_steps():
    notes = bytearray()
    network = town(builds=[partial(witnessed_host, notes.extend, None, ())] * 4)
    # Four caches of 48,000 tokens can't hold these.
    turns = [turn(10 * number, f"c{number}", prose(f"t{number}", 15_000)) for number in range(30)]
    player = Player(network.world.machine("load"), STANDIN, iter(turns), lambda user: network.gateway)
    player.start()
    assert network.world.run_until(lambda: player.done, 600)
    read = Read.of(0, bytes(notes))
    assert 30_000 <= max(stock.idle for stock in read.stocks) <= 48_000
    losses = [stock for stock in read.stocks if stock.evicted]
    assert losses and all(stock.evicted_ms > 1000 for stock in losses)
    for record in player.records:
        assert record.trail.endswith(f",streaming,,{record.hosts[0].hex()[:8]}")


def test_no_two_of_the_peaks_texts_share_a_tag():
    texts = (unrelated_prose(f"p{number}", 1200) for number in range(2000))
    requests = (Request(STANDIN.name, (Message("system", text), Message("user", "?")), 0) for text in texts)
    assert len({Outline.of(request).families[0].tag for request in requests}) == 2000


def test_only_held_answers_have_a_held_wait_and_it_begins_at_their_last_token():
    network = town()
    turns = [replace(turn(0, "a"), audited=True, group="held"), turn(0, "b")]
    turns.append(replace(turn(0, "c"), tools=True, deadline=0.1, group="late"))
    player = Player(network.world.machine("load"), STANDIN, iter(turns), lambda user: network.gateway)
    player.start()
    assert network.world.run_until(lambda: player.done, 60)
    groups = report(Run(warmup=0, records=player.records))["by_group"]
    waits = {name: figures["held_wait_seconds"]["p50"] for name, figures in groups.items()}
    assert 0.15 < waits.pop("held") < 1 and waits == {"others": None, "late": None}
    assert [record.held_wait >= 0 for record in player.records] == [True, False, True]


def test_a_cheaper_models_answers_count_as_wrong():
    figures = report(play([turn(0, "a")], model=STANDIN_SMALL)[0])
    assert (figures["completed"], figures["wrong"], figures["added_ttft_seconds"]["p50"]) == (0, 1, None)


def test_added_time_excuses_only_tokens_that_no_cache_could_have_held():
    document = prose("d", 2500)
    first, second, again = samples_of(play([turn(0, "a", document), turn(1, "b", document), turn(9, "a")])[0])
    assert (first.holdable, second.holdable, again.holdable) == (0, 2496, 2624)
    assert (first.added, second.added) == (pytest.approx(0, abs=0.01), pytest.approx(1, abs=0.01))


def test_shards_add_up_to_the_whole_run():
    traffic = Traffic(SHAPES["flash"], hosts=6, seconds=20, warmup=10, seed=3)
    parts = [play(traffic.turns(shard))[0] for half in Shard().split(2) for shard in half.split(2)]
    merged, whole = report(Run.merged(parts)), report(play(traffic.turns(Shard()))[0])
    assert merged["queries"] == whole["queries"] > 50
    assert merged["cache_hits"] == whole["cache_hits"]


@pytest.mark.parametrize("name", ["peak", "documents", "flash"])
def test_marking_only_what_is_shared_finds_what_comparing_every_block_does(name):
    turns = list(Traffic(SHAPES[name], hosts=6, seconds=30, warmup=10, seed=2).turns(Shard()))
    marked = samples_of(play(turns)[0])
    plain = samples_of(play([replace(each, shared=None) for each in turns])[0])
    misses = [whole.holdable - part.holdable for part, whole in zip(marked, plain, strict=True)]
    # Private texts begin with their conversations' names, of which a few letters are alike.
    assert set(misses) <= {0, BLOCK_TOKENS} and misses.count(0) > 0.97 * len(misses) > 50


def test_records_read_back_to_the_hundredth_of_a_second_and_are_small(tmp_path):
    run = play(Traffic(SHAPES["peak"], hosts=30, seconds=30, warmup=0, seed=1).turns(Shard()))[0]
    run.write(tmp_path / "r")
    read = Run.read(tmp_path / "r").records
    for got, made in zip(read, sorted(run.records, key=lambda record: record.due), strict=True):
        assert (got.due, got.seconds) == pytest.approx((made.due, made.seconds), abs=0.0051)
        assert (got.marks, got.hosts, got.prompt_tokens) == (made.marks, made.hosts, made.prompt_tokens)
    assert (tmp_path / "r").stat().st_size < 20 * len(read)


def test_text_lag_and_the_last_burst_are_measured_against_a_direct_stream():
    class Bursty(FixedGateway):
        """Shows 64 tokens at the model's pace, and the other 64 at 5 s."""

        def ask(self, request, options, listener):
            tokens = [token.text.decode() for token in reference(self.model, request).tokens]
            for place, text in enumerate(tokens):
                self.runtime.call_later(1 + place / 40 if place < 64 else 5, partial(listener.on_text, text))
            done = Completion(Finish.LENGTH, (b"host",), 0, 0, 0, AuditState.NOT_DRAWN)
            self.runtime.call_later(5, lambda: listener.on_complete(done))

    figures = report(play([turn(0, "a")], kind=Bursty)[0])
    assert figures["last_burst_tokens"]["mean"] == 64
    assert figures["text_lag_seconds"]["mean"] == pytest.approx((4 - 95.5 / 40) / 2, abs=0.001)


def test_a_second_ending_is_recorded():
    class Stutterer(FixedGateway):
        def ask(self, request, options, listener):
            super().ask(request, options, listener)
            self.runtime.call_later(2, lambda: listener.on_failure(Failure(504, "deadline", "")))

    first, _ = play([turn(0, "a"), turn(9, "b")], kind=Stutterer)[0].records
    assert (first.outcome, first.shown) == ("ended_twice", "right")


@pytest.mark.parametrize(("name", "tokens"), [("peak", 3000), ("peak-1500", 1500), ("peak-6000", 6000)])
def test_the_peak_has_its_stated_rate_and_prompt_length(name, tokens):
    history, prompts = {}, []
    for each in Traffic(SHAPES[name], hosts=150, seconds=120, warmup=10, seed=1).turns(Shard()):
        size = history.get(each.conversation, 0) + sum(len(said.content) for said in each.messages) / 4
        history[each.conversation] = size + each.max_tokens
        prompts += [size] * (each.at >= 10)
    assert len(prompts) / 120 == pytest.approx(100, rel=0.08)
    assert sum(prompts) / len(prompts) == pytest.approx(tokens, rel=0.12)


@pytest.mark.parametrize("name", ["agents", "documents"])
def test_a_few_users_send_most_long_prompts_and_begin_conversations_with_the_same_private_text(name):
    history, prompts, users, texts = {}, [], Counter(), Counter()
    for each in Traffic(SHAPES[name], hosts=80, seconds=120, warmup=0, seed=1).turns(Shard()):
        prompts += [history.get(each.conversation, 0) + sum(len(said.content) for said in each.messages) / 4]
        history[each.conversation] = prompts[-1] + each.max_tokens
        users[each.user] += 1
        texts.update([(each.user, each.messages[1].content[: each.shared[1]])] if each.shared else [])
    assert max(prompts) == pytest.approx(30_000, rel=0.02)
    assert sum(count for _, count in users.most_common(10)) > len(prompts) / 2
    assert texts.total() > 2 * len(texts)


def test_a_seed_gives_the_turns_that_it_gave_in_the_last_release(tmp_path, monkeypatch):
    monkeypatch.setattr("hearthnet.lab.bench.traffic.unrelated_prose", prose)  # Only the letters differ.
    write_workload(tmp_path / "w", Traffic(SHAPES["flash"], 6, 30.0, 40, seed=3).turns(Shard()))
    assert sha256((tmp_path / "w").read_bytes()).hexdigest()[:16] == "2430f4adf8fa4102"


def test_a_share_of_conversations_calls_tools_and_the_others_stay_as_they_were():
    plain = list(Traffic(SHAPES["peak"], 30, 30, 0, seed=1).turns(Shard()))
    mixed = list(Traffic(SHAPES["peak"], 30, 30, 0, seed=1, tools=0.2).turns(Shard()))
    assert [new == old for new, old in zip(mixed, plain, strict=True)] == [not each.tools for each in mixed]
    callers = {each.conversation for each in mixed if each.tools}
    assert all(each.tools for each in mixed if each.conversation in callers)
    assert len(callers) / len({each.conversation for each in mixed}) == pytest.approx(0.2, abs=0.05)


def test_colluders_read_a_query_once_and_neither_probes_nor_the_warm_up_count():
    run, _ = play([turn(0, "early"), turn(10, "a"), turn(20, "a"), turn(30, "a"), turn(31, "b")])
    early, first, second, third, other = (record.seed for record in run.records)
    notes = {
        Reader.HOST: [second, third, other],
        Reader.JUROR: [first],
        Reader.COLLUDING_HOST: [early, first, 12345],
        Reader.COLLUDING_JUROR: [first, second],
        Reader.CORRUPT_HOST: [first],
    }
    figures = report(replace(run, warmup=5, reads=[Read(40, tuple(notes.values()))]), [(25, 35)])
    assert figures["readers"] == {
        "hosts": 1.25,
        "jurors": 0.75,
        "colluders_read_queries": 0.5,
        "colluders_read_conversations": 0.5,
        "colluders_hosted_queries": 0.25,
        "colluders_hosted_conversations": 0.5,
    }
    assert figures["by_window"]["25-35"]["readers"]["colluders_read_conversations"] == 0


@pytest.mark.parametrize("damage", [lambda data: data[:-20], lambda data: data[:-20] + bytes(4096)])
def test_records_that_were_appended_before_a_crash_read_back(tmp_path, damage):
    for at in range(3):
        play([turn(at, "a")])[0].append(tmp_path / "r")
    (tmp_path / "r").write_bytes(damage((tmp_path / "r").read_bytes()))
    assert [record.due for record in Run.read(tmp_path / "r").records] == [0, 1]


def test_a_saved_workload_reads_back(tmp_path):
    turns = list(Traffic(SHAPES["documents"], hosts=3, seconds=20, warmup=0, seed=1).turns(Shard()))
    write_workload(tmp_path / "w", turns)
    assert list(read_workload(tmp_path / "w", Shard())) == turns


def test_equal_blocks_of_a_trace_become_an_equal_prefix(tmp_path):
    lines = [
        {"timestamp": 0, "input_length": 1100, "output_length": 9, "hash_ids": [0, 1, n]} for n in (2, 3)
    ]
    (tmp_path / "t").write_text("\n".join(map(json.dumps, lines)))
    samples = samples_of(play(read_workload(tmp_path / "t", Shard()))[0])
    assert [sample.holdable for sample in samples] == [0, 1024]


@pytest.mark.parametrize(
    ("text", "complaint"),
    [
        ("", "no turns"),
        ("{", "line 1"),
        ('{"at": 1, "user": "u", "conversation": "c"}', "messages"),
        (
            "\n".join(
                json.dumps(
                    {
                        "at": at,
                        "user": "u",
                        "conversation": "c",
                        "messages": [{"role": "user", "content": ""}],
                    }
                )
                for at in (2, 1)
            ),
            "sort by time",
        ),
    ],
)
def test_a_bad_workload_is_refused_before_any_turn_is_played(tmp_path, text, complaint):
    (tmp_path / "w").write_text(text)
    with pytest.raises(SetupError, match=complaint):
        read_workload(tmp_path / "w", Shard())


@pytest.mark.real
def test_the_command_starts_a_network_and_reports_on_a_workload_file(tmp_path):
    write_workload(tmp_path / "w", [turn(0, "a", prose("d", 1000)), turn(0.1, "a"), turn(0.2, "b")])
    words = ["--workload", tmp_path / "w", "--hosts", "6", "--relays", "6", "--profile", "instant"]
    done = subprocess.run(
        [sys.executable, "-m", "hearthnet", "bench", *words], capture_output=True, check=True
    )
    figures = json.loads(done.stdout)
    assert (figures["completed"], figures["wrong"]) == (3, 0)
    assert figures["cache_hits"]["of_infinite_cache"] == 1
    assert {"gateway", "relay", "host", "model", "overlay"} <= figures["cpu_ms_per_query"].keys()
    assert figures["readers_per_query"]["hosts"] > 0
    assert figures["readers"]["hosts"] >= 1 and figures["readers"]["colluders_read_queries"] == 0
