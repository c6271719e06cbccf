"""The scheduler's cache and streams in llama.cpp's pool, on each kind of model."""

import json
import re
from contextlib import ExitStack, closing
from random import Random
from time import sleep

import llama_cpp
import pytest
from msgspec.structs import replace

from hearthnet.lab.devnet import wait_for
from hearthnet.models import scheduler, settings
from hearthnet.models.engine import Grade, latest
from hearthnet.models.llama import batcher, memory
from hearthnet.models.llama.batcher import Batcher
from hearthnet.models.llama.costs import Cost
from hearthnet.models.llama.engine import Llama
from hearthnet.models.llama.native import Context
from hearthnet.models.placement import Placement
from hearthnet.models.prefixes import BLOCK_TOKENS
from hearthnet.models.request import Message
from hearthnet.models.scheduler import Scheduler
from hearthnet.models.settings import EngineSettings
from tests.models.llama import tiny
from tests.models.support import Puller, ask

SLIDING = "sliding gemma3"
FAMILIES, RIGID = [*tiny.LAYERS, SLIDING], ("lfm2", SLIDING)


def keep_only_windows(patch):
    """As a pool does that is short of memory."""

    def slide(planner, *args, **how):
        whole = plan(planner, *args, **how)
        return whole._replace(sliding=True, sequences=min(whole.sequences, 4 * planner._settings.streams + 3))

    plan = memory.Planner.plan
    patch.setattr(memory.Planner, "plan", slide)


@pytest.fixture
def start(driver, tmp_path):
    """Gives a host, and a check of its answers by a juror with no cache."""

    def start(family="llama", context=4096, **options):
        model, path = tiny.make(tmp_path, family.removeprefix("sliding "))
        model = replace(model, context=context)

        def engine(**options):
            settings = EngineSettings(threads=1, **options)
            return stack.enter_context(closing(Llama(driver, model, path, settings)))

        with pytest.MonkeyPatch.context() as patch:
            if family == SLIDING:
                keep_only_windows(patch)
            host = engine(**options)
        juror = engine(streams=1)

        def is_right(request, puller):
            driver.forget()
            return driver.weigh(juror, request, puller.answer()).grade(model.tolerances) is Grade.PASS

        return Scheduler(driver, host), is_right

    with ExitStack() as stack:
        yield start


def words(seed, size):
    return "".join(Random(seed).choices("abcdefgh ", k=size))


def chat(*texts, max_tokens=20):
    roles = ["system", *["user", "assistant"] * len(texts)]
    return replace(ask(max_tokens=max_tokens), messages=tuple(map(Message, roles, texts)))


def finish(driver, host, requests, salts, texts=()):
    pullers = [
        Puller(host, each, placement=Placement(salt, texts=texts))
        for each, salt in zip(requests, salts, strict=True)
    ]
    driver.run_until(lambda: all(puller.ended for puller in pullers))
    return pullers


def pin(driver, host, name, brief):
    host.pin(name, chat(brief, "\0"), 1)
    driver.run_until(lambda: host.pinned(name) and not host._queue)


@pytest.mark.parametrize("family", FAMILIES)
def test_a_next_turn_and_a_pinned_system_prompt_hit_and_a_strangers_copy_does_not(driver, start, family):
    (host, is_right), brief, form = start(family), words(0, 710), words(1, 200)
    requests = [chat(brief, form), chat(brief, form, "Yes.", "More."), chat(brief, "Hi"), chat(brief, form)]
    pin(driver, host, b"brief", brief)
    hits = []
    for request, salt in zip(requests, [b"a", b"a", b"b", b"c"], strict=True):
        [puller] = finish(driver, host, [request], [salt], () if salt == b"a" else (b"brief",))
        assert is_right(request, puller)
        hits.append(puller.generation.cached_tokens)
    assert hits == [0, 896, 704, 704]


@pytest.mark.parametrize("family", FAMILIES)
def test_a_member_of_a_circle_reads_each_token_once_in_any_role(driver, start, family, passes):
    (host, is_right), (other, _), kept = start(family), start(family), Placement(b"kept")
    texts = [words(0, 710), words(1, 300)]
    for step, writes in enumerate([False, True, False, False, True]):
        [written] = finish(driver, other, [request := chat(*texts)], [b"other"])
        passes.clear()
        if writes:
            [written] = finish(driver, host, [request], [kept.salt])
        else:
            host.read_ahead(request, kept)
            driver.run_until(lambda: not (host._background or host._unprepared))
            host.score(request, written.answer(), (grades := []).append, kept, held=True)
            driver.run_until(grades.__len__)
            assert grades == [Grade.PASS]
        read = sum(len(run.ids) for runs in passes for run in runs)
        assert read < 710 * (not step) + 300 + 4 * BLOCK_TOKENS and is_right(request, written)
        texts += "Yes.", words(step + 2, 300)
    passes.clear()
    host.pin(b"brief", chat(texts[0], "\0"), -1, salt=kept.salt)
    driver.run_until(lambda: host.pinned(b"brief") and not host._queue)
    # A hybrid can't go back to where the text ends.
    assert passes[0][0].position == (0 if family in RIGID else 720)
    [new] = finish(driver, host, [request := chat(texts[0], "Hi")], [b"new"], (b"brief",))
    assert new.generation.cached_tokens == 704 and is_right(request, new)


@pytest.mark.parametrize("family", [family for family in tiny.LAYERS if family != "lfm2"])
def test_a_conversation_goes_on_from_its_last_whole_message_however_much_of_the_next_is_guessed(
    driver, start, family, passes
):
    """Or one who shares the gateway could spell out another's question, a token at a time."""
    (host, is_right), brief, starts = start(family), words(0, 710), []
    finish(driver, host, [chat(brief, "abcdefgh")], [b"a"])
    for question in "abcdefgh", "abcdefhh", "abcdhhhh", "abhhhhhh":
        passes.clear()
        [puller] = finish(driver, host, [request := chat(brief, question)], [b"a"])
        starts.append(passes[0][0].position)
        assert puller.generation.cached_tokens == 704 and is_right(request, puller)
    assert starts == [737, 720, 720, 720]


def test_a_guess_that_is_sent_twice_at_once_is_not_told_how_many_of_its_tokens_were_right(driver, start):
    (host, _), brief = start("llama"), words(0, 710)
    finish(driver, host, [chat(brief, "abcdefgh")], [b"a"])
    guess = chat(brief, "abcdhh" + words(1, 300))
    first, second = (each.generation.cached_tokens for each in finish(driver, host, [guess] * 2, [b"a"] * 2))
    assert first < second and not second % BLOCK_TOKENS


@pytest.mark.parametrize("family", [family for family in tiny.LAYERS if family != "lfm2"])
def test_after_a_preview_a_juror_has_only_the_answer_to_read(driver, start, family, passes):
    (host, _), (other, _), kept = start(family), start(family), Placement(b"kept")
    [written] = finish(driver, other, [request := chat(words(0, 710), "Hi")], [b"other"])
    for _ in range(2):
        host.read_ahead(request, kept)
        driver.run_until(lambda: not (host._background or host._unprepared))
    passes.clear()
    host.score(request, written.answer(), (grades := []).append, kept, held=True)
    driver.run_until(grades.__len__)
    assert grades == [Grade.PASS] and passes[0][0].position == written.generation.prompt_tokens - 1


@pytest.mark.parametrize("family", FAMILIES)
def test_branches_hit_their_trunk(driver, start, family, passes):
    (host, is_right), hits = start(family), []
    for number in range(4):
        passes.clear()
        [puller] = finish(driver, host, [request := chat(words(0, 710), words(number + 1, 300))], [b"a"])
        hits.append(passes[0][0].position)
        assert hits[-1] - hits[-1] % BLOCK_TOKENS == puller.generation.cached_tokens
        assert is_right(request, puller)
    # A hybrid learns where prompts part from the first one that does.
    assert hits == ([0, 0, 704, 704] if family in RIGID else [0, 720, 720, 720])


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("texts", [(b"0", b"1"), ()], ids=["pinned", "unlisted"])
def test_answers_stay_right_while_a_small_pool_is_fought_over(driver, start, monkeypatch, family, texts):
    monkeypatch.setattr(memory, "MAX_SEQUENCES", 10 if family == "llama" else 20)  # Half are twins.
    (host, is_right), random = start(family, context=1024, streams=4, cache_tokens=1500), Random(1)
    talks = [[words(user % 2, 300), words(user, 80)] for user in range(8)]
    for name in texts:
        pin(driver, host, name, talks[int(name)][0])
    for _ in range(6):
        users = random.sample(range(8), 6)
        requests = [chat(*talks[user], max_tokens=random.choice((1, 70, 150))) for user in users]
        pullers = finish(driver, host, requests, [bytes([user + 1]) for user in users], texts)
        for user, request, puller in zip(users, requests, pullers, strict=True):
            assert puller.generation.finish
            assert is_right(request, puller)
            talks[user] = [*talks[user][: random.choice((2, 4, 6))], "Yes.", words(random.random(), 90)]
    assert host.counters["model_cached_tokens"] > host.counters["model_prompt_tokens"] / (4 if texts else 10)


def test_chats_that_share_a_prefix_many_times_as_long_as_all_the_windows_go_on_rightly(driver, start):
    """Shared cells that a window has passed would fill the little room that there is for windows."""
    (host, is_right), brief = start(SLIDING, streams=1), words(0, 3000)
    pin(driver, host, b"brief", brief)
    for turns in range(3):
        request = chat(brief, "Hi", *["Yes.", words(1, 300)] * turns, max_tokens=200)
        [puller] = finish(driver, host, [request], [b"a"], (b"brief",))
        assert puller.generation.finish and is_right(request, puller)
        assert puller.generation.cached_tokens > puller.generation.prompt_tokens - 500


@pytest.fixture
def passes(monkeypatch):
    """The runs of every pass through a model."""
    seen, read = [], Context.read
    monkeypatch.setattr(Context, "read", lambda context, runs: (seen.append(runs), read(context, runs))[1])
    return seen


@pytest.mark.parametrize("shared", [False, True])
def test_sixteen_streams_of_3000_tokens_run_at_once_and_share_a_prefixs_cells(
    driver, start, passes, shared, monkeypatch
):
    def once_all_have_begun(batcher, runs, kind):
        """On a busy machine, the first answers would otherwise fill the pool before the last one starts."""
        return sleep(0.001) or 0.001 if kind == "decode" and len(runs) < 16 else whole(batcher, runs, kind)

    whole = Batcher._pass
    monkeypatch.setattr(Batcher, "_pass", once_all_have_begun)
    host, _ = start(context=8192, memory_gb=0.026 * shared)
    assert (host.backend.pool.cells < 16_000) == shared
    requests = [chat(words(shared or user + 1, 3000), f"{user}?", max_tokens=5000) for user in range(16)]
    pin(driver, host, b"brief", words(1, 3000))
    pullers = [
        Puller(host, each, placement=Placement(bytes([user]), texts=(b"brief",)))
        for user, each in enumerate(requests)
    ]
    driver.run_until(lambda: all(puller.tokens for puller in pullers))
    wait_for(lambda: max(map(len, passes[:])) == 16, 30, "a step of all the streams")
    assert not any(puller.ended for puller in pullers)


def test_streams_step_and_a_short_prompt_goes_ahead_while_a_long_one_is_read(driver, engine, passes):
    def steps_between_slices():
        kinds = "".join("s" if len(runs[0].ids) > 1 else "." for runs in passes if runs[0].position > 40)
        return len(re.findall(r"s\.+(?=s)", kinds))

    stream = Puller(engine, ask(schema=json.dumps({"const": "The river ran on to the sea. " * 70})))
    driver.run_until(lambda: stream.tokens)
    long = Puller(engine, ask("7" * 8000))
    wait_for(lambda: steps_between_slices() >= 2, 60, "steps between slices")
    short = Puller(engine, ask(max_tokens=3))
    driver.run_until(lambda: short.ended)
    assert not long.tokens
    for puller in stream, long:
        puller.generation.cancel()
    # Later tests replace the batcher's clock, which a pass that is still under way would read.
    wait_for(lambda: not engine.backend._batcher._seats, 60, "the last pass")


@pytest.mark.parametrize("slower", [1, 4, 6, 12])
def test_a_slow_cpu_reads_a_long_prompt_within_its_announced_wait(driver, start, monkeypatch, slower):
    """The clock is that of one core on SmolLM2-135M, or slower. Passes of under a block cost far more."""

    def read(context, runs):
        for run in runs:
            each = 0.0044 + 2.8e-6 * run.position * (3 if len(run.ids) < BLOCK_TOKENS else 1)
            seconds.append(slower * (0.02 + each * len(run.ids)))
        return real(context, runs)

    seconds, real = [], Context.read
    monkeypatch.setattr(Context, "read", read)
    monkeypatch.setattr(batcher, "monotonic", lambda: sum(seconds))
    monkeypatch.setattr(batcher, "Cost", lambda weights: Cost((4, 1, 1 / 1550, 0.5)[: len(weights)]))
    host, _ = start(context=8192)
    short = Puller(host, chat(words(1, 500), max_tokens=1))
    driver.run_until(lambda: short.ended)
    began, long = sum(seconds), Puller(host, chat(words(2, 7800), max_tokens=1))
    driver.run_until(lambda: long.ended)
    assert long.generation.prompt_tokens > 7000
    assert long.generation.wait / 1.5 < sum(seconds) - began < latest(long.generation.wait)


@pytest.mark.parametrize(("step", "most_share"), [(0.005, 0.05), (0.06, 0.17), (0.2, 0.5)])
def test_steps_take_little_of_a_prompts_time_and_still_come_twice_a_second(
    driver, start, monkeypatch, step, most_share
):
    def read(context, runs):
        costs.append(step if len(runs[0].ids) == 1 else 0.0017 * len(runs[0].ids))
        return real(context, runs)

    costs, real = [], Context.read
    monkeypatch.setattr(Context, "read", read)
    monkeypatch.setattr(batcher, "monotonic", lambda: sum(costs))
    host, _ = start(context=8192)
    stream = Puller(host, chat(words(1, 500), max_tokens=7000))
    driver.run_until(lambda: stream.tokens)
    began, long = len(costs), Puller(host, chat(words(2, 7000), max_tokens=1))
    driver.run_until(lambda: long.ended)
    slices = [place for place, cost in enumerate(costs[:]) if place >= began and cost != step]
    meanwhile = costs[slices[0] : slices[-1]]
    assert 2 * sum(meanwhile) <= meanwhile.count(step) <= most_share * sum(meanwhile) / step


def test_when_answers_outgrow_the_pool_the_newest_breaks_off_and_the_rest_stay_right(driver, start):
    host, is_right = start(context=2048, streams=2, cache_tokens=1)
    requests = [chat("", words(user, 100), max_tokens=1500) for user in range(2)]
    old, new = finish(driver, host, requests, [b"a", b"b"])
    assert old.generation.finish
    assert new.generation.broken
    assert all(map(is_right, requests, (old, new)))


def test_streams_that_fill_the_pool_make_way_for_an_audit_that_is_too_long_to_pause_for(
    driver, start, monkeypatch
):
    monkeypatch.setattr(scheduler, "PAUSE_SECONDS", 0)
    (host, _), request, grades = start(streams=3, cache_tokens=1), chat(words(9, 2000)), []
    [heard] = finish(driver, host, [request], [b""])
    waiting = {Puller(host, chat(words(user, 1500), max_tokens=2500)) for user in range(3)}
    # In the order in which they begin. The queue goes by estimates, which change with the machine's load.
    streams = []
    while waiting:
        driver.run_until(lambda: any(puller.tokens for puller in waiting))
        streams += [puller for puller in waiting if puller.tokens]
        waiting.difference_update(streams)
    host.score(request, heard.answer(), grades.append)
    driver.run_until(lambda: grades)
    assert grades == [Grade.PASS] and max(len(puller.generation._task.tokens) for puller in streams) < 400
    assert [puller.generation.broken for puller in streams] == [False, False, True]


TOO_SLOW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a small pool on a slow machine")


@pytest.mark.parametrize(
    ("cache_tokens", "pause"), [(2500, 0), (1, scheduler.PAUSE_SECONDS), pytest.param(1, 0, marks=TOO_SLOW)]
)
def test_an_audit_ends_no_ones_stream(driver, start, monkeypatch, cache_tokens, pause):
    def read(context, runs):
        sleep(0.02 * (len(runs[0].ids) == 1))  # Or the answers would outgrow the pool at once.
        return real(context, runs)

    real = Context.read
    monkeypatch.setattr(Context, "read", read)
    monkeypatch.setattr(scheduler, "PAUSE_SECONDS", pause)
    # A slow machine would decline the third stream for the length of its wait.
    monkeypatch.setattr("hearthnet.models.scheduler.LONGEST_QUEUE_SECONDS", 1e6)
    (host, _), request, grades = start(streams=3, cache_tokens=cache_tokens), chat(words(9, 3800)), []
    [heard] = finish(driver, host, [request], [b""])
    streams = [Puller(host, chat(words(user, 1750), max_tokens=2000)) for user in range(3)]
    driver.run_until(lambda: streams[1].tokens)
    # The third begins too, unless it is made to wait.
    driver.call_later(1, lambda: grades.append(None))
    driver.run_until(lambda: streams[2].tokens or grades)
    host.score(request, heard.answer(), grades.append)
    driver.run_until(lambda: any(grades))
    assert not any(puller.generation.broken for puller in streams)


@pytest.fixture
def spilling(monkeypatch):
    """Pools get so many tokens of main memory, as a GPU's does. Gives the bytes of each restoring."""
    restored, plan, restore = [], memory.Planner.plan, Context.restore

    def spill(tokens):
        tier = {"saved_tokens": tokens, "saved_bytes": 2000 * tokens}
        monkeypatch.setattr(memory.Planner, "plan", lambda *args, **how: plan(*args, **how)._replace(**tier))
        return restored

    monkeypatch.setattr(
        Context, "restore", lambda *args: restore(*args) and not restored.append(len(args[2]))
    )
    return spill


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("saved_tokens", [0, 20_000])
def test_a_stream_that_pauses_for_an_audit_goes_on_rightly(
    driver, start, spilling, monkeypatch, family, saved_tokens
):
    def read(context, runs):
        sleep(0.02 * (len(runs[0].ids) == 1 and grades == []))
        return real(context, runs)

    real, grades = Context.read, []
    monkeypatch.setattr(Context, "read", read)
    monkeypatch.setattr(scheduler, "PAUSE_SECONDS", 60)
    spilling(saved_tokens)
    (host, is_right), audited = start(family, context=2048, streams=2, cache_tokens=1), chat(words(9, 1900))
    [heard] = finish(driver, host, [audited], [b""])
    stream = Puller(host, request := chat(words(1, 1500), max_tokens=400))
    driver.run_until(lambda: stream.tokens)
    host.score(audited, heard.answer(), lambda grade: grades.append((grade, stream.wakes)))
    driver.run_until(lambda: stream.ended)
    assert (grades, stream.wakes) == ([(Grade.PASS, 1)], 3)
    assert stream.generation.finish and is_right(request, stream)


def test_main_memory_is_sent_only_what_is_new_and_reuses_its_buffers(driver, start, spilling, monkeypatch):
    buffers, save = [], Context.save
    monkeypatch.setattr(Context, "save", lambda *args: buffers.append(args[2]) or save(*args))
    spilling(20 * BLOCK_TOKENS)
    (host, _), blocks = start(context=1024, streams=1, cache_tokens=1), 0
    for user in range(1, 6):
        for turns in range(1, 5):
            request = chat("", words(user, 400), *["Yes.", words(0, 100)] * turns, max_tokens=1)
            [puller] = finish(driver, host, [request], [bytes([user])])
        blocks += puller.generation.prompt_tokens // BLOCK_TOKENS
    finish(driver, host, [chat("", "Hi")], [b""])
    assert 50 < len(buffers) <= blocks and len({*map(id, buffers)}) <= 20


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("saved_tokens", [2000, 20_000])
def test_chats_that_outgrow_the_pool_go_on_from_main_memory(driver, start, spilling, family, saved_tokens):
    restored = spilling(saved_tokens)
    (host, is_right), random = start(family, context=1024, streams=2, cache_tokens=1), Random(1)
    talks, later = [[words(user % 2, 200), words(user, 300)] for user in range(12)], []
    for turn in range(3):
        for users in zip(*[iter(random.sample(range(12), 12))] * 2, strict=True):
            requests = [chat(*talks[user]) for user in users]
            pullers = finish(driver, host, requests, [bytes([user + 1]) for user in users])
            for user, request, puller in zip(users, requests, pullers, strict=True):
                assert puller.generation.finish and is_right(request, puller)
                later += [puller.generation] * bool(turn)
                talks[user] += ["Yes.", words(random.random(), 40)]
            copies = list(host.backend.loading.batcher._pool._copies.values())
            assert sum(copy.end - copy.start for copy in copies) <= saved_tokens
    hits = sum(each.cached_tokens for each in later) / sum(each.prompt_tokens for each in later)
    assert restored and (hits > 0.75 or saved_tokens < 20_000)


@pytest.mark.parametrize("family", FAMILIES)
@pytest.mark.parametrize("kept", [200, 600])
def test_an_edit_of_a_chat_in_main_memory_is_answered_rightly(driver, start, spilling, family, kept):
    """llama.cpp leaves out of a copy the cells that a sliding window has passed."""
    spilling(20_000)
    host, is_right = start(family, context=1024, streams=1, cache_tokens=1)
    for user in range(1, 5):
        finish(driver, host, [chat("", words(user, 600), max_tokens=100)], [bytes([user])])
    assert host.backend.loading.batcher._pool._copies
    request = chat("", words(1, 600)[:kept] + "?")
    [puller] = finish(driver, host, [request], [bytes([1])])
    assert is_right(request, puller)
    assert family in RIGID or puller.generation.cached_tokens > kept - 64
    request = chat("", words(2, 600), "Not what it said.", "Go on.")
    [puller] = finish(driver, host, [request], [bytes([2])])
    assert is_right(request, puller) and puller.generation.cached_tokens == 576


def test_what_the_cache_forgets_leaves_an_idle_pool_and_its_copies(driver, start, spilling, monkeypatch):
    spilling(20_000)
    monkeypatch.setattr(batcher, "SHRINK_SECONDS", 0.05)
    host, _ = start(context=1024, streams=1, cache_tokens=1000)
    for user in range(4):
        finish(driver, host, [chat(words(0, 200), words(user, 500))], [bytes([user + 1])])
    pool = host.backend.loading.batcher._pool
    assert pool._copies and pool._sequences
    host.cache.expire(driver.now())
    wait_for(lambda: not (pool._copies or pool._sequences or pool._buffers), 10, "an empty pool")


@pytest.mark.parametrize("family", FAMILIES)
def test_a_pin_outlasts_the_packing_of_an_idle_pool(driver, start, monkeypatch, family, passes):
    packed, compact = [], Context.compact
    monkeypatch.setattr(Context, "compact", lambda context: compact(context) and not packed.append(context))
    monkeypatch.setattr(batcher, "SHRINK_SECONDS", 0.05)
    host, is_right = start(family)
    finish(driver, host, [chat(words(1, 3000))], [b"a"])
    pin(driver, host, b"brief", words(0, 400))
    host.cache.expire(driver.now())
    wait_for(lambda: packed, 10, "packing")
    passes.clear()
    [puller] = finish(driver, host, [request := chat(words(0, 400), "Hi")], [b"b"], (b"brief",))
    assert passes[0][0].position == 384 and is_right(request, puller)


def test_a_model_that_copies_only_whole_sequences_and_cuts_none_still_answers_rightly(
    driver, start, monkeypatch
):
    """As the indexed hybrids and DeepSeek V4 do. They abort on a partial copy, and refuse a cut."""
    copy, remove, ranges = llama_cpp.llama_memory_seq_cp, llama_cpp.llama_memory_seq_rm, []

    def refuse_cuts(cells, sequence, start, end):
        whole = start <= 0 or start > llama_cpp.llama_memory_seq_pos_max(cells, sequence)
        return whole and remove(cells, sequence, start, end)

    monkeypatch.setattr(
        llama_cpp, "llama_memory_seq_cp", lambda *args: (ranges.append(args[3:]), copy(*args))
    )
    monkeypatch.setattr(llama_cpp, "llama_memory_seq_rm", refuse_cuts)
    host, is_right = start(context=1024, streams=1, cache_tokens=1000)
    for user in range(6):
        request = chat(words(0, 400), words(user // 2, 200), *["Yes.", "More."] * (user % 2))
        [puller] = finish(driver, host, [request], [bytes([user // 2 + 1])])
        assert puller.generation.finish and is_right(request, puller)
    assert ranges and all(start <= 0 and end < 0 for start, end in ranges)


def test_machines_with_pools_of_any_size_agree_on_a_long_rope_model(driver, tmp_path):
    model, path = tiny.make(tmp_path, short_rope=2048)
    model, request = replace(model, context=1024), chat(words(1, 600))
    with ExitStack() as stack:
        small, large = (
            stack.enter_context(closing(Llama(driver, model, path, EngineSettings(threads=1, **each))))
            for each in ({"streams": 1, "cache_tokens": 1}, {})
        )
        [answer] = driver.answer(small, [request])
        assert driver.weigh(large, request, answer).grade(model.tolerances) is Grade.PASS


def test_threads_and_memory_keep_to_the_limits_of_every_enclosing_control_group(tmp_path, monkeypatch):
    files = {"own": "0::/a/b", "a/cpu.max": "250000 100000", "a/b/cpu.max": "max 100000"}
    files |= {"a/b/memory.max": "5000", "a/b/memory.stat": "anon 1000\nfile 3000"}
    (tmp_path / "a/b").mkdir(parents=True)
    for name, text in files.items():
        (tmp_path / name).write_text(text)
    monkeypatch.setattr(settings, "OWN_GROUP", tmp_path / "own")
    monkeypatch.setattr(settings, "GROUPS", tmp_path)
    assert (EngineSettings(threads=8).thread_count(), settings.free_bytes()) == (2, 4000)
