"""The history that `--age` gives a network."""

import asyncio
from collections import Counter

import pytest

from hearthnet.lab.bench import ageing, past
from hearthnet.lab.bench.traffic import SHAPES, Traffic
from hearthnet.lab.bench.workload import Said, Shard, Turn


def test_the_past_has_the_present_s_prefixes_at_its_rate_and_none_of_its_conversations():
    traffic = Traffic(SHAPES["peak"], hosts=10, seconds=600, warmup=0, seed=3)
    turns = list(traffic.past(600, Shard()))
    assert 0.85 < len(turns) / (600 * traffic.rate) < 1.15
    earlier = [turn for turn in turns if all(said.role != "assistant" for said in turn.messages)]
    later = [turn for turn in traffic.turns(Shard()) if turn.shared]
    prefixes = [Counter(turn.messages[0].content.split()[0] for turn in turns) for turns in (earlier, later)]
    assert prefixes[0].keys() == prefixes[1].keys()
    assert 0.85 < len(earlier) / (600 * traffic.rate / traffic.shape.turns) < 1.15
    assert not {turn.messages for turn in earlier} & {turn.messages for turn in later}
    assert [turn.at for turn in earlier] == sorted(turn.at for turn in earlier)


def test_a_workload_is_cut_at_its_age_and_no_conversation_loses_its_beginning():
    times = {"a": (1, 5, 12, 20), "b": (2,), "c": (10,)}
    turns = [
        Turn(at=at, user="u", conversation=name, messages=(Said("user", f"{name}{at}"),), last=at == ats[-1])
        for name, ats in times.items()
        for at in ats
    ]
    turns.sort(key=lambda turn: turn.at)
    earlier = [(t.at, t.max_tokens, t.messages[0].content, len(t.messages)) for t in past.before(10, turns)]
    assert earlier == [(1, 1, "a1", 1), (2, 1, "b2", 1), (5, 1, "a1", 3)]
    rest = [(turn.at, [said.content for said in turn.messages[::2]]) for turn in past.after(10, turns)]
    assert rest == [(0, ["c10"]), (2, ["a1", "a5", "a12"]), (10, ["a20"])]
    assert list(past.after(0, turns)) == turns


@pytest.mark.real
def test_only_the_last_minutes_turns_with_tools_are_sent_for_their_jurors(monkeypatch):
    class Gateway:
        def ask(self, request, options, listener):
            asked.append(request.messages[0].content)
            listener.on_complete(None)

    def opening(at, text, tools=True):
        messages = Said("system", text), Said("user", "?")
        return Turn(at=at, user="u", conversation=f"c{at}", messages=messages, tools=tools)

    monkeypatch.setattr(ageing, "_could_list", lambda gateway, request: False)
    asked, popular = [], [opening(at, "popular") for at in range(500, 539)]
    turns = [opening(1, "old"), opening(400, "plain", tools=False), *popular, opening(600, "rare")]
    asyncio.run(ageing.replay(iter(turns), lambda user: Gateway()))
    assert asked == ["popular", "popular", "rare"]
